package instances

import (
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/core"
)

// ApplyUpdate loads records from the feed. When it returns, the gate uses them,
// so a deploy may be acknowledged.
func (s *Shell) ApplyUpdate(update *clusterclient.Update) {
	var spreadingKeys []string
	for _, record := range update.Shards {
		if key := record.SpreadingService; key != "" {
			if _, known := s.config.Catalog.FindService(key); known == nil {
				spreadingKeys = append(spreadingKeys, key)
			}
		}
	}
	// The catalog goes first, so that it has every revision that the gate can restore.
	replicatedKeys := s.config.Catalog.Apply(update)
	converted := core.Update{ShardCount: update.Cluster.GetShardCount(), DroppedShards: update.DroppedShards}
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
	s.CallCore(func(core *core.Core, now time.Duration) { core.Apply(converted, now) })
	for _, key := range spreadingKeys {
		s.config.Provisioner.PrefetchForSpread(key)
	}
	if len(update.Shards)+len(update.Services)+len(update.DroppedShards) > 0 {
		s.config.Provisioner.HandleCatalogChange(replicatedKeys)
		s.config.Driver.SetDormantServiceCount(s.config.Catalog.CountHomeServices())
	}
}
