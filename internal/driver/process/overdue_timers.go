//go:build linux

package process

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// defaultOverdueWorkTimeout bounds how long a first request waits for the I/O and long computations of overdue timers.
	defaultOverdueWorkTimeout = 3 * time.Second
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

// mayHaveDelegatedWork reports whether the event loop of an isolated copy may have passed work to a child or a thread
// pool. Only Node's pool leaves a trace, so any other counts unless the restore already waits for the app's threads.
func (i *instance) mayHaveDelegatedWork() (mayHave bool) {
	for pid := range i.sandbox.ListProcesses() {
		mayHave = mayHave || !slices.Contains(i.snapshot.manifest.PIDs, pid) && pid != 1
	}
	hasHeldProcess := i.snapshot.metadata.Summary().Stages.HeldCount > 0
	visitProcesses(i.sandbox, func(process appProcess) bool {
		if process.isGoProgram() {
			return true
		}
		const childFaultsField = 11 // counts only children that have been reaped
		stat, err := procfs.ReadStat(process.pid)
		mayHave = mayHave || err == nil && stat.Numbers[childFaultsField] > 0
		executable, _ := os.Readlink(procfs.FormatPath(process.pid, "exe"))
		threadIDs, _ := procfs.ListNumbers(process.pid, "task") // Both fail if the process has ended.
		if procfs.ParseBaseName(executable) != "node" {
			mayHave = mayHave || len(threadIDs) > 1 && !hasHeldProcess
			return !mayHave
		}
		for _, threadID := range threadIDs {
			counters, err := procfs.ReadFields(process.pid, fmt.Sprintf("task/%d/io", threadID))
			mayHave = mayHave || err == nil && threadID != process.pid && counters.GetInt("syscw") > 0
		}
		return !mayHave
	})
	return mayHave
}

// waitForOverdueTimers returns when the timers that expired during the sleep have done their work, or ctx ends.
// Sandbox.Settled alone misses a thread that waits for a reply or computes for long, and the callbacks of an event loop.
// A task that sleeps between its steps is in the same kernel state as an idle poller, so it counts as finished.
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
	// startTime is late if this goroutine waited for a CPU, so a thread of an older instance may have outlasted the restore's wait.
	hasSettled := func() bool {
		return time.Since(i.createTime) < minUnsettledDuration || time.Since(startTime) < minUnsettledDuration && !i.IsBusy()
	}
	if !hasWork && activity.EventCount == eventCount && len(activity.AwaitedDestinations) == 0 && hasSettled() {
		return
	}
	if i.origin.spec.OnOverdueWork != nil {
		i.origin.spec.OnOverdueWork()
	}
	var shortened <-chan time.Time
	if i.snapshot.hasUnansweredTimer.Load() {
		shortened = time.After(minQuiescenceTimeout)
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		i.observeOverdueWork()
	}()
	select {
	case <-finished:
	case <-shortened:
	case <-ctx.Done():
	}
}

// observeOverdueWork waits for quiescence, and records whether a server has left the app without a reply, as in a
// protocol that has none. It outlasts a shortened wait, so that a server that replies again restores the full one.
func (i *instance) observeOverdueWork() {
	timeout := i.origin.driver.overdueWorkTimeout
	if i.snapshot.manifest.IsNeverQuiescent {
		timeout = minQuiescenceTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	initialCount := i.sandbox.ReadEgressActivity().EventCount
	work := waitUntilQuiescent(ctx, i.sandbox, shortIdleSampleCount) // Longer work is background work.
	activity := i.sandbox.ReadEgressActivity()
	switch {
	case work != nil && len(activity.AwaitedDestinations) > 0:
		i.snapshot.hasUnansweredTimer.Store(true)
	case work == nil && activity.EventCount != initialCount && len(i.sandbox.ListProcesses()) > 0 && !isClosed(i.exited):
		i.snapshot.hasUnansweredTimer.Store(false)
	}
}
