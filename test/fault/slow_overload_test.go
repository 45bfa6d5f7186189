package fault

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/test/fault/testbed"
)

// maxOverloadConnections leaves descriptors for streams and idle connections in a process that has 20,000.
const maxOverloadConnections = 13000

// The load starts at once, and is three times a peak that takes about 75% of the capacity.
func TestSlowMachinesOverload(t *testing.T) {
	const peakRate, period, duration = 1800, 2 * time.Second, 22 * time.Second
	group := newActiveGroup()
	cluster := startSlowCluster(t, 6, group)
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 5, 1000))
	time.Sleep(loadPeriod)
	start, stop := time.Now(), cluster.StartTraffic(cluster.Routers, newOverloadTraffic(group, 3*peakRate, maxOverloadConnections))
	time.Sleep(duration)
	records := stop()
	logPeriods(t, records, start, period, duration)
	logLatency(t, "lasting overload", records, start.Add(5*period), duration-6*period)
	logGeneratorLag(t, records)

	time.Sleep(2 * period) // The services stay spread, and the routers stop refusing.
	// This rate is above the capacity, so every connection is always in use.
	start, stop = time.Now(), cluster.StartTraffic(cluster.Routers, newOverloadTraffic(group, 3*peakRate, 60*len(cluster.Hosts)))
	time.Sleep(2 * period)
	logLatency(t, "capacity in a closed loop", stop(), start.Add(time.Second), 2*period)
	logPeakMemory(t, cluster)
	requireNoCutStream(t, stopStreams())
	requireOnlyRefusals(t, records)
}

// Other work leaves each host 1/144 of a CPU, so that one iteration of its event loop can outlast the ping timeout.
func TestSlowMachinesStarvedHostsCutNoStream(t *testing.T) {
	group := newGroup("hot", 2, "5000", "2s")
	group.Images, group.Settings["env"] = 1, "HASH_ROUNDS=12000"
	cluster := startSlowCluster(t, 6, group)
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 2*len(cluster.Routers), 5000))
	time.Sleep(loadPeriod)
	startBusyLoops(t, cluster.Hosts[0], 23)
	newStreams := newHeldStreams(group, 0, 5000)
	newStreams.Arrival = workload.Arrival{Type: "poisson", Rate: 30}
	cluster.StartTraffic(cluster.Routers, newStreams, newOverloadTraffic(group, 8000, maxOverloadConnections))
	time.Sleep(40 * time.Second)
	logPeakMemory(t, cluster)
	requireNoCutStream(t, stopStreams())
}

// Streams keep the app runnable on a busy machine, and most of its requests are slow by themselves.
func TestSlowMachinesLongPollsAreNotLimited(t *testing.T) {
	const duration = 12 * time.Second
	group := newGroup("mixed", 1, "5000", "2s")
	group.Settings["env"] = "UNOBSERVED=1"
	group.Settings["instance-concurrency"] = "200"
	cluster := startPeakCluster(t, testbed.Options{HostCount: 1, HostsPerCPU: 1, Workload: &workload.Workload{Groups: []workload.Group{group}}})
	startBusyLoops(t, cluster.Hosts[0], 2)
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 100, 10))
	time.Sleep(loadPeriod)
	for _, fastRate := range []float64{50, 1} {
		fast, slow := newPoissonTraffic(workload.KindRequest, group.Name, fastRate), newPoissonTraffic(workload.KindRequest, group.Name, 50)
		slow.Name, slow.AppDelayMillis = "long-polls", workload.Distribution{Median: 4000, Max: 4000}
		start, stop := time.Now(), cluster.StartTraffic(cluster.Routers, fast, slow)
		time.Sleep(duration)
		records := logLatency(t, fmt.Sprint(fastRate, " fast requests/s"), stop(), start, duration)
		require.Zero(t, len(selectRecords(records, (*history.Record).HasFailed)), "failed requests")
	}
	requireNoCutStream(t, stopStreams())
}

// startBusyLoops runs loopCount processes on the CPU of host. Each gets as much of it as all its hosts together.
func startBusyLoops(t *testing.T, host *testbed.Machine, loopCount int) {
	var cpus unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(host.PID, &cpus))
	for range loopCount {
		tree, err := cgroup.NewTree()
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, tree.Close()) })
		group, err := tree.NewGroup()
		require.NoError(t, err)
		const script = `for file; do echo 0 > "$file"; done; while kill -0 $PPID; do :; done`
		command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", script, "sh"}, group.ListMembershipFiles()...)...)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		require.NoError(t, unix.SchedSetaffinity(command.Process.Pid, &cpus))
	}
}

func newOverloadTraffic(group workload.Group, rate float64, maxConnections int) workload.Traffic {
	traffic := newSkewedTraffic(group, rate, 0)
	traffic.MaxConnections = maxConnections
	return traffic
}

// logGeneratorLag shows how much of the latencies was a wait for one of the generator's connections.
func logGeneratorLag(t *testing.T, records []*history.Record) {
	var maxLag time.Duration
	for _, r := range records {
		maxLag = max(maxLag, time.Duration(r.StartTime-r.ScheduledTime))
	}
	t.Logf("figure: the generator started requests at most %v late", maxLag.Round(time.Millisecond))
}

func logPeakMemory(t *testing.T, cluster *testbed.Cluster) {
	peakMegabytes := map[pki.Role]uint64{}
	for _, machine := range cluster.Machines {
		process, err := procfs.NewProc(machine.PID)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		peakMegabytes[machine.Role] = max(peakMegabytes[machine.Role], status.VmHWM/1e6)
	}
	t.Logf("figure: peak memory in MB: %v", peakMegabytes)
}

func requireNoCutStream(t *testing.T, records []*history.Record) {
	streams := selectRecords(records, func(r *history.Record) bool { return r.MessageCount > 0 })
	cutCount := len(selectRecords(streams, (*history.Record).HasFailed))
	t.Logf("figure: %d of %d streams were cut", cutCount, len(streams))
	require.NotEmpty(t, streams)
	require.Zero(t, cutCount, "cut streams")
}

func requireOnlyRefusals(t *testing.T, records []*history.Record) {
	for _, record := range records {
		require.True(t, !record.HasFailed() || record.Delivery == "none", "%+v", record)
	}
}
