package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/knownbug"
)

// runWithStalledCopies lets only the hosts without IsStalled catch up, until the placement is stable.
func (c *testCluster) runWithStalledCopies(t *testing.T) {
	for range 200 {
		c.applyPlan()
		for index := range c.shards {
			c.shards[index].Joining = slices.DeleteFunc(c.shards[index].Joining, func(name string) bool { return !c.getHost(name).IsStalled })
		}
	}
	require.Empty(t, c.applyPlan())
}

func TestReplicaThatNeverCatchesUpIsReplaced(t *testing.T) {
	for zoneCount := 1; zoneCount <= 3; zoneCount++ {
		for _, stalledIndexes := range [][]int{{5}, {3}, {3, 5}} {
			c := newTestCluster(6, zoneCount, 60)
			c.runUntilStable(t)
			c.hosts[0].Condition = Draining
			c.applyPlan()
			for _, index := range stalledIndexes {
				c.hosts[index].IsStalled = true
			}
			c.runWithStalledCopies(t)
			for _, shard := range c.shards {
				require.NotContains(t, shard.Replicas, "host-0", "%d zones: %+v", zoneCount, shard)
				require.GreaterOrEqual(t, len(shard.Replicas)-len(shard.Joining), ReplicaCount)
			}
		}
	}
}

func TestSlowCopiesAreNeverRestarted(t *testing.T) {
	c := newTestCluster(8, 1, 60)
	c.runUntilStable(t)
	c.hosts[0].Condition = Draining
	c.applyPlan()
	initialShards := slices.Clone(c.shards)
	for index := range c.hosts {
		c.hosts[index].IsStalled = true
		c.applyPlan()
	}
	for index, shard := range c.shards {
		require.Subset(t, shard.Replicas, initialShards[index].Replicas)
		require.LessOrEqual(t, len(shard.Joining), 2)
	}
	c.runUntilStable(t)
	for _, shard := range c.shards {
		require.Len(t, shard.Replicas, ReplicaCount)
	}
}

func TestStalledMoveFromADrainingHostIsReplaced(t *testing.T) {
	c := newTestCluster(5, 1, 1)
	c.shards[0] = Shard{Replicas: []string{"host-0", "host-1", "host-2", "host-3"}, Home: "host-1", Standby: "host-2", Joining: []string{"host-3"}, Leaving: "host-0"}
	c.hosts[0].Condition, c.hosts[3].IsStalled = Draining, true
	c.runWithStalledCopies(t)
	require.Equal(t, []string{"host-1", "host-2", "host-4"}, c.shards[0].Replicas)
}

func TestStalledSuccessorOfAStalledReplicaIsReplaced(t *testing.T) {
	c := newTestCluster(6, 1, 1)
	c.shards[0] = Shard{
		Replicas: []string{"host-0", "host-1", "host-2", "host-3", "host-4"}, Home: "host-1", Standby: "host-2",
		Joining: []string{"host-3", "host-4"}, Leaving: "host-3",
	}
	c.hosts[0].Condition, c.hosts[3].IsStalled, c.hosts[4].IsStalled = Draining, true, true
	c.runWithStalledCopies(t)
	var err error
	if shard := c.shards[0]; slices.Contains(shard.Replicas, "host-0") {
		err = fmt.Errorf("the shard keeps the draining host while it waits for %v", shard.Joining)
	}
	knownbug.Expect(t, "a stalled copy whose successor stalls too blocks a removal", err)
}

func TestHomeReturnsToTheOnlyCopy(t *testing.T) {
	c := newTestCluster(2, 1, 1)
	c.shards[0] = Shard{Replicas: []string{"host-0", "host-1"}, Home: "host-0", Standby: "host-1", Joining: []string{"host-1"}}
	c.hosts[0].Condition, c.hosts[0].MayReturn = Fenced, true
	c.applyPlan()
	require.Equal(t, "host-1", c.shards[0].Home)
	c.hosts[0].Condition, c.hosts[0].MayReturn = Recovering, false
	c.applyPlan()
	require.Equal(t, "host-0", c.shards[0].Home)
	require.Empty(t, c.applyPlan())
}
