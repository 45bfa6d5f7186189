package artifacts

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
)

// holdArtifact keeps the collector from an artifact that has no reference yet, until release. Without that, a
// deploy that takes longer than twice GarbageRetention could never commit. AddReference stays correct if a hold fails.
//
// The collector runs on the leader, which may be another controller, so the holder also clears its marks.
func (r *Repository) holdArtifact(ctx context.Context, key string) (release func()) {
	r.addHolds(key, 1)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(r.config.GarbageRetention / 4):
				r.clearMark(ctx, key)
			}
		}
	}()
	return sync.OnceFunc(func() {
		cancel()
		r.addHolds(key, -1)
	})
}

func (r *Repository) addHolds(key string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.holdCounts[key] += count; r.holdCounts[key] == 0 {
		delete(r.holdCounts, key)
	}
}

func (r *Repository) isHeld(key string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.holdCounts[key] > 0
}

func (r *Repository) clearMark(ctx context.Context, key string) {
	record := proto.CloneOf(r.config.Store.Artifacts.Get(key))
	if record.GetUnreferencedSinceUnixMillis() == 0 {
		return
	}
	record.UnreferencedSinceUnixMillis = 0
	if _, err := r.replaceRecord(ctx, key, record.StoreRevision, record); err != nil {
		slog.Debug("cannot extend the retention of an artifact; retrying", "artifact", key, "error", err)
	}
}
