package snapshot_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
)

// BenchmarkWake measures the time from a parked sandbox to a complete response.
// Run it with a fixed count, such as -benchtime 100x.
func BenchmarkWake(b *testing.B) {
	for _, name := range []string{"go", "node", "python", "java", "npm", "gunicorn"} {
		for _, heapMiB := range []string{"0", "200"} {
			b.Run(name+"-"+heapMiB, func(b *testing.B) { benchmarkServer(b, getServerCommand(b, name, heapMiB)) })
		}
	}
}

func benchmarkServer(b *testing.B, command []string) {
	b.Run("exec", func(b *testing.B) {
		measureWakes(b, "/", func(s *sandbox) func() error { return func() error { s.startApp(command...); return nil } })
	})
	booted := bootApp(b, command...)
	time.Sleep(300 * time.Millisecond) // a compilation in progress would be repeated by every restore
	plain := booted.saveImage()
	optimized := optimizeImage(b, plain)
	for _, variant := range []struct {
		name   string
		source *image.Image
		mode   plan.Mode
	}{
		{"eager", plain, plan.Eager},
		{"plain", plain, plan.Mapped},
		{"optimized", optimized, plan.Mapped},
	} {
		b.Run(variant.name, func(b *testing.B) {
			measureWakes(b, "/", func(s *sandbox) func() error {
				return s.prepareRestore(variant.source, restore.Options{Mode: variant.mode})
			})
			b.ReportMetric(float64(variant.source.ProgramSection().End)/(1<<20), "image-MiB")
		})
	}
}

// BenchmarkGuard reports the time of MADV_DONTNEED on one page, in a restored app.
// In mode Eager the guard lets each call continue; in mode Mapped it converts.
func BenchmarkGuard(b *testing.B) {
	for name, call := range map[string]struct {
		scenario string
		mode     plan.Mode
	}{
		"continue":  {"report_discard_time", plan.Eager},
		"convert":   {"report_discard_time", plan.Mapped},
		"cpu-clock": {"report_cpu_clock_time", plan.Mapped},
	} {
		saved := bootApp(b, "/usr/bin/python3", "state.py", call.scenario).saveImage()
		b.Run(name, func(b *testing.B) {
			var total float64
			for b.Loop() {
				s := restoreImage(b, saved, call.mode)
				nanoseconds, err := strconv.ParseFloat(s.getBody("/check"), 64)
				require.NoError(b, err)
				total += nanoseconds
				s.stop()
			}
			b.ReportMetric(total/float64(b.N), "ns/op")
		})
	}
}

// BenchmarkChurn measures a restore and then a request that rewrites half of the
// heap and reads all of it, which is the worst case for a mapped restore.
func BenchmarkChurn(b *testing.B) {
	for _, name := range []string{"go", "node", "python", "java"} {
		saved := optimizeImage(b, bootApp(b, getServerCommand(b, name, "200")...).saveImage())
		for modeName, mode := range map[string]plan.Mode{"eager": plan.Eager, "mapped": plan.Mapped} {
			b.Run(name+"-200/"+modeName, func(b *testing.B) {
				measureWakes(b, "/churn", func(s *sandbox) func() error {
					return s.prepareRestore(saved, restore.Options{Mode: mode})
				})
			})
		}
	}
}

// measureWakes times the function that prepare returns, and the first request.
func measureWakes(b *testing.B, path string, prepare func(*sandbox) func() error) {
	var latencies, processorTimes []time.Duration
	for b.Loop() {
		s := startSandbox(b, 1)
		start := prepare(s)
		setupTime, startTime := sumProcessorTime(s.pid), time.Now()
		require.NoError(b, start())
		s.getBody(path)
		latencies = append(latencies, time.Since(startTime))
		processorTimes = append(processorTimes, sumProcessorTime(s.pid)-setupTime)
		s.stop()
	}
	slices.Sort(latencies)
	slices.Sort(processorTimes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "p50-ms")
	b.ReportMetric(1000*latencies[(len(latencies)-1)*99/100].Seconds(), "p99-ms")
	b.ReportMetric(1000*processorTimes[len(processorTimes)/2].Seconds(), "cpu-ms")
}

// sumProcessorTime returns the CPU time of a process tree.
func sumProcessorTime(pid int) time.Duration {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	var used unix.Timespec
	_ = unix.ClockGettime(^int32(pid)<<3|schedulerClock, &used)
	total := time.Duration(used.Nano())
	children, _ := procfs.ListChildren(pid)
	for _, child := range children {
		total += sumProcessorTime(child)
	}
	return total
}
