package fault

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/fault/testbed"
)

func TestFailedRouterLosesItsLeases(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		inject injector
		// maxReleaseDelay repeats promise 4.
		maxReleaseDelay time.Duration
	}{
		"kill":      {(*testbed.Cluster).Kill, 0},
		"power-off": {(*testbed.Cluster).PowerOff, 7 * time.Second},
		"pause":     {(*testbed.Cluster).Pause, 21 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const streamCount = 100
			group := newGroup("leased", 1, strconv.Itoa(streamCount), "1s")
			cluster := startCluster(t, testbed.Options{Workload: loadWorkload(t, group)})
			stopStreams := cluster.StartTraffic(cluster.Routers[:1], newHeldStreams(group, streamCount, 100_000))
			waitForLeaseCount(t, cluster, group.FormatService(0), streamCount)

			fault := test.inject(cluster, cluster.Routers[0])
			waitForLeaseCount(t, cluster, group.FormatService(0), 0)
			releaseDelay := time.Since(fault.Start)
			t.Logf("figure: leases released after %s", releaseDelay)
			require.Less(t, releaseDelay, test.maxReleaseDelay+promise.TimeTolerance)
			stopReplacements := cluster.StartTraffic(cluster.Routers[1:], newHeldStreams(group, streamCount, 100_000))
			waitForLeaseCount(t, cluster, group.FormatService(0), streamCount)
			time.Sleep(loadPeriod)
			repairFaults(cluster, fault)
			stopStreams()
			stopReplacements()
			requireRepeatedWakes(t, selectPeriod(cluster.RequirePromises(), fault.Start, fault.End))
		})
	}
}

// The router misses deploys, and then a host's restart and the move of its homes.
func TestRouterWithDelayedUpdates(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, testbed.Options{HostCount: 4})
	home := cluster.FindHome("busy-0")
	delay := cluster.Partition(cluster.Routers[:1], cluster.Controllers)
	crash := cluster.Kill(home)
	waitForNodeState(t, cluster, home, "fenced")
	repairFaults(cluster, crash)
	time.Sleep(selectSize(20*time.Second, 3*time.Minute))
	repairFaults(cluster, delay)

	records := selectPeriod(cluster.RequirePromises(), delay.Start, delay.End)
	deploys := selectRecords(records, isAcknowledgedDeploy)
	require.NotEmpty(t, selectRecords(records, func(r *history.Record) bool {
		return r.Router == cluster.Routers[0].Address && slices.ContainsFunc(deploys, func(deploy *history.Record) bool { return deploy.AppVersion == r.AppVersion })
	}), "the router reached no revision that was deployed during the delay")
}

// Every host that the router knows for busy-0 hands the service over to others.
func TestRouterMissesTheMoveOfAllReplicas(t *testing.T) {
	testbed.SkipWithoutClusterCPUs(t)
	t.Parallel()
	cluster := startCluster(t, testbed.Options{HostCount: 6})
	status, err := cluster.API.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: "busy-0"})
	require.NoError(t, err)
	delay := cluster.Partition(cluster.Routers[:1], cluster.Controllers)
	for _, replica := range status.GetReplicas() {
		_, err := cluster.API.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: replica})
		require.NoError(t, err)
	}
	time.Sleep(selectSize(20*time.Second, 3*time.Minute))
	repairFaults(cluster, delay)
	requireLiveStreams(t, cluster.RequirePromises(), delay)
}

func measureHosts(t *testing.T, cluster *testbed.Cluster) (descriptorCount, residentMegabytes int) {
	for _, host := range cluster.Hosts {
		process, err := procfs.NewProc(host.PID)
		require.NoError(t, err)
		count, err := process.FileDescriptorsLen()
		require.NoError(t, err)
		stat, err := process.Stat()
		require.NoError(t, err)
		descriptorCount, residentMegabytes = descriptorCount+count, residentMegabytes+stat.ResidentMemory()>>20
	}
	return descriptorCount, residentMegabytes
}

// Each round fills the whole cap, which one leaked lease would prevent.
func TestRepeatedRouterCrashesLeakNothing(t *testing.T) {
	t.Parallel()
	roundCount, streamCount := selectSize(10, 200), selectSize(500, 5000)
	group := newGroup("leased", 1, strconv.Itoa(streamCount), "5s")
	group.Settings["instance-concurrency"] = "500"
	service := group.FormatService(0)
	cluster := startCluster(t, testbed.Options{Workload: loadWorkload(t, group)})
	streams := newHeldStreams(group, streamCount, 100_000)
	streams.Arrival.Window.Duration = time.Second
	var firstDescriptorCount int
	for round := 1; round <= roundCount; round++ {
		stopStreams := cluster.StartTraffic(cluster.Routers[:1], streams)
		waitForLeaseCount(t, cluster, service, streamCount)
		crash := cluster.Kill(cluster.Routers[0])
		waitForLeaseCount(t, cluster, service, 0)
		releaseDelay := time.Since(crash.Start)
		stopStreams()
		crash.Repair()
		cluster.WaitForRecovery()
		descriptorCount, residentMegabytes := measureHosts(t, cluster)
		if round == 1 {
			firstDescriptorCount = descriptorCount
		}
		if round == 1 || round%(roundCount/10) == 0 {
			t.Logf("figure: %d leases lost; last release after %s; hosts have %d descriptors and %d MiB", round*streamCount, releaseDelay, descriptorCount, residentMegabytes)
		}
	}
	cluster.RequirePromises()
	// Pools of sandboxes and connections vary in size, but not with the number of lost leases.
	descriptorCount, _ := measureHosts(t, cluster)
	require.Less(t, descriptorCount, firstDescriptorCount+2*streamCount)
}
