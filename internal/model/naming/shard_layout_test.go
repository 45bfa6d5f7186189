package naming

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSplitsMoveKeysOnlyFromAncestorsToNewShards(t *testing.T) {
	for _, initialCount := range []uint32{1, 3, 4} {
		for count := initialCount; count <= 4*initialCount; count++ {
			for laterCount := count; laterCount <= 8*initialCount; laterCount++ {
				earlier, later := ShardLayout{initialCount, count}, ShardLayout{initialCount, laterCount}
				hasLostKey := make([]bool, count)
				for number := range 500 {
					key := fmt.Sprint("service-", number)
					source, target := earlier.FindShard(key), later.FindShard(key)
					require.Equal(t, source, earlier.FindAncestor(target))
					require.True(t, target == source || count <= target && target < laterCount)
					hasLostKey[source] = hasLostKey[source] || target != source
					if count == earlier.ComputeBaseCount() {
						require.Equal(t, ComputeShard(key, count), source)
					}
				}
				for index := range count {
					require.Equal(t, hasLostKey[index], earlier.IsSplitIn(later, index), "shard %d from %v to %v", index, earlier, later)
				}
			}
		}
	}
}
