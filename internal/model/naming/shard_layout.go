package naming

import (
	"cmp"
	"math/bits"
)

// ShardLayout maps service keys to shards by linear hashing. Raising Count by one splits one shard:
// half of its keys move to the new shard, and no other key moves. When Count is InitialCount
// times a power of two, the shards have equal sizes and FindShard equals ComputeShard.
type ShardLayout struct {
	InitialCount, Count uint32
}

type clusterRecord interface {
	GetInitialShardCount() uint32
	GetShardCount() uint32
}

// GetShardLayout returns the layout in a ClusterRecord, or the zero value for a nil record.
func GetShardLayout(cluster clusterRecord) ShardLayout {
	return ShardLayout{InitialCount: cmp.Or(cluster.GetInitialShardCount(), cluster.GetShardCount()), Count: cluster.GetShardCount()}
}

// ComputeBaseCount returns the value of Count after the last complete doubling.
func (l ShardLayout) ComputeBaseCount() uint32 {
	return l.InitialCount << (bits.Len32(l.Count/l.InitialCount) - 1)
}

// FindShard returns the index of the shard that holds key. Stored records depend on this function, so it must never change.
func (l ShardLayout) FindShard(key string) uint32 {
	return l.FindAncestor(ComputeShard(key, 2*l.ComputeBaseCount()))
}

// FindAncestor returns the shard of l that holds the keys of the shard index of an equal or later layout.
func (l ShardLayout) FindAncestor(index uint32) uint32 {
	baseCount := l.ComputeBaseCount()
	if index %= 2 * baseCount; index >= l.Count {
		return index - baseCount
	}
	return index
}

// IsSplitIn reports whether the shard index of l has lost keys in the layout later.
func (l ShardLayout) IsSplitIn(later ShardLayout, index uint32) bool {
	modulus := l.ComputeBaseCount()
	if index >= modulus || index+modulus < l.Count {
		modulus *= 2
	}
	return index+modulus < later.Count
}
