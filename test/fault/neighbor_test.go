package fault

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/report"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
)

// A CPU-bound service gets three times the hosts' capacity, beside streams and long polls.
func TestOverloadKeepsGoodputAndSparesNeighbors(t *testing.T) {
	t.Parallel()
	const cpuTime, floodDuration, clientTimeout = 20 * time.Millisecond, 12 * time.Second, 3 * time.Second
	flooded, light := newGroup("flooded", 1, "20000", "2s"), newGroup("light", 2, "20000", "2s")
	flooded.Settings["env"] = "CPU_TIME=" + cpuTime.String()
	// TestHostsAtFullCPU, which may run at the same time, saturates the first CPUs.
	usableCPUs := testbed.ListUsableCPUs(t)
	slices.Reverse(usableCPUs)
	cpus := selectHostCPUs(usableCPUs)
	capacity := float64(cpus.Count()) / cpuTime.Seconds()
	cluster := testbed.Start(t, testbed.Options{HostCPUs: cpus, Workload: &workload.Workload{Groups: []workload.Group{flooded, light}}})

	polls := newPoissonTraffic(workload.KindRequest, light.Name, 20)
	polls.AppDelayMillis = workload.Distribution{Median: 1000, Sigma: 1.5, Max: 4000}
	stopLight := cluster.StartTraffic(cluster.Routers, polls, newHeldStreams(light, 10, 1000))
	flood := newPoissonTraffic(workload.KindRequest, flooded.Name, 3*capacity)
	flood.Timeout.Duration = clientTimeout
	start := time.Now()
	stopFlood := cluster.StartTraffic(cluster.Routers, flood)
	time.Sleep(floodDuration)
	floodRecords, lightRecords := stopFlood(), stopLight()

	require.Empty(t, selectRecords(lightRecords, (*history.Record).HasFailed))
	requireNoCutStream(t, lightRecords)
	row := report.ComputeGoodput(floodRecords, start.UnixNano(), []time.Duration{floodDuration / 2, floodDuration})[0]
	goodput := float64(row.CompletedCount) / (floodDuration / 2).Seconds()
	t.Logf("figure: goodput %.0f of %.0f requests/s; %d timeouts; refusals at p99 %.0f ms", goodput, capacity, row.LostCount, row.Refused.GetQuantile(0.99))
	// This ratio holds however little of the CPUs the hosts get.
	require.Greater(t, len(row.Served.Latencies), 9*row.LostCount, "responses against client timeouts")
	if *isFullSize {
		require.Greater(t, goodput, 0.8*capacity)
	}
}

func requireNoCutStream(t *testing.T, records []*history.Record) {
	streams := selectRecords(records, func(r *history.Record) bool { return r.MessageCount > 0 })
	require.NotEmpty(t, streams)
	require.Zero(t, len(selectRecords(streams, (*history.Record).HasFailed)), "cut streams, of %d", len(streams))
}

// CPU-bound services get twice the hosts' capacity. Slow services that need almost no CPU lose no request.
func TestPeakFloodSparesLightServices(t *testing.T) {
	const floodDuration = 12 * time.Second
	flooded := newGroup("flooded", 3, "20000", "2s")
	flooded.Settings["env"] = "CPU_TIME=1ms"
	options := testbed.Options{HostCPUs: &unix.CPUSet{}, Workload: &workload.Workload{Groups: []workload.Group{flooded}}}
	for _, index := range testbed.ListUsableCPUs(t)[:min(2, runtime.NumCPU())] {
		options.HostCPUs.Set(index)
	}
	newTraffic := func(group string, rate float64, delayMillis workload.Distribution) workload.Traffic {
		traffic := newPoissonTraffic(workload.KindRequest, group, rate)
		traffic.NewConnectionFraction, traffic.AppDelayMillis = 0, delayMillis
		return traffic
	}
	lightTraffic := []workload.Traffic{
		newTraffic("polls", 150, workload.Distribution{Median: 4000, Max: 4000}),
		newTraffic("slow", 200, workload.Distribution{Median: 600, Max: 600}),
		newTraffic("varied", 200, workload.Distribution{Median: 300, Sigma: 1.5, Max: 4000}),
		newTraffic("mixed", 150, workload.Distribution{Median: 4000, Max: 4000}),
	}
	for _, traffic := range lightTraffic {
		group := newGroup(traffic.Group, 1, "20000", "5s")
		group.Settings["env"] = "UNOBSERVED=1"
		options.Workload.Groups = append(options.Workload.Groups, group)
	}
	fastRoute := newTraffic("mixed", 10, workload.Distribution{})
	fastRoute.Name = "fast-route"

	cluster := startPeakCluster(t, options)
	stop := cluster.StartTraffic(cluster.Routers, append(lightTraffic, fastRoute)...)
	time.Sleep(2 * loadPeriod)
	start := time.Now()
	stopFlood := cluster.StartTraffic(cluster.Routers, newTraffic(flooded.Name, 2500, workload.Distribution{}))
	time.Sleep(floodDuration)
	requireGoodput(t, logLatency(t, flooded.Name, stopFlood(), start.Add(floodDuration/2), floodDuration/2), floodDuration/2, options.HostCPUs)
	time.Sleep(loadPeriod)
	records := stop()
	for _, group := range options.Workload.Groups[1:] {
		logLatency(t, group.Name, selectRecords(records, func(r *history.Record) bool { return r.Service == group.FormatService(0) }), start, floodDuration+loadPeriod)
	}
	require.Zero(t, len(selectRecords(records, (*history.Record).HasFailed)), "failed requests of light services")
}
