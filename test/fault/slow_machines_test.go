package fault

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
)

// startSlowCluster has the router count of a large cluster, and hosts so slow that a hot service needs dozens.
func startSlowCluster(t *testing.T, hostCount int, group workload.Group) *testbed.Cluster {
	cluster := startPeakCluster(t, testbed.Options{HostCount: hostCount, HostsPerCPU: 6, RouterCount: 48, ZoneCount: zoneCount, Workload: &workload.Workload{Groups: []workload.Group{group}}})
	time.Sleep(loadPeriod)
	return cluster
}

func newActiveGroup() workload.Group {
	group := newGroup("active", 100, "5000", "2s")
	group.Images, group.Settings["env"] = 2, "UNOBSERVED=1"
	return group
}

// newSkewedTraffic sends 56% of rate to the first service of group.
func newSkewedTraffic(group workload.Group, rate float64, ramp time.Duration) workload.Traffic {
	traffic := newPoissonTraffic(workload.KindRequest, group.Name, rate)
	traffic.Arrival.Ramp.Duration, traffic.NewConnectionFraction, traffic.MaxConnections = ramp, 0, 16000
	traffic.Popularity, traffic.AppDelayMillis = workload.Popularity{Type: "zipf", Exponent: 1.85}, workload.Distribution{Median: 2, Sigma: 1, Max: 200}
	return traffic
}

func logPeriods(t *testing.T, records []*history.Record, start time.Time, period, duration time.Duration) {
	for offset := time.Duration(0); offset < duration; offset += period {
		logLatency(t, fmt.Sprint("after ", offset), records, start.Add(offset), period)
	}
}

func newHotTraffic(group workload.Group, rate float64) workload.Traffic {
	traffic := newPoissonTraffic(workload.KindRequest, group.Name, rate)
	traffic.NewConnectionFraction, traffic.MaxConnections, traffic.AppDelayMillis = 0, 18000, workload.Distribution{Median: 20, Max: 20}
	return traffic
}

// runSuddenLoad takes the dormant service of group to rate, and returns the failed requests.
func runSuddenLoad(t *testing.T, cluster *testbed.Cluster, group workload.Group, rate float64) []*history.Record {
	const duration = 8 * time.Second
	start := time.Now()
	stop := cluster.StartTraffic(cluster.Routers, newHotTraffic(group, rate))
	time.Sleep(duration)
	records := stop()
	logFirstAnswers(t, records, start)
	logPeriods(t, records, start, time.Second, duration)
	return selectRecords(records, (*history.Record).HasFailed)
}

func TestSlowMachinesSuddenLoad(t *testing.T) {
	group := newGroup("hot", 1, "20000", "2s")
	require.Zero(t, len(runSuddenLoad(t, startSlowCluster(t, 72, group), group, 10000)), "failed requests")
}

// A burst could fill this cap, so the service may not spread at once. Half a second of requests exceeds the cap.
func TestSlowMachinesSmallCap(t *testing.T) {
	group := newGroup("hot", 1, "5000", "2s")
	for _, record := range runSuddenLoad(t, startSlowCluster(t, 72, group), group, 10000) {
		require.Equal(t, "concurrency_limit", record.ErrorCode)
	}
}

// Without controllers the service has only its replicas. The rate is more than one of them can serve.
func TestSlowMachinesPausedControllers(t *testing.T) {
	group := newGroup("hot", 1, "20000", "2s")
	cluster := startSlowCluster(t, 72, group)
	defer time.AfterFunc(4*time.Second, cluster.Pause(cluster.Controllers...).Repair).Stop()
	require.Zero(t, len(runSuddenLoad(t, cluster, group, 1800)), "failed requests")
}

