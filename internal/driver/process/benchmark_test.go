//go:build linux

package process

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/driver"
)

// startBenchmark returns a driver with a full reserve, and distinct snapshots of the probe app.
func startBenchmark(b *testing.B, reserveCount, snapshotCount int) (*Driver, []driver.RestoreSpec) {
	d := startDriver(b, Config{})
	specs := make([]driver.RestoreSpec, snapshotCount)
	for index := range specs {
		specs[index] = buildSnapshot(b, d, driver.BuildSpec{})
	}
	pool := d.pool.Load()
	pool.SetReserve(reserveCount)
	require.Eventually(b, func() bool { return pool.CountIdle() >= reserveCount }, testTimeout, pollInterval)
	b.ResetTimer()
	return d, specs
}

// readMachineCPU returns the CPU time that the whole machine has used, which
// includes the kernel threads that finish a sandbox's teardown.
func readMachineCPU(b *testing.B) time.Duration {
	contents, err := os.ReadFile("/proc/stat")
	require.NoError(b, err)
	var user, nice, system, unused, interrupts, softInterrupts time.Duration
	_, err = fmt.Sscanf(string(contents), "cpu %d %d %d %d %d %d %d", &user, &nice, &system, &unused, &unused, &interrupts, &softInterrupts)
	require.NoError(b, err)
	return (user + nice + system + interrupts + softInterrupts) * 10 * time.Millisecond
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkWake measures complete cycles of restore, request, SIGTERM and exit
// in a closed loop. Its latency is from Restore to the end of the response.
func BenchmarkWake(b *testing.B) {
	for _, workerCount := range []int{1, runtime.NumCPU(), 4 * runtime.NumCPU()} {
		b.Run(fmt.Sprintf("workers=%d", workerCount), func(b *testing.B) {
			d, specs := startBenchmark(b, 2*workerCount, 16)
			latencies, initialCPU := make([]time.Duration, b.N), readMachineCPU(b)
			var nextIndex atomic.Int64
			var workers errgroup.Group
			for range workerCount {
				workers.Go(func() (err error) {
					for index := int(nextIndex.Add(1)) - 1; index < b.N && err == nil; index = int(nextIndex.Add(1)) - 1 {
						_, latencies[index], err = wakeOnce(d, specs[index%len(specs)])
					}
					return err
				})
			}
			require.NoError(b, workers.Wait())
			b.StopTimer()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "wakes/s")
			b.ReportMetric((readMachineCPU(b)-initialCPU).Seconds()*1000/float64(b.N), "cpu-ms/op")
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkBurst schedules b.N wakes evenly over 100 ms, and measures each from
// its scheduled time. Run it with -benchtime=1400x.
func BenchmarkBurst(b *testing.B) {
	const window = 100 * time.Millisecond
	for _, reservePercent := range []int{100, 0} {
		b.Run(fmt.Sprintf("reserve=%d%%", reservePercent), func(b *testing.B) {
			d, specs := startBenchmark(b, b.N*reservePercent/100, 16)
			latencies, start := make([]time.Duration, b.N), time.Now()
			var wakes errgroup.Group
			wakes.SetLimit(4 * runtime.NumCPU()) // a host bounds its parallel restores too
			for index := range b.N {
				scheduled := start.Add(window * time.Duration(index) / time.Duration(b.N))
				time.Sleep(time.Until(scheduled))
				wakes.Go(func() error {
					restored, err := d.Restore(b.Context(), specs[index%len(specs)])
					if err == nil {
						_, err = fetchBody(restored, "/", "")
					}
					latencies[index] = time.Since(scheduled)
					return err
				})
			}
			require.NoError(b, wakes.Wait())
			b.StopTimer()
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkBoot is BenchmarkWake with one worker, for the mode driver.StartBoot.
func BenchmarkBoot(b *testing.B) {
	d, _ := startBenchmark(b, 4, 0)
	spec := buildSnapshot(b, d, driver.BuildSpec{StartMode: driver.StartBoot})
	var latencies []time.Duration
	for b.Loop() {
		_, latency, err := wakeOnce(d, spec)
		require.NoError(b, err)
		latencies = append(latencies, latency)
	}
	reportLatencies(b, latencies)
	b.ReportMetric(float64(d.pool.Load().CountIdle()), "idle-sandboxes")
}
