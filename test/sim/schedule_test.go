package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "the first seed of TestRandomSchedules")
	scheduleCount = flag.Uint64("schedules", 1000, "the number of consecutive seeds to run")
	maxViolations = flag.Int("max-violations", 1, "stop after this many violations")
	isTraced      = flag.Bool("trace-events", false, "print the events of each schedule")
)

func TestRandomSchedules(t *testing.T) { runRandomSchedules(t, false) }

func TestRandomSchedulesWithSuspension(t *testing.T) { runRandomSchedules(t, true) }

func runRandomSchedules(t *testing.T, hasSuspension bool) {
	// The live heap is a few megabytes, so the default setting would collect constantly.
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	var trace io.Writer
	if *isTraced {
		trace = os.Stdout
	}
	var (
		workers        sync.WaitGroup
		startedCount   atomic.Uint64
		mutex          sync.Mutex
		total          Statistics
		violationCount int
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for isRunning := true; isRunning; {
				index := startedCount.Add(1) - 1
				if index >= *scheduleCount {
					return
				}
				statistics, violation := RunSchedule(*firstSeed+index, hasSuspension, trace)
				mutex.Lock()
				total.Add(statistics)
				if violation != nil {
					violationCount++
					t.Error(violation)
				}
				isRunning = violationCount < *maxViolations
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	t.Log(total)
	if *scheduleCount >= 1000 && !t.Failed() {
		for counter, count := range total {
			if hasSuspension || Counter(counter) < ResumeCount {
				require.Positive(t, count, "the schedules never exercised %s", counterNames[counter])
			}
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for seed := range uint64(80) {
		seed, hasSuspension := seed%40, seed >= 40
		var first, second strings.Builder
		traced, _ := RunSchedule(seed, hasSuspension, &first)
		_, _ = RunSchedule(seed, hasSuspension, &second)
		untraced, _ := RunSchedule(seed, hasSuspension, nil)
		require.True(t, first.String() == second.String(), "seed %d gave two different traces", seed)
		require.Equal(t, traced, untraced)
	}
}