// 5,000 requests in 100 ms start no more instances than the cap can use.
func TestSlowMachinesFlood(t *testing.T) {
	const maxInstanceCount = 1000/100 + 1
	group := newGroup("hot", 1, "1000", "20s")
	cluster := startSlowCluster(t, 72, group)
	traffic := newHotTraffic(group, 0)
	traffic.Arrival = workload.Arrival{Type: "burst", Count: 5000}
	traffic.Arrival.Window.Duration = 100 * time.Millisecond
	start := time.Now()
	stop := cluster.StartTraffic(cluster.Routers, traffic)
	time.Sleep(time.Second)
	records := stop()
	instances := map[string]bool{}
	for _, record := range logLatency(t, "flood", records, start, time.Second) {
		if record.HasFailed() {
			require.Equal(t, "concurrency_limit", record.ErrorCode)
		} else {
			instances[record.Instance] = true
		}
	}
	t.Logf("figure: %d instances", len(instances))
	require.LessOrEqual(t, len(instances), maxInstanceCount)
}

// The busiest service has 6,700 or 9,500 requests/s. Only requests that had reached a lost host may fail.
func TestSlowMachinesFaults(t *testing.T) {
	const ramp, period = 10 * time.Second, 12 * time.Second
	for name, scenario := range map[string]struct{ rate, lostReplicaCount int }{"holders": {12000, 0}, "home": {12000, 1}, "busy": {17000, 0}} {
		t.Run(name, func(t *testing.T) {
			group := newActiveGroup()
			cluster := startSlowCluster(t, 72, group)
			replicas := cluster.ListReplicas("active-0")
			zone := listZone(cluster, replicas[1])
			healthyRouters := testbed.Exclude(cluster.Routers, zone...)
			start := time.Now()
			stop := cluster.StartTraffic(healthyRouters[1:], newSkewedTraffic(group, float64(scenario.rate), ramp))
			time.Sleep(ramp + loadPeriod)

			lostHosts := slices.Concat(replicas[:scenario.lostReplicaCount], testbed.Exclude(cluster.Hosts, replicas...))[:4]
			outageStart := time.Now()
			cluster.PowerOff(append(lostHosts, healthyRouters[0], testbed.Exclude(cluster.Controllers, zone...)[0])...)
			time.Sleep(period)
			partitionStart := time.Now()
			cluster.Isolate(zone...)
			time.Sleep(period)
			records := stop()
			logLatency(t, "ramp", records, start, ramp)
			logLatency(t, "steady", records, start.Add(ramp), loadPeriod-time.Second)
			logLatency(t, "power loss", records, outageStart, period-time.Second)
			logLatency(t, "partition", records, partitionStart, period)
			requireBusiestServiceRefusedNothing(t, records)
		})
	}
}

// The busiest service keeps its hosts so busy that they leave its spread, and no host could take its load alone.
func TestSlowMachinesBusiestService(t *testing.T) {
	const ramp, period = 10 * time.Second, 5 * time.Second
	group := newActiveGroup()
	cluster := startPeakCluster(t, testbed.Options{HostCount: 96, HostsPerCPU: 12, RouterCount: 48, ZoneCount: zoneCount, Workload: &workload.Workload{Groups: []workload.Group{group}}})
	time.Sleep(loadPeriod)
	lostHosts := testbed.Exclude(cluster.Hosts, cluster.ListReplicas("active-0")...)[:4]
	start := time.Now()
	traffic := newSkewedTraffic(group, 10000, ramp)
	traffic.MaxConnections = 10000
	stop := cluster.StartTraffic(cluster.Routers[1:], traffic)
	time.Sleep(ramp + period)
	cluster.PowerOff(append(lostHosts, cluster.Routers[0], cluster.Controllers[0])...)
	time.Sleep(3 * period)
	records := stop()
	logPeriods(t, records, start, period, ramp+4*period)
	requireBusiestServiceRefusedNothing(t, records)
}

func requireBusiestServiceRefusedNothing(t *testing.T, records []*history.Record) {
	require.Zero(t, len(selectRecords(records, func(r *history.Record) bool {
		return r.HasFailed() && r.ErrorCode != "host_lost" && r.Service == "active-0"
	})), "refused requests")
}
