package fault

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

func waitForAnswerOfHome(t *testing.T, cluster *testbed.Cluster, request workload.Traffic, service string) {
	prefix := cluster.FindHome(service).Name + "-"
	harness.WaitUntil(t, "the home answers", func() bool { return strings.HasPrefix(cluster.RunBurst(request)[0].Instance, prefix) })
}

func suspendOnHome(t *testing.T, cluster *testbed.Cluster, request workload.Traffic, service string) {
	waitForAnswerOfHome(t, cluster, request, service)
	// The home must not suspend an instance that has booted beside the standby's, so that case takes one more wake.
	wakeAgain := sync.OnceFunc(func() { cluster.RunBurst(request) })
	harness.WaitUntil(t, service+" is suspended", func() bool {
		status, _ := cluster.API.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: service})
		if strings.Contains(status.GetSuspension().GetReason(), "ran beside one on another host") && len(status.GetInstances()) == 0 {
			wakeAgain()
		}
		return status.GetSuspension().GetIsSuspended()
	})
}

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
		suspendOnHome(t, cluster, request, "lock-0")
		partition := cluster.Partition(home, otherSide)
		harness.WaitUntil(t, "the standby answers", func() bool { return cluster.RunBurst(request)[0].Outcome == history.Complete })
		partition.Repair()
	}
	require.Empty(t, cluster.Finish().ViolationCounts)
}

// serveBehindPartition lets the standby answer while the home, which has a suspended instance, hears
// from no router or host. It then wakes the service on the home, and returns the checker's verdict.
func serveBehindPartition(t *testing.T, options testbed.Options) map[promise.Rule]int {
	group := newGroup("counter", 1, "8", "50ms")
	group.Broker = workload.BrokerSession
	options.Workload = &workload.Workload{Groups: []workload.Group{group}}
	cluster := testbed.Start(t, options)
	request := testbed.NewBurst("wake", workload.KindRequest, group, 1)
	home := []*testbed.Machine{cluster.FindHome("counter-0")}
	suspendOnHome(t, cluster, request, "counter-0")
	partition := cluster.Partition(home, slices.Concat(cluster.Routers, testbed.Exclude(cluster.Hosts, home...)))
	harness.WaitUntil(t, "the standby answers", func() bool { return cluster.RunBurst(request)[0].Outcome == history.Complete })
	time.Sleep(promise.TimeTolerance)
	partition.Repair()
	waitForAnswerOfHome(t, cluster, request, "counter-0")
	// A canceled request that the partition has delayed can wake the instance just before that answer. The checker
	// knows the time of a resume only from a response that reports its wake, so the service wakes once more.
	harness.WaitUntil(t, "the service is dormant", func() bool { return len(cluster.SampleInstances()) == 0 })
	waitForAnswerOfHome(t, cluster, request, "counter-0")
	return cluster.Finish().ViolationCounts
}

func TestNoInstanceResumesAfterTheStandbyHasServed(t *testing.T) {
	t.Parallel()
	require.Empty(t, serveBehindPartition(t, testbed.Options{}))
}

func TestCheckerCatchesAStaleResume(t *testing.T) {
	t.Parallel()
	options := testbed.Options{BuildExecutable: func() string {
		return buildWithDefects(t, []defect{
			{"internal/host/core/suspension", "func (p *proof) fail(", "return"},
			{"internal/host/core/suspension", "func (p *proof) applyRecords(", "return"},
		})
	}}
	require.Contains(t, serveBehindPartition(t, options), promise.StaleResume)
}
