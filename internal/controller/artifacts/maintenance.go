package artifacts

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/controller/store"
)

const (
	// repairRetryInterval replaces GarbageRetention while an artifact is incomplete.
	repairRetryInterval = 30 * time.Second
	// startRetryInterval replaces both while a starting controller waits for a pass.
	startRetryInterval = time.Second
	// scrubInterval is how often a repair also verifies the content of the blobs.
	scrubInterval = 24 * time.Hour
)

// Run repairs this controller's copies and collects garbage. It returns nil when ctx ends.
func (r *Repository) Run(ctx context.Context) error {
	// The first pass starts at once, and fetches what was deployed while this controller was down.
	lastPassTime, lastScrubTime := time.Now().Add(-r.config.GarbageRetention), time.Now()
	for {
		interval := r.config.GarbageRetention
		if errors.Is(r.CheckCopies(), errNotRepaired) {
			interval = min(interval, startRetryInterval)
		} else if r.CountIncomplete() > 0 {
			interval = min(interval, repairRetryInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-r.passSignal:
			lastPassTime = time.Now().Add(-r.config.GarbageRetention)
		case key := <-r.repairQueue:
			_, err := r.repairArtifact(ctx, key, false)
			r.recordRepair(key, err)
		case <-time.After(interval - time.Since(lastPassTime)):
			shouldScrub := time.Since(lastScrubTime) > scrubInterval
			if err := r.Maintain(ctx, shouldScrub); err != nil && ctx.Err() == nil {
				slog.Warn("artifact maintenance failed", "error", err)
			}
			if lastPassTime = time.Now(); shouldScrub {
				lastScrubTime = lastPassTime
			}
		}
	}
}

// CountIncomplete returns the number of artifacts that the last repair could not complete on this disk.
func (r *Repository) CountIncomplete() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.repairErrors)
}

func (r *Repository) recordRepair(key string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		delete(r.repairErrors, key)
	} else {
		r.repairErrors[key] = err
	}
}

// Maintain makes one pass of repair and garbage collection.
func (r *Repository) Maintain(ctx context.Context, shouldScrub bool) error {
	var leaderError error
	if r.config.Store.IsLeader() {
		leaderError = r.collectRecords(ctx)
	}
	return errors.Join(leaderError, r.sweepBucket(ctx), r.config.Disk.Sweep(r.config.GarbageRetention, func() (func(project, digest string) bool, error) {
		return r.repairAll(ctx, shouldScrub)
	}))
}

// repairAll returns a function that reports whether a blob must stay on this disk.
func (r *Repository) repairAll(ctx context.Context, shouldScrub bool) (isLive func(project, digest string) bool, err error) {
	if _, err := r.config.Store.Sync(ctx); err != nil {
		return nil, err
	}
	liveBlobs, uncertainProjects := map[[2]string]bool{}, map[string]bool{}
	diskOnlySizes := map[string]int64{}
	for _, key := range r.config.Store.Artifacts.ListKeys() {
		project, _ := splitKey(key)
		blobs, err := r.repairArtifact(ctx, key, shouldScrub)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		r.recordRepair(key, err)
		if err != nil {
			slog.Warn("cannot repair an artifact", "artifact", key, "error", err)
			// Without the manifest, any blob of the project may belong to the artifact.
			uncertainProjects[project] = uncertainProjects[project] || blobs == nil
		}
		isDiskOnly := r.config.Bucket != nil && r.config.Store.Artifacts.Get(key).GetDurable() && !r.config.Store.Artifacts.Get(key).GetInBucket()
		for _, digest := range blobs {
			if isDiskOnly && !liveBlobs[[2]string{project, digest}] {
				diskOnlySizes[project] += r.config.Disk.GetBlobSize(project, digest)
			}
			liveBlobs[[2]string{project, digest}] = true
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasRepairedAll, r.diskOnlySizes = true, diskOnlySizes
	maps.DeleteFunc(r.repairErrors, func(key string, _ error) bool { return r.config.Store.Artifacts.Get(key) == nil })
	return func(project, digest string) bool {
		return uncertainProjects[project] || liveBlobs[[2]string{project, digest}]
	}, nil
}

// repairArtifact returns the blobs that the artifact needs on this disk, and copies those of a durable one.
func (r *Repository) repairArtifact(ctx context.Context, key string, shouldScrub bool) ([]string, error) {
	project, digest := splitKey(key)
	record := r.config.Store.Artifacts.Get(key)
	if record == nil || record.InBucket || (!record.Durable && !r.config.Disk.Contains(project, digest)) {
		return nil, nil
	}
	defer func() {
		if record.Durable && ctx.Err() == nil {
			r.setUnrepaired(key, false)
		}
	}()
	blobs, _, err := r.ListBlobs(ctx, project, digest)
	if err != nil || !record.Durable {
		return blobs, err
	}
	missing := slices.DeleteFunc(slices.Clone(blobs), func(blob string) bool {
		if shouldScrub {
			_, _, err := r.config.Disk.Get(project, blob)
			return err == nil
		}
		return r.config.Disk.Contains(project, blob)
	})
	if len(missing) == 0 {
		return blobs, nil
	}
	return blobs, r.copyToDisk(ctx, project, digest, missing)
}

// collectRecords marks each unreferenced artifact record, and deletes it in a later pass; see AddReference.
func (r *Repository) collectRecords(ctx context.Context) error {
	for _, key := range r.config.Store.Artifacts.ListKeys() {
		record := r.config.Store.Artifacts.Get(key)
		if record == nil {
			continue
		}
		// The catalog must include every transaction before the mark.
		if err := r.config.Store.WaitForRevision(ctx, record.StoreRevision); err != nil {
			return err
		}
		isReferenced, isMarked := r.isHeld(key) || r.isReferenced(key), record.UnreferencedSinceUnixMillis != 0
		next := proto.CloneOf(record)
		switch {
		case isReferenced && isMarked:
			next.UnreferencedSinceUnixMillis = 0
		case !isReferenced && !isMarked:
			next.UnreferencedSinceUnixMillis = time.Now().UnixMilli()
		case !isReferenced && time.Since(time.UnixMilli(record.UnreferencedSinceUnixMillis)) >= r.config.GarbageRetention:
			next = nil
		default:
			continue
		}
		if _, err := r.replaceRecord(ctx, key, record.StoreRevision, next); err != nil && !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
	return nil
}

// isStoreConfirmed reports whether ConfirmStore succeeds, and first did so at least GarbageRetention
// ago. Within that time the nodes reconnect to the feed, which can also reveal a rollback.
func (r *Repository) isStoreConfirmed(ctx context.Context) bool {
	if err := r.config.ConfirmStore(ctx, r.config.Store); err != nil {
		slog.Info("postponing the deletion of unused objects in the bucket", "cause", err)
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.confirmedAt.IsZero() {
		r.confirmedAt = time.Now()
	}
	return time.Since(r.confirmedAt) >= r.config.GarbageRetention
}

// sweepBucket needs a confirmed store, because an old disk lacks the storage IDs of later deploys.
// Followers confirm it too, so that a new leader need not wait again.
func (r *Repository) sweepBucket(ctx context.Context) error {
	if r.config.Bucket == nil || !r.isStoreConfirmed(ctx) || !r.config.Store.IsLeader() {
		return nil
	}
	return r.config.Bucket.Sweep(ctx, func() (map[string]bool, error) {
		_, err := r.config.Store.Sync(ctx)
		liveIDs := map[string]bool{}
		for _, record := range r.config.Store.Artifacts.List() {
			liveIDs[record.StorageId] = true
		}
		return liveIDs, err
	})
}
