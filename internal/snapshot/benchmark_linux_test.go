package snapshot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/snapshot/image"
	"cirrus.example/cirrus/internal/snapshot/plan"
	"cirrus.example/cirrus/internal/snapshot/procfs"
	"cirrus.example/cirrus/internal/snapshot/restore"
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
		measureWakes(b, func(s *sandbox) func() { return func() { s.startApp(command...) } })
	})
	plain := bootApp(b, command...).saveImage()
	optimized := optimizeImage(b, plain)
	for _, variant := range []struct {
		name    string
		source  *image.Image
		mode    plan.Mode
		evicted bool
	}{
		{"eager", plain, plan.Eager, false},
		{"plain", plain, plan.Mapped, false},
		{"optimized", optimized, plan.Mapped, false},
		{"plain-evicted", plain, plan.Mapped, true},
		{"optimized-evicted", optimized, plan.Mapped, true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			measureWakes(b, func(s *sandbox) func() {
				target := s.prepareTarget()
				if variant.evicted {
					require.NoError(b, variant.source.EvictFromPageCache())
				}
				return func() { require.NoError(b, target.Start(variant.source, restore.Options{Mode: variant.mode})) }
			})
			b.ReportMetric(float64(variant.source.Size())/(1<<20), "image-MiB")
			b.ReportMetric(float64(variant.source.WorkingSetSection().Size())/(1<<20), "set-MiB")
		})
	}
}

// measureWakes times the function that prepare returns, and the first request.
func measureWakes(b *testing.B, prepare func(*sandbox) func()) {
	var latencies, processorTimes []time.Duration
	for b.Loop() {
		s := startSandbox(b)
		start := prepare(s)
		setupTime, startTime := sumProcessorTime(s.pid), time.Now()
		start()
		s.getBody("/")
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

// sumProcessorTime returns the CPU time of the live threads in a process tree.
func sumProcessorTime(pid int) (total time.Duration) {
	threads, _ := procfs.ListNumbers(pid, "task")
	for _, thread := range threads {
		var nanoseconds int64
		text, _ := procfs.ReadText(pid, fmt.Sprintf("task/%d/schedstat", thread))
		_, _ = fmt.Sscan(text, &nanoseconds)
		total += time.Duration(nanoseconds)
	}
	children, _ := procfs.ListChildren(pid)
	for _, child := range children {
		total += sumProcessorTime(child)
	}
	return total
}
