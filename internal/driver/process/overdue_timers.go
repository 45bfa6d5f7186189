//go:build linux

package process

import (
	"context"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// overdueWorkTimeout bounds how long a first request waits for the I/O and long computations of overdue timers.
	overdueWorkTimeout = 3 * time.Second
	// minUnsettledDuration is below the CPU time after which a restore stops waiting for a thread.
	minUnsettledDuration = 80 * time.Millisecond
)

func (s *snapshot) hasTimerIO() bool {
	result := s.trialResult.Load()
	return s.manifest.HasTimerIO || result != nil && result.hasTimerIO
}

// hasStartedIO reports whether an isolated copy without requests has used the network, or a thread pool,
// through which an event loop reads files. A thread of that pool wakes the loop with a write.
func (i *instance) hasStartedIO() (hasStarted bool) {
	activity := i.sandbox.ReadEgressActivity()
	hasStarted = len(activity.AwaitedDestinations) > 0 || len(activity.Destinations) > i.snapshot.manifest.ConnectionCount
	visitProcesses(i.sandbox, func(process appProcess) bool {
		if process.isGoProgram() { // A restore already waits for its timers.
			return true
		}
		threadIDs, _ := procfs.ListNumbers(process.pid, "task") // fails if the process has ended
		for _, threadID := range threadIDs {
			counters, err := procfs.ReadFields(process.pid, fmt.Sprintf("task/%d/io", threadID))
			hasStarted = hasStarted || err == nil && threadID != process.pid && counters.GetInt("syscw") > 0 && counters.GetInt("rchar") > 0
		}
		return !hasStarted
	})
	return hasStarted
}

// waitForOverdueTimers returns when the timers that expired during the sleep have done their work, or ctx ends.
// Sandbox.Settled alone misses a thread that waits for a reply or computes for long, and the callbacks of an event loop.
// Both miss a task that sleeps between its steps, which looks like one that has ended.
func (i *instance) waitForOverdueTimers(ctx context.Context) {
	hasWork := i.snapshot.hasTimerIO()
	if !hasWork && i.snapshot.metadata.Summary().Stages.HeldCount == 0 || i.waitRestored(ctx) != nil {
		return
	}
	startTime, eventCount := time.Now(), i.sandbox.ReadEgressActivity().EventCount
	released := i.sandbox.Settled()
	if hasWork {
		released = i.sandbox.Resumed()
	}
	select {
	case <-released:
	case <-ctx.Done():
		return
	}
	activity := i.sandbox.ReadEgressActivity()
	if !hasWork && activity.EventCount == eventCount && len(activity.AwaitedDestinations) == 0 && time.Since(startTime) < minUnsettledDuration {
		return
	}
	timeout := overdueWorkTimeout
	if i.snapshot.manifest.IsNeverQuiescent {
		timeout = minQuiescenceTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = waitUntilQuiescent(ctx, i.sandbox, shortIdleSampleCount) // Longer work is background work.
}
