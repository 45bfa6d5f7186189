package artifacts

import (
	"cmp"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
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
