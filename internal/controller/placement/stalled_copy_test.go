package placement

import (
	"fmt"
	"slices"
	"testing"

	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestReplicaThatNeverCatchesUpIsReplaced(t *testing.T) {
	c := newTestCluster(6, 1, 60)
	c.runUntilStable(t)
	c.hosts[0].Condition = Draining
	for range 200 {
		c.applyPlan()
		for index := range c.shards {
			c.shards[index].Joining = slices.DeleteFunc(c.shards[index].Joining, func(name string) bool { return name != "host-5" })
		}
	}
	var err error
	for _, shard := range c.shards {
		if slices.Contains(shard.Replicas, "host-0") {
			err = fmt.Errorf("shard %d keeps the draining host while it waits for %v", shard.Index, shard.Joining)
		}
	}
	knownbug.Expect(t, "a joining replica that makes no progress is never replaced", err)
}
