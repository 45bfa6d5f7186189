package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/naming"
)

// finishCopies lets every joining replica catch up, and returns their number.
func (c *testCluster) finishCopies() (copyCount int) {
	for index := range c.shards {
		copyCount += len(c.shards[index].Joining)
		c.shards[index].Joining = nil
	}
	return copyCount
}

func TestLossAndReturnOfZoneArePacedAndLeastReplicatedShardsGoFirst(t *testing.T) {
	t.Parallel()
	c := newTestCluster(2000, 3, 16384)
	c.runUntilStable(t)
	isLost := map[string]bool{}
	for index := range c.hosts {
		if host := &c.hosts[index]; host.Zone == "zone-0" || index%20 == 1 {
			host.Condition, isLost[host.Name] = Dead, true
		}
	}
	countLive := func(shard Shard) int {
		return len(slices.DeleteFunc(slices.Clone(shard.Replicas), func(name string) bool { return isLost[name] }))
	}
	var countByLiveReplicas [ReplicaCount + 2]int
	liveCounts := make([]int, len(c.shards))
	for index, shard := range c.shards {
		liveCounts[index] = countLive(shard)
		countByLiveReplicas[liveCounts[index]]++
	}
	t.Logf("shards by live replicas: %v", countByLiveReplicas)
	for planCount := 0; countByLiveReplicas[1]+countByLiveReplicas[2] > 0; planCount++ {
		require.Less(t, planCount, 200)
		maxCopyCount, hasAddedThird := (len(c.hosts)-len(isLost))/10+countByLiveReplicas[0], false
		for _, shard := range c.applyPlan() {
			previous, current := liveCounts[shard.Index], countLive(shard)
			liveCounts[shard.Index], hasAddedThird = current, hasAddedThird || previous < current && current == ReplicaCount
			countByLiveReplicas[previous]--
			countByLiveReplicas[current]++
		}
		require.LessOrEqual(t, c.finishCopies(), maxCopyCount)
		require.False(t, hasAddedThird && countByLiveReplicas[1] > 0, "a shard got its third replica while another has one")
		require.False(t, slices.ContainsFunc(c.shards, func(shard Shard) bool { return isLost[shard.Home] || isLost[shard.Standby] }))
	}

	for index := range c.hosts {
		c.hosts[index].Condition = Available
	}
	for range 5 {
		c.applyPlan()
	}
	require.InDelta(t, 150, c.finishCopies(), 50)
}

func TestHostWhoseCopiesNeverEndDoesNotBlockRepair(t *testing.T) {
	c := newTestCluster(40, 1, 2000)
	c.runUntilStable(t)
	c.addHost(1)
	c.applyPlan()
	c.hosts[0].Condition = Dead
	for range 20 {
		c.applyPlan()
		for index := range c.shards {
			c.shards[index].Joining = slices.DeleteFunc(c.shards[index].Joining, func(name string) bool { return name != "host-40" })
		}
	}
	for _, shard := range c.shards {
		require.NotContains(t, shard.Replicas, "host-0")
	}
}

func TestLoadIsProportionalToWeight(t *testing.T) {
	for _, isPlacedWithoutWeights := range []bool{false, true} {
		c := newTestCluster(36, 3, 1024)
		if isPlacedWithoutWeights {
			c.runUntilStable(t)
		}
		for index := range c.hosts {
			c.hosts[index].Weight = []int{4, 8, 32}[index/12]
		}
		c.runUntilStable(t)
		homeCounts, replicaCounts := map[string]int{}, map[string]int{}
		for _, shard := range c.shards {
			homeCounts[shard.Home]++
			for _, name := range shard.Replicas {
				replicaCounts[name]++
			}
		}
		for _, host := range c.hosts {
			expected := float64(len(c.shards)*host.Weight) / (12 * (4 + 8 + 32))
			require.InEpsilon(t, expected, homeCounts[host.Name], 0.15)
			require.InEpsilon(t, ReplicaCount*expected, replicaCounts[host.Name], 0.1)
		}
	}
}

func TestShardCountDoublesUntilEveryHostHasHomes(t *testing.T) {
	for _, test := range []struct{ count, hostCount, expected uint32 }{
		{1024, 204, 1024}, {1024, 205, 2048}, {1024, 2000, 16384}, {1280, 3, 2048}, {16384, 3, 16384},
	} {
		hosts := make([]Host, test.hostCount)
		require.Equal(t, test.expected, ComputeShardCount(naming.ShardLayout{InitialCount: 1024, Count: test.count}, hosts))
	}
}

func TestSplitClusterGivesEveryHostHomes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(2000, 3, 1024)
	c.runUntilStable(t)
	c.shards = slices.Repeat(c.shards, 16)
	for index := range c.shards {
		c.shards[index].Index = uint32(index)
	}
	for planCount := 0; len(c.applyPlan())+c.finishCopies() > 0; planCount++ {
		require.Less(t, planCount, 1000)
	}
	low, high := c.computeLoadRange(func(s Shard) []string { return []string{s.Home} })
	t.Logf("%d to %d homes for each host, after %d copies and %d home moves", low, high, c.addedReplicaCount, c.movedHomeCount)
	require.GreaterOrEqual(t, low, minShardsPerHost)
	require.LessOrEqual(t, high, 2*minShardsPerHost)
}
