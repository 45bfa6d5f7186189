// Package gcpacer makes garbage collection rare in a busy process.
//
// A cycle stops every event loop twice and starts a worker on each idle CPU, however
// small the heap is. So GOGC rises while cycles are frequent, and returns to its
// default when they are not. See journal/160-tail-latency.md.
package gcpacer

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// NodeHeadroomPerCPU is the argument of Start for routers and hosts.
const NodeHeadroomPerCPU = 8 << 20

const (
	defaultPercent = 100
	// GOGC doubles after an interval between cycles below minInterval, and is reset after one above maxInterval.
	minInterval = 10 * time.Second
	maxInterval = time.Minute
	// minLiveBytes mirrors the runtime's smallest heap goal, which also scales with GOGC.
	minLiveBytes = 4 << 20
)

var (
	cpuCount  = runtime.GOMAXPROCS(0) // before event loops raise it
	startOnce sync.Once
)

// Start adjusts GOGC for the rest of the process's life, unless the environment sets it.
// A raised GOGC lets the heap exceed the live data by about headroomPerCPU bytes for each CPU at most.
func Start(headroomPerCPU int) {
	startOnce.Do(func() {
		if os.Getenv("GOGC") == "" {
			(&pacer{maxHeadroomBytes: headroomPerCPU * cpuCount, percent: defaultPercent, lastCycleTime: time.Now()}).watchNextCycle()
		}
	})
}

type pacer struct {
	maxHeadroomBytes int
	percent          int
	lastCycleTime    time.Time
}

func (p *pacer) watchNextCycle() {
	// The object has a pointer, so the runtime does not combine it with live ones.
	runtime.AddCleanup(new(*byte), (*pacer).handleCycle, p)
}

func (p *pacer) handleCycle() {
	if percent := p.computePercent(time.Since(p.lastCycleTime), readLiveBytes()); percent != p.percent {
		p.percent = percent
		debug.SetGCPercent(percent)
	}
	p.lastCycleTime = time.Now()
	p.watchNextCycle()
}

// computePercent moves in powers of two, because each change stops the world.
func (p *pacer) computePercent(interval time.Duration, liveBytes int) int {
	percent := p.percent
	if interval < minInterval {
		percent *= 2
	} else if interval > maxInterval {
		percent = defaultPercent
	}
	for percent > defaultPercent && max(liveBytes, minLiveBytes)*percent/100 > p.maxHeadroomBytes {
		percent /= 2
	}
	return percent
}

// readLiveBytes returns the size of which GOGC is a percentage.
func readLiveBytes() (sum int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	for _, sample := range samples {
		sum += int(sample.Value.Uint64())
	}
	return sum
}
