package fault

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/internal/pki"
)

// The load is three times a peak that takes about 70% of the capacity.
func TestSlowMachinesOverload(t *testing.T) {
	const period, duration = 3 * time.Second, 15 * time.Second
	group := newActiveGroup()
	cluster := startSlowCluster(t, 18, group)
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 10, 1000))
	time.Sleep(loadPeriod)
	start := time.Now()
	stop := cluster.StartTraffic(cluster.Routers, newSkewedTraffic(group, 12000, 0))
	time.Sleep(duration)
	logPeriods(t, stop(), start, period, duration)

	closedLoop := newSkewedTraffic(group, 12000, 0)
	closedLoop.MaxConnections = 2000
	start, stop = time.Now(), cluster.StartTraffic(cluster.Routers, closedLoop)
	time.Sleep(2 * period)
	logLatency(t, "capacity in a closed loop", stop(), start.Add(period), period)

	peakMegabytes := map[pki.Role]uint64{}
	for _, machine := range cluster.Machines {
		process, err := procfs.NewProc(machine.PID)
		require.NoError(t, err)
		status, err := process.NewStatus()
		require.NoError(t, err)
		peakMegabytes[machine.Role] = max(peakMegabytes[machine.Role], status.VmHWM/1e6)
	}
	streams := selectRecords(stopStreams(), func(r *history.Record) bool { return r.MessageCount > 0 })
	cutCount := len(selectRecords(streams, (*history.Record).HasFailed))
	t.Logf("figure: %d of %d streams were cut; peak memory in MB: %v", cutCount, len(streams), peakMegabytes)
	assert.NotEmpty(t, streams)
	assert.Zero(t, cutCount, "cut streams")
}
