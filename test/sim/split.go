package sim

import "slices"

// maxShardCount keeps the runs short.
const maxShardCount = 16

// splitShards models store.SplitShards, which adds addedCount shards or completes the doubling.
func (s *store) splitShards(addedCount uint32) {
	s.commit(func(next *storeState) {
		previous := next.layout
		next.layout.Count = min(previous.Count+addedCount, 2*previous.ComputeBaseCount())
		next.shards = slices.Clone(next.shards)
		for index := previous.Count; index < next.layout.Count; index++ {
			source := &next.shards[previous.FindAncestor(index)]
			source.revision, source.epoch = next.revision, next.revision
			added := *source
			added.Index = index
			next.shards = append(next.shards, added)
		}
		for _, record := range next.services {
			if previous.FindShard(record.Key) != next.layout.FindShard(record.Key) {
				s.cluster.statistics[SplitMoveCount]++
			}
		}
		s.cluster.logf("store %d: split into %d shards", next.revision, next.layout.Count)
	})
}

func (c *cluster) splitRandomShards() {
	for range 1 + c.random.IntN(2) {
		if c.store.hasPower && c.store.current.layout.Count < maxShardCount {
			c.store.splitShards(drawElement[uint32](c, 1, maxShardCount))
		}
	}
}
