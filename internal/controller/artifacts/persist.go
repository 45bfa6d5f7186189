package artifacts

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/artifact"
)

// Persist makes an uploaded artifact durable. It writes the artifact's record before
// it counts any copy, so no sweep can delete a blob that it has counted. The error
// has connect.CodeAborted if the client must upload again. Copies are counted even if
// the record says durable, since disks may have failed or been replaced after that.
//
// Counting reads every byte, so calls for the same artifact share a success until its
// caller calls release. That caller relies on the count for as long. The collector keeps the artifact until release.
func (r *Repository) Persist(ctx context.Context, project, digest string, kind controllerv1.ArtifactKind) (release func(), err error) {
	if err := validateBlobName(project, digest); err != nil {
		return nil, err
	}
	key := store.FormatArtifactKey(project, digest)
	releaseHold := r.holdArtifact(ctx, key)
	releaseVerification, err := r.verifications.run(ctx, key+"/"+kind.String(), func() error {
		return store.RetryConflicts(ctx, func() error { return r.tryPersist(ctx, project, digest, kind) })
	})
	if err != nil {
		releaseHold()
		return nil, explainMissingBlob(digest, err)
	}
	return func() {
		releaseVerification()
		releaseHold()
	}, nil
}

func explainMissingBlob(digest string, err error) error {
	if errors.Is(err, errBlobMissing) {
		return rpcerror.New(connect.CodeAborted, "artifact %s is incomplete; upload it again (%v)", digest, err)
	}
	return err
}

func (r *Repository) tryPersist(ctx context.Context, project, digest string, kind controllerv1.ArtifactKind) error {
	blobs, described, err := r.ListBlobs(ctx, project, digest)
	if err != nil {
		return err
	}
	if described.Kind != kind {
		return newKindError(digest, described.Kind, kind)
	}
	key := store.FormatArtifactKey(project, digest)
	record := r.config.Store.Artifacts.Get(key)
	if !record.GetDurable() && r.config.Bucket != nil {
		release, err := r.reserveBucketSpace(project, described.SizeBytes)
		if err != nil {
			return err
		}
		defer release()
	}
	if record == nil {
		record = proto.CloneOf(described)
		record.StorageId = rand.Text()
		if record.StoreRevision, err = r.replaceRecord(ctx, key, 0, record); err != nil {
			return err
		}
	}
	switch {
	case record.InBucket && r.config.Bucket == nil:
		err = rpcerror.NewFailedPrecondition("artifact %s is in a bucket, but controller %q has no --artifact-bucket", digest, r.config.Identity.Name)
	case record.InBucket || (!record.Durable && r.config.Bucket != nil):
		err = r.copyToBucket(ctx, project, blobs, record.StorageId)
	default:
		err = r.copyToMajority(ctx, project, digest, blobs)
	}
	if err != nil || record.Durable {
		return err
	}
	described.StorageId, described.Durable = record.StorageId, true
	if r.config.Bucket != nil {
		described.InBucket, described.BucketLocationHash = true, r.config.Bucket.ComputeLocationHash()
	}
	return r.markDurable(ctx, key, blobs, described)
}

// markDurable commits record. It returns store.ErrConflict if the artifact's own record has been replaced.
func (r *Repository) markDurable(ctx context.Context, key string, blobs []string, record *controllerv1.ArtifactRecord) error {
	var replacementError error
	_, err := r.config.Store.Update(ctx, func(txn *store.Transaction) error {
		// The same storage ID proves that the record has existed throughout the copy.
		current := r.config.Store.Artifacts.Get(key)
		if current.GetStorageId() != record.StorageId || current.Durable {
			replacementError = store.ErrConflict // Update would repeat this function instead of the copy.
			return nil
		}
		r.config.Store.Artifacts.Expect(txn, key, current.StoreRevision)
		r.config.Store.Artifacts.Put(txn, key, record)
		return r.checkProjectTotal(ctx, txn, key, blobs, record)
	})
	return cmp.Or(err, replacementError)
}

