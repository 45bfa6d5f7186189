package host

import (
	"context"
	"log/slog"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

const holderUpdateRetryDelay = time.Second

// holderUpdater sends the core's holder updates with one call in flight. The
// core repeats an update until the feed shows it, so a call for each would
// multiply the load on controllers that are already slow.
type holderUpdater struct {
	send func(context.Context, *clusterv1.UpdateHoldersRequest) error

	mutex     sync.Mutex
	pending   map[uint32]*clusterv1.HolderChange // the latest of each shard
	isSending bool
}

// enqueue does not block.
func (u *holderUpdater) enqueue(ctx context.Context, update escrow.HolderUpdate) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if !u.isSending {
		u.isSending, u.pending = true, map[uint32]*clusterv1.HolderChange{}
		go u.sendPending(ctx)
	}
	change := &clusterv1.HolderChange{
		Shard: update.Shard, ExpectedStoreRevision: update.ShardVersion, Incarnation: update.Incarnation, Add: update.Add, Remove: update.Remove,
	}
	for _, spread := range update.Spreads {
		change.Spreads = append(change.Spreads, &clusterv1.Spread{ServiceKey: spread.Service, Holders: spread.Holders, ReadyHosts: spread.ReadyHosts})
	}
	u.pending[update.Shard] = change
}

func (u *holderUpdater) sendPending(ctx context.Context) {
	for batch := u.takeBatch(); len(batch) > 0; batch = u.takeBatch() {
		if err := u.send(ctx, &clusterv1.UpdateHoldersRequest{Changes: batch}); err != nil && ctx.Err() == nil {
			slog.Debug("cannot update the holders of shards", "shard_count", len(batch), "error", err)
			time.Sleep(holderUpdateRetryDelay)
		}
	}
}

func (u *holderUpdater) takeBatch() (batch []*clusterv1.HolderChange) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for shard, change := range u.pending {
		delete(u.pending, shard)
		if batch = append(batch, change); len(batch) == clusterclient.MaxHolderChanges {
			break
		}
	}
	u.isSending = len(batch) > 0
	return batch
}
