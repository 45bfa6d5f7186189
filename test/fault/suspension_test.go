package fault

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

// The home keeps its lease, and the standby admits from its standing grant.
func TestSuspendedLockBlocksNoStandby(t *testing.T) {
	t.Parallel()
	group := newGroup("lock", 1, "8", "50ms")
	group.Broker = workload.BrokerLock
	cluster := testbed.Start(t, testbed.Options{Workload: &workload.Workload{Groups: []workload.Group{group}}})
	request := testbed.NewBurst("wake", workload.KindRequest, group, 1)
	deploySessionCount := len(cluster.ListSessions())
	cluster.RunBurst(request)
	assert.Len(t, cluster.ListSessions(), deploySessionCount, "the standing grants must not stop the deploy's instance")
	home := []*testbed.Machine{cluster.FindHome("lock-0")}
	// The standby's start notice reaches the home in the first partition, and not in the second.
	for _, otherSide := range [][]*testbed.Machine{cluster.Routers, slices.Concat(cluster.Routers, testbed.Exclude(cluster.Hosts, home...))} {
		harness.WaitUntil(t, "the home answers", func() bool { return strings.HasPrefix(cluster.RunBurst(request)[0].Instance, home[0].Name+"-") })
		// The home must not suspend an instance that has booted beside the standby's, so that case takes one more wake.
		wakeAgain := sync.OnceFunc(func() { cluster.RunBurst(request) })
		harness.WaitUntil(t, "lock-0 is suspended", func() bool {
			status, _ := cluster.API.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: "lock-0"})
			if strings.Contains(status.GetSuspension().GetReason(), "ran beside one on another host") && len(status.GetInstances()) == 0 {
				wakeAgain()
			}
			return status.GetSuspension().GetIsSuspended()
		})
		partition := cluster.Partition(home, otherSide)
		harness.WaitUntil(t, "the standby answers", func() bool { return cluster.RunBurst(request)[0].Outcome == history.Complete })
		partition.Repair()
	}
	require.Empty(t, cluster.Finish().ViolationCounts)
}
