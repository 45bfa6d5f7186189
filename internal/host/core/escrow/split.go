package escrow

import (
	"time"

	"cirrus.example/cirrus/internal/model/naming"
)

// splitShards moves each service to its shard in layout, with its grant and its leases. It returns
// the shards that lost or gained services. They take no messages until their records are set.
//
// A split gives both halves the hosts of the original shard and a new epoch, so it is a takeover
// of each: the home collects every host that may have slots, and a host answers only after this call.
func (e *Escrow) splitShards(layout naming.ShardLayout, now time.Duration) (changed []*shard) {
	previous := e.layout
	if layout.Count <= previous.Count {
		return nil
	}
	e.layout = layout
	existingCount := len(e.shardList)
	for _, source := range e.shardList[:existingCount] {
		if !previous.IsSplitIn(layout, source.record.Index) {
			continue
		}
		source.stepDown(now)
		services := source.services
		source.services, source.isLoaded = nil, false
		for _, service := range services {
			service.shard = e.getOrCreateShard(layout.FindShard(service.Record.Key))
			service.shard.services = append(service.shard.services, service)
		}
		changed = append(changed, source)
	}
	return append(changed, e.shardList[existingCount:]...)
}