// replaceRecord is a compare-and-swap. A nil record deletes the key.
func (r *Repository) replaceRecord(ctx context.Context, key string, expectedRevision int64, record *controllerv1.ArtifactRecord) (int64, error) {
	artifacts, txn := r.config.Store.Artifacts, r.config.Store.Begin()
	artifacts.Expect(txn, key, expectedRevision)
	if record == nil {
		artifacts.Delete(txn, key)
	} else {
		artifacts.Put(txn, key, record)
	}
	return txn.Commit(ctx)
}

// AddReference must be part of a transaction that makes a revision use the artifact.
// Either the transaction precedes the collector's mark, and the collector then sees
// the reference, or it clears the mark, or it fails. AddReference returns
// store.ErrConflict if the artifact was collected since Persist. All this also holds for the layers of an image.
func (r *Repository) AddReference(txn *store.Transaction, project, digest string) error {
	key := store.FormatArtifactKey(project, digest)
	record := r.config.Store.Artifacts.Get(key)
	if record == nil {
		return store.ErrConflict
	}
	for _, key := range append(ListLayerKeys(key, record), key) {
		if err := r.retainRecord(txn, key); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repository) retainRecord(txn *store.Transaction, key string) error {
	artifacts := r.config.Store.Artifacts
	record := artifacts.Get(key)
	if !record.GetDurable() {
		return store.ErrConflict
	}
	artifacts.Expect(txn, key, record.StoreRevision)
	if record.UnreferencedSinceUnixMillis != 0 {
		record = proto.CloneOf(record)
		record.UnreferencedSinceUnixMillis = 0
		artifacts.Put(txn, key, record)
	}
	return nil
}

// ListBlobs returns the distinct digests of an artifact's blobs and its manifest, without those of
// an image's layers. described has the fields of the artifact's record that follow from its manifest.
func (r *Repository) ListBlobs(ctx context.Context, project, digest string) (digests []string, described *controllerv1.ArtifactRecord, err error) {
	data, size, err := r.GetBlob(ctx, project, digest)
	if err != nil {
		return nil, nil, err
	}
	contentSize := int64(size)
	if err := r.manifestBytes.Acquire(ctx, contentSize); err != nil {
		return nil, nil, err
	}
	defer r.manifestBytes.Release(contentSize)
	// Decoding again lets a call wait with only the compressed form in memory.
	content, err := artifact.DecodeBlob(digest, data)
	if err != nil {
		return nil, nil, err
	}
	description, err := artifact.Parse(content)
	if err != nil {
		return nil, nil, rpcerror.CheckArguments(err)
	}
	digests = append(digests, digest)
	for _, blob := range description.Manifest.Blobs {
		digests = append(digests, blob.Digest)
	}
	slices.Sort(digests)
	return slices.Compact(digests), newRecord(project, description), nil
}

// copyToDisk returns nil once this disk has a verified, durable copy of each blob. The quota applies
// unless the artifact is already durable, because its blobs may have been uploaded to several controllers.
func (r *Repository) copyToDisk(ctx context.Context, project, artifactDigest string, blobs []string) error {
	isDurable := r.config.Store.Artifacts.Get(store.FormatArtifactKey(project, artifactDigest)).GetDurable()
	projectRecord := r.findProject(project)
	err := forEachParallel(ctx, diskParallelism, blobs, func(ctx context.Context, _ int, digest string) error {
		isStored := r.config.Disk.Retain(project, digest)
		// GetBlob verifies a local file and deletes a corrupt one. Put skips one that exists.
		data, _, err := r.GetBlob(ctx, project, digest)
		if err == nil && !isStored && !isDurable {
			err = CheckQuota(projectRecord, r.GetStorageSize(project)+int64(len(data)))
		}
		if err != nil {
			return err
		}
		return r.config.Disk.Put(project, digest, data)
	})
	if err != nil {
		return err
	}
	return r.config.Disk.Sync(project)
}

func (r *Repository) copyToBucket(ctx context.Context, project string, blobs []string, storageID string) error {
	return forEachParallel(ctx, bucketParallelism, blobs, func(ctx context.Context, _ int, digest string) error {
		return r.config.Bucket.Put(ctx, project, digest, storageID, func() ([]byte, error) {
			data, _, err := r.GetBlob(ctx, project, digest)
			return data, err
		})
	})
}
