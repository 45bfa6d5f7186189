package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	cpus := selectHostCPUs(t)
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
