package fault

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
)

// Each host is throttled to 1/144 of a CPU, so that one iteration of its event loop can outlast the ping timeout.
// Late signals give it up to three times that on a busy machine.
func TestPeakStarvedHostsCutNoStream(t *testing.T) {
	const cpuDivisor, duration = 144, 40 * time.Second
	group := newGroup("hot", 2, "5000", "2s")
	group.Images, group.Settings["env"] = 1, "CPU_TIME=1ms"
	cluster := startPeakCluster(t, testbed.Options{HostCount: 6, RouterCount: 48, ZoneCount: zoneCount, Workload: &workload.Workload{Groups: []workload.Group{group}}})
	time.Sleep(loadPeriod)
	stopStreams := cluster.StartTraffic(cluster.Routers, newHeldStreams(group, 2*len(cluster.Routers), 5000))
	time.Sleep(loadPeriod)

	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var throttlers sync.WaitGroup
	for _, host := range cluster.Hosts {
		throttlers.Go(func() {
			t.Logf("figure: %s had 1/%.0f of a CPU", host.Name, float64(duration)/float64(throttleProcess(ctx, t, host.PID, cpuDivisor)))
		})
	}
	newStreams := newHeldStreams(group, 0, 5000)
	newStreams.Arrival = workload.Arrival{Type: "poisson", Rate: 30}
	flood := newPoissonTraffic(workload.KindRequest, group.Name, 8000)
	flood.NewConnectionFraction, flood.MaxConnections = 0, 13000
	flood.Popularity, flood.AppDelayMillis = workload.Popularity{Type: "zipf", Exponent: 1.85}, workload.Distribution{Median: 2, Sigma: 1, Max: 200}
	stopFlood := cluster.StartTraffic(cluster.Routers, newStreams, flood)
	throttlers.Wait()
	stopFlood()
	requireNoCutStream(t, stopStreams())
}

// throttleProcess limits process pid to 1/cpuDivisor of a CPU until ctx ends, and returns the CPU time that it used.
// A process that SIGSTOP has stopped holds no kernel lock. One that the scheduler starves can stall the whole machine.
func throttleProcess(ctx context.Context, t *testing.T, pid int, cpuDivisor time.Duration) time.Duration {
	// maxPause keeps a late SIGSTOP from causing a pause that counts as a fault.
	const timeSlice, pollInterval, maxPause = 3 * time.Millisecond, 200 * time.Microsecond, 4 * time.Second
	readCPUTime := func() time.Duration {
		var value unix.Timespec
		assert.NoError(t, unix.ClockGettime(int32(^pid<<3|2), &value)) // the ID that clock_getcpuclockid(3) returns
		return time.Duration(value.Nano())
	}
	initialCPUTime := readCPUTime()
	for ctx.Err() == nil {
		start, startCPUTime := time.Now(), readCPUTime()
		for ctx.Err() == nil && readCPUTime()-startCPUTime < timeSlice {
			time.Sleep(pollInterval)
		}
		assert.NoError(t, unix.Kill(pid, unix.SIGSTOP))
		time.Sleep(min(maxPause, (readCPUTime()-startCPUTime)*cpuDivisor-time.Since(start)))
		assert.NoError(t, unix.Kill(pid, unix.SIGCONT))
	}
	return readCPUTime() - initialCPUTime
}
