package fault

import (
	"testing"
	"time"

	"cirrus.example/cirrus/test/fault/testbed"
)

// Each original keeps running while its clone takes its name, and then both reach the cluster.
func TestCloneReplacesIsolatedNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, testbed.Options{IsLong: true})
	for _, original := range []*testbed.Machine{cluster.Controllers[0], cluster.FindHome("single-0"), cluster.Routers[0]} {
		clone := cluster.Clone(original)
		isolation := clone.IsolateOriginal()
		clone.WaitUntilReady()
		t.Logf("figure: the clone of %s was ready after %s", original.Name, time.Since(isolation.Start))
		isolation.Repair()
		time.Sleep(loadPeriod)
		repairFaults(cluster, clone.Fault)
	}
	cluster.RequirePromises()
}
