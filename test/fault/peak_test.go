package fault

import (
	"flag"
	"fmt"
	"math"
	"os"
	"regexp"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/test/fault/testbed"
)

const minPeakCPUCount, zoneCount = 14, 3

var (
	executable      = flag.String("executable", "", "TestPeak...: the cirrus binary to run in place of the checkout's")
	hostNamePattern = regexp.MustCompile(`^host-\d+`)
)

func startPeakCluster(t *testing.T, options testbed.Options) *testbed.Cluster {
	if !*isFullSize || runtime.NumCPU() < minPeakCPUCount {
		t.Skipf("needs -full and %d idle CPUs", minPeakCPUCount)
	}
	if *executable != "" {
		options.BuildExecutable = func() string { return *executable }
	}
	for _, group := range options.Workload.Groups {
		group.Settings["start-mode"] = "clone" // The rates of these scenarios assume a scale-out without boots.
	}
	return testbed.Start(t, options)
}

// logLatency logs and returns the requests that were scheduled in a period. A failure counts as infinite.
func logLatency(t *testing.T, label string, records []*history.Record, start time.Time, duration time.Duration) []*history.Record {
	isInPeriod := func(nanoseconds int64) bool {
		return nanoseconds >= start.UnixNano() && nanoseconds < start.Add(duration).UnixNano()
	}
	completedCount := len(selectRecords(records, func(r *history.Record) bool { return !r.HasFailed() && isInPeriod(r.EndTime) }))
	records = selectRecords(records, func(r *history.Record) bool { return isInPeriod(r.ScheduledTime) })
	require.NotEmpty(t, records)
	var all, served, failed []float64
	hosts, errorCounts := map[string]bool{}, map[string]int{}
	for _, r := range records {
		if r.HasFailed() {
			errorCounts[r.ErrorCode]++
			all, failed = append(all, math.Inf(1)), append(failed, float64(r.EndTime-r.ScheduledTime)/1e6)
			continue
		}
		hosts[hostNamePattern.FindString(r.Instance)] = true
		milliseconds := float64(r.FirstByteTime-r.ScheduledTime) / 1e6
		all, served = append(all, milliseconds), append(served, milliseconds)
	}
	t.Logf("figure: %s: %.0f/s completed; served by %d hosts in p50 %.0f and p99 %.0f ms; p99.9 of all %.0f ms; of %d failed %v in p99 %.0f ms",
		label, float64(completedCount)/duration.Seconds(), len(hosts), computeQuantile(served, 0.5), computeQuantile(served, 0.99),
		computeQuantile(all, 0.999), len(all), errorCounts, computeQuantile(failed, 0.99))
	return records
}

func computeQuantile(values []float64, quantile float64) float64 {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[int(quantile*float64(len(values)))]
}

// listZone returns all machines in the zone of host.
func listZone(cluster *testbed.Cluster, host *testbed.Machine) (zone []*testbed.Machine) {
	for _, machines := range [][]*testbed.Machine{cluster.Controllers, cluster.Routers, cluster.Hosts} {
		for index := slices.Index(cluster.Hosts, host) % zoneCount; index < len(machines); index += zoneCount {
			zone = append(zone, machines[index])
		}
	}
	return zone
}

// The hottest service loses its home and another replica, and then the zone of the third.
func TestPeakPowerLossThenZonePartition(t *testing.T) {
	const powerLossPeriod, partitionPeriod = 16 * time.Second, 12 * time.Second
	group := newGroup("active", 200, "5000", "2s")
	group.Images = 2
	cluster := startPeakCluster(t, testbed.Options{HostCount: 24, RouterCount: 9, ZoneCount: zoneCount, Workload: &workload.Workload{Groups: []workload.Group{group}}})
	time.Sleep(loadPeriod)
	replicas := cluster.ListReplicas("active-0")
	zone := listZone(cluster, replicas[2])
	healthyRouters := testbed.Exclude(cluster.Routers, zone...)
	traffic := newPoissonTraffic(workload.KindRequest, group.Name, 2000)
	traffic.NewConnectionFraction, traffic.Popularity = 0, workload.Popularity{Type: "zipf", Exponent: 1}
	stop := cluster.StartTraffic(healthyRouters[1:], traffic)
	time.Sleep(loadPeriod)

	outage := cluster.PowerOff(replicas[0], replicas[1], healthyRouters[0], testbed.Exclude(cluster.Controllers, zone...)[0])
	time.Sleep(powerLossPeriod)
	partitionStart := time.Now()
	partition := cluster.Isolate(zone...)
	time.Sleep(partitionPeriod)
	repairFaults(cluster, partition, outage)
	records := stop()
	logLatency(t, "power loss", records, outage.Start, powerLossPeriod)
	logLatency(t, "partition", records, partitionStart, partitionPeriod)
	require.Empty(t, cluster.Finish().ViolationCounts)
}

func TestPeakSharedCPUsCutNoStream(t *testing.T) {
	t.Run("threefold", func(t *testing.T) { runSharedCPULoad(t, testbed.Options{HostCount: 6, RouterCount: 48}, 2, 3300, 3) })
	t.Run("tenfold", func(t *testing.T) { runSharedCPULoad(t, testbed.Options{HostCount: 12, RouterCount: 40}, 1, 5000, 4) })
}

// requireGoodput takes the requests of a period, with a CPU_TIME of 1ms. It requires a quarter of the
// capacity, because the CPUs also run all host processes, their refusals and the other services.
func requireGoodput(t *testing.T, records []*history.Record, period time.Duration, cpus *unix.CPUSet) {
	const capacityPerCPU = 550 // requests/s
	servedCount := len(records) - len(selectRecords(records, (*history.Record).HasFailed))
	require.Greater(t, float64(servedCount)/period.Seconds(), float64(capacityPerCPU*cpus.Count())/4, "goodput in requests/s")
}

// runSharedCPULoad confines all hosts to cpuCount CPUs.
func runSharedCPULoad(t *testing.T, options testbed.Options, cpuCount int, rate float64, periodCount int) {
	const period = 10 * time.Second
	group := newGroup("hot", 4, "5000", "2s")
	group.Settings["env"] = "CPU_TIME=1ms"
	options.HostCPUs, options.Workload = &unix.CPUSet{}, &workload.Workload{Groups: []workload.Group{group}}
	usableCPUs := testbed.ListUsableCPUs(t)
	for index := range cpuCount {
		options.HostCPUs.Set(usableCPUs[(len(usableCPUs)-index)%len(usableCPUs)])
	}
	cluster := startPeakCluster(t, options)
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 50, 1000))
	time.Sleep(loadPeriod)
	traffic := newPoissonTraffic(workload.KindRequest, group.Name, rate)
	traffic.MaxConnections, traffic.NewConnectionFraction, traffic.Popularity = 14000, 0, workload.Popularity{Type: "zipf", Exponent: 1}
	start := time.Now()
	stop := cluster.StartTraffic(cluster.Routers, traffic)
	time.Sleep(time.Duration(periodCount) * period)
	records := stop()
	for index := range time.Duration(periodCount) {
		periodRecords := logLatency(t, fmt.Sprint("after ", index*period), records, start.Add(index*period), period)
		requireGoodput(t, periodRecords, period, options.HostCPUs)
	}
	requireNoCutStream(t, stopStreams())
	for _, machine := range cluster.Machines {
		log, err := os.ReadFile(machine.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), session.ErrPeerUnresponsive.Error())
	}
}
