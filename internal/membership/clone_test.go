package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// cloneKinds lists what may distinguish a clone from its original. DiskID and Machine never do.
var cloneKinds = map[string]func(*Identity){
	"disk image":                   func(i *Identity) { i.LockID, i.SourceIP, i.ClusterAddress = "clone", "clone", "clone:1" },
	"disk image, same host name":   func(i *Identity) { i.LockID, i.SourceIP = "clone", "clone" },
	"memory image":                 func(i *Identity) { i.SourceIP, i.ClusterAddress = "clone", "clone:1" },
	"container on the same kernel": func(i *Identity) { i.LockID, i.ClusterAddress = "clone", "clone:1" },
}

func (c *testCluster) startClone(original *testProcess, changeIdentity func(*Identity)) *testProcess {
	identity := original.Identity
	changeIdentity(&identity)
	return c.startProcess(identity)
}

func TestClonedHostWaitsUntilItsOriginalHasNoRequests(t *testing.T) {
	for kind, changeIdentity := range cloneKinds {
		t.Run(kind, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			original := c.hosts[0]
			original.requests = []*testRequest{{router: c.routers[0]}}
			clone := c.startClone(original, changeIdentity)
			c.requireAdmission(time.Minute, original)
			require.Zero(t, clone.lease.Status().Incarnation)

			original.isPaused = true
			c.runUntil(time.Minute, func() bool { return c.mayAdmit(clone) })
			require.Empty(t, original.requests)

			original.isPaused = false
			c.requireAdmission(time.Minute, clone)
			require.Equal(t, clone.ProcessID, c.records[clone.Name].ProcessID)
		})
	}
}

func TestCloneBehindNATDoesNotReplaceARunningHost(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	clone := c.startClone(c.hosts[0], func(i *Identity) { i.LockID = "clone" })
	c.requireAdmission(time.Minute, c.hosts[0])
	require.Zero(t, clone.lease.Status().Incarnation)
}

func TestRebootedHostRegistersWithoutWitnesses(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.killProcess(c.routers[0])
	c.hosts[0].LockID = "next boot"
	host := c.restartProcess(c.hosts[0])
	c.runUntil(c.timing.SuspectTimeout+2*c.timing.RenewInterval, func() bool { return c.mayAdmit(host) })
}

func TestClonedRouterDoesNotReportForItsOriginal(t *testing.T) {
	for kind, changeIdentity := range cloneKinds {
		t.Run(kind, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			clone := c.startClone(c.routers[0], changeIdentity)
			c.runFor(5 * time.Second)
			record := c.records[clone.Name]
			require.True(t, record.PredecessorMayRun)
			c.runFor(time.Minute)
			require.Equal(t, record, c.records[clone.Name], "the two processes replace each other")
		})
	}
}
