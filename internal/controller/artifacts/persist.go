package artifacts

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/artifact"
)

// Persist makes an uploaded artifact durable. It writes the artifact's record before
// it counts any copy, so no sweep can delete a blob that it has counted. The error
// has connect.CodeAborted if the client must upload again.
func (r *Repository) Persist(ctx context.Context, project, digest string) error {
	if err := validateBlobName(project, digest); err != nil {
		return err
	}
	for !r.config.Store.Artifacts.Get(store.FormatArtifactKey(project, digest)).GetDurable() {
		err := r.tryPersist(ctx, project, digest)
		if errors.Is(err, errBlobMissing) {
			return rpcerror.New(connect.CodeAborted, "artifact %s is incomplete; upload it again (%v)", digest, err)
		}
		if err != nil && !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
	return nil
}

func (r *Repository) tryPersist(ctx context.Context, project, digest string) error {
	blobs, size, err := r.ListBlobs(ctx, project, digest)
	if err != nil {
		return err
	}
	key := store.FormatArtifactKey(project, digest)
	record := r.config.Store.Artifacts.Get(key)
	if record.GetDurable() {
		return nil
	}
	if record == nil {
		record = &controllerv1.ArtifactRecord{StorageId: rand.Text()}
		if record.StoreRevision, err = r.replaceRecord(ctx, key, 0, record); err != nil {
			return err
		}
	}
	if r.config.Bucket != nil {
		err = r.copyToBucket(ctx, project, blobs, record.StorageId)
	} else if err = r.copyToDisk(ctx, project, blobs); err == nil {
		err = r.copyToMajority(ctx, project, digest)
	}
	if err != nil {
		return err
	}
	// The same storage ID proves that the record has existed throughout the copy.
	current := r.config.Store.Artifacts.Get(key)
	if current.GetStorageId() != record.StorageId || current.Durable {
		return store.ErrConflict
	}
	_, err = r.replaceRecord(ctx, key, current.StoreRevision,
		&controllerv1.ArtifactRecord{StorageId: record.StorageId, Durable: true, SizeBytes: size, InBucket: r.config.Bucket != nil})
	return err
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
// store.ErrConflict if the artifact was collected since Persist.
func (r *Repository) AddReference(txn *store.Transaction, project, digest string) error {
	artifacts, key := r.config.Store.Artifacts, store.FormatArtifactKey(project, digest)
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

// ListBlobs returns the distinct digests of an artifact's blobs and its manifest, and the size of its files.
func (r *Repository) ListBlobs(ctx context.Context, project, digest string) (digests []string, size int64, err error) {
	_, content, err := r.GetBlob(ctx, project, digest)
	if err != nil {
		return nil, 0, err
	}
	manifest, err := artifact.ParseManifest(content)
	if err != nil {
		return nil, 0, rpcerror.CheckArguments(err)
	}
	digests = append(digests, digest)
	for _, blob := range manifest.Blobs {
		digests = append(digests, blob.Digest)
	}
	slices.Sort(digests)
	return slices.Compact(digests), manifest.ComputeSize(), nil
}

func (r *Repository) copyToDisk(ctx context.Context, project string, blobs []string) error {
	err := forEachParallel(ctx, blobs, func(ctx context.Context, _ int, digest string) error {
		if r.config.Disk.Retain(project, digest) {
			return nil
		}
		data, _, err := r.GetBlob(ctx, project, digest)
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
	return forEachParallel(ctx, blobs, func(ctx context.Context, _ int, digest string) error {
		return r.config.Bucket.Put(ctx, project, digest, storageID, func() ([]byte, error) {
			data, _, err := r.GetBlob(ctx, project, digest)
			return data, err
		})
	})
}

// copyToMajority counts this controller's copy. The controllers that it does not wait for repair themselves.
func (r *Repository) copyToMajority(ctx context.Context, project, digest string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := slices.DeleteFunc(slices.Clone(r.config.ListMembers()), (*controllerv1.Member).GetIsLearner)
	results := make(chan error, len(voters))
	for _, voter := range voters {
		go func() { results <- r.requestCopy(ctx, voter, project, digest) }()
	}
	var failures error
	copyCount, code := 0, connect.CodeUnavailable
	for range voters {
		err := <-results
		if err == nil {
			if copyCount++; 2*copyCount > len(voters) {
				return nil
			}
		}
		if failures = errors.Join(failures, err); connect.CodeOf(err) == connect.CodeResourceExhausted {
			code = connect.CodeResourceExhausted
		}
	}
	return rpcerror.New(code, "only %d of %d controllers stored the artifact: %w", copyCount, len(voters), failures)
}

func (r *Repository) requestCopy(ctx context.Context, voter *controllerv1.Member, project, digest string) error {
	if voter.Name == r.config.Identity.Name {
		return nil
	}
	_, err := r.newPeerClient(voter).CopyArtifact(ctx, connect.NewRequest(&controllerv1.CopyArtifactRequest{Project: project, Digest: digest}))
	if err != nil {
		return fmt.Errorf("%s: %w", voter.Name, err)
	}
	return nil
}

// CopyArtifact implements controllerv1connect.RepositoryServiceHandler.
func (r *Repository) CopyArtifact(ctx context.Context, request *connect.Request[controllerv1.CopyArtifactRequest]) (*connect.Response[controllerv1.CopyArtifactResponse], error) {
	// The caller has every blob.
	isCaller := func(member *controllerv1.Member) bool { return member.Name == node.GetCaller(ctx).Name }
	r.preferredPeer.Store(int64(max(0, slices.IndexFunc(r.config.ListMembers(), isCaller))))
	blobs, _, err := r.ListBlobs(ctx, request.Msg.Project, request.Msg.Digest)
	if err == nil {
		err = r.copyToDisk(ctx, request.Msg.Project, blobs)
	}
	return connect.NewResponse(&controllerv1.CopyArtifactResponse{}), err
}
