package artifacts

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

func getBucketSize(record *controllerv1.ArtifactRecord) int64 {
	if !record.GetInBucket() {
		return 0
	}
	return record.SizeBytes
}

// getDurableSize returns the bytes of project in the bucket, and those that stay on this disk beside a bucket.
func (r *Repository) getDurableSize(project string) (size int64) {
	r.config.Store.View(func(int64) { size = r.bucketSizes[project] })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return size + r.diskOnlySizes[project]
}

// GetStorageSize returns the bytes that count against the storage quota of project.
// It is not a sum, because the disk also caches what the bucket has.
func (r *Repository) GetStorageSize(project string) int64 {
	return max(r.getDurableSize(project), r.config.Disk.GetSize(project))
}

// reserveBucketSpace charges size against the quota of project until release is called.
func (r *Repository) reserveBucketSpace(project string, size int64) (release func(), err error) {
	addReservation := func(delta int64) int64 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.reservedSizes[project] += delta
		return r.reservedSizes[project]
	}
	release = func() { addReservation(-size) }
	// A reservation ends after its artifact is durable, so this order misses neither.
	reservedSize := addReservation(size)
	if err := CheckQuota(r.findProject(project), reservedSize+r.getDurableSize(project)); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

// checkProjectTotal checks the quota for the new artifact together with all durable ones, which other
// controllers may have accepted. txn fails if the project gets a further one in the meantime.
func (r *Repository) checkProjectTotal(ctx context.Context, txn *store.Transaction, key string, blobs []string, record *controllerv1.ArtifactRecord) error {
	project, digest := splitKey(key)
	projectRecord, keyPrefix := r.findProject(project), store.FormatArtifactKey(project, "")
	if projectRecord.GetQuota().GetMaxStorageBytes() == 0 {
		return nil
	}
	r.config.Store.Artifacts.ExpectNoPutAfter(txn, keyPrefix, r.config.Store.GetRevision())
	if record.InBucket {
		return CheckQuota(projectRecord, r.getDurableSize(project)+record.SizeBytes)
	}
	for _, otherKey := range r.listUnrepairedKeys(keyPrefix) {
		_, err := r.repairArtifact(ctx, otherKey, false)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		r.recordRepair(otherKey, err) // A lost artifact must not prevent the deploy that replaces it.
	}
	missing := slices.DeleteFunc(slices.Clone(blobs), func(blob string) bool { return r.config.Disk.Contains(project, blob) })
	if err := r.copyToDisk(ctx, project, digest, missing); err != nil {
		return err
	}
	return CheckQuota(projectRecord, r.GetStorageSize(project))
}

func (r *Repository) listUnrepairedKeys(keyPrefix string) (keys []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range r.unrepairedKeys {
		if strings.HasPrefix(key, keyPrefix) {
			keys = append(keys, key)
		}
	}
	return keys
}

// setUnrepaired adds key to unrepairedKeys, or deletes it.
func (r *Repository) setUnrepaired(key string, isUnrepaired bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isUnrepaired {
		r.unrepairedKeys[key] = true
	} else {
		delete(r.unrepairedKeys, key)
	}
}

// findProject returns nil if no record has the ID.
func (r *Repository) findProject(projectID string) *controllerv1.ProjectRecord {
	for _, record := range r.config.Store.Projects.List() {
		if cmp.Or(record.Id, record.Name) == projectID {
			return record
		}
	}
	return nil
}

// CheckQuota returns an error if totalSize exceeds the storage quota of project, which may be nil.
func CheckQuota(project *controllerv1.ProjectRecord, totalSize int64) error {
	if limit := project.GetQuota().GetMaxStorageBytes(); limit > 0 && totalSize > limit {
		return rpcerror.New(connect.CodeResourceExhausted, "the upload would exceed the storage quota of project %q, which is %s", project.Name, humanize.IBytes(uint64(limit)))
	}
	return nil
}
