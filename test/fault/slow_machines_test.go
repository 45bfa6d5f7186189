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

func TestSlowMachinesSuddenLoad(t *testing.T) {
	const duration = 8 * time.Second
	group := newGroup("hot", 1, "20000", "2s")
	cluster := startSlowCluster(t, 72, group)
	traffic := newPoissonTraffic(workload.KindRequest, group.Name, 10000)
	traffic.NewConnectionFraction, traffic.MaxConnections, traffic.AppDelayMillis = 0, 18000, workload.Distribution{Median: 20, Max: 20}
	start := time.Now()
	stop := cluster.StartTraffic(cluster.Routers, traffic)
	time.Sleep(duration)
	records := stop()
	logPeriods(t, records, start, time.Second, duration)
	require.Zero(t, len(selectRecords(records, (*history.Record).HasFailed)), "failed requests")
}

// The busiest service has 6,700 requests/s. Only requests that had reached a lost host may fail.
func TestSlowMachinesFaults(t *testing.T) {
	const ramp, period = 10 * time.Second, 12 * time.Second
	for name, lostReplicaCount := range map[string]int{"holders": 0, "home": 1} {
		t.Run(name, func(t *testing.T) {
			group := newActiveGroup()
			cluster := startSlowCluster(t, 72, group)
			replicas := cluster.ListReplicas("active-0")
			zone := listZone(cluster, replicas[1])
			healthyRouters := testbed.Exclude(cluster.Routers, zone...)
			start := time.Now()
			stop := cluster.StartTraffic(healthyRouters[1:], newSkewedTraffic(group, 12000, ramp))
			time.Sleep(ramp + loadPeriod)

			lostHosts := slices.Concat(replicas[:lostReplicaCount], testbed.Exclude(cluster.Hosts, replicas...))[:4]
			outage := cluster.PowerOff(append(lostHosts, healthyRouters[0], testbed.Exclude(cluster.Controllers, zone...)[0])...)
			time.Sleep(period)
			partitionStart := time.Now()
			cluster.Isolate(zone...)
			time.Sleep(period)
			records := stop()
			logLatency(t, "ramp", records, start, ramp)
			logLatency(t, "steady", records, start.Add(ramp), loadPeriod-time.Second)
			logLatency(t, "power loss", records, outage.Start, period-time.Second)
			logLatency(t, "partition", records, partitionStart, period)
			require.Zero(t, len(selectRecords(records, func(r *history.Record) bool {
				return r.HasFailed() && r.ErrorCode != "host_lost" && r.Service == "active-0"
			})), "refused requests")
		})
	}
}
