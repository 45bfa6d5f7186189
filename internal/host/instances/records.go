package instances

import (
	"context"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/model/naming"
)

// ApplyUpdate loads records from the feed. When it returns, the gate uses them.
func (s *Shell) ApplyUpdate(update *clusterclient.Update) {
	joinedKeys := s.listJoinedSpreads(update.Shards)
	// The catalog goes first, so that it has every revision that the gate can restore.
	replicatedKeys := s.config.Catalog.Apply(update)
	s.config.Suspensions.ApplyUpdate(update)
	converted := core.Update{Layout: naming.GetShardLayout(update.Cluster), DroppedShards: update.DroppedShards}
	for _, record := range update.Nodes {
		if record.Role == clusterv1.NodeRole_NODE_ROLE_HOST {
			converted.Hosts = append(converted.Hosts, core.ConvertHost(record))
		}
	}
	for _, record := range update.Shards {
		converted.Shards = append(converted.Shards, core.ConvertShard(record))
	}
	for _, record := range update.Services {
		converted.Services = append(converted.Services, core.ConvertService(record))
	}
	s.CallCore(func(core *core.Core, now time.Duration) {
		core.Apply(converted, now)
		if !core.CanJoinSpread() {
			joinedKeys = nil
		}
	})
	for _, key := range joinedKeys { // The download need not wait for the home's first grant.
		s.config.Provisioner.PrefetchForSpread(key)
	}
	if len(update.Shards)+len(update.Services)+len(update.DroppedShards) > 0 {
		s.config.Provisioner.HandleCatalogChange(replicatedKeys)
		s.config.Driver.SetDormantServiceCount(s.config.Catalog.CountHomeServices())
	}
}

// listJoinedSpreads returns the keys of the services whose spreads list this host in shards, and not yet in the catalog.
func (s *Shell) listJoinedSpreads(shards []*clusterv1.ShardRecord) (keys []string) {
	for _, shard := range shards {
		for _, spread := range shard.Spreads {
			listsHost := func(candidate *clusterv1.Spread) bool {
				return candidate.ServiceKey == spread.ServiceKey && slices.Contains(candidate.Holders, s.config.Core.Name)
			}
			_, previous := s.config.Catalog.FindService(spread.ServiceKey)
			if listsHost(spread) && !slices.ContainsFunc(previous.GetSpreads(), listsHost) {
				keys = append(keys, spread.ServiceKey)
			}
		}
	}
	return keys
}

// WaitForRollout returns nil once Core.IsRolloutComplete is true for the service key.
func (s *Shell) WaitForRollout(ctx context.Context, key string) error {
	// The wait is one round trip for an unspread service, and seconds for a ramp.
	for delay := time.Millisecond; ; delay += time.Millisecond {
		var isComplete bool
		s.CallCore(func(core *core.Core, now time.Duration) { isComplete = core.IsRolloutComplete(key, now) })
		if isComplete {
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(delay):
		}
	}
}
