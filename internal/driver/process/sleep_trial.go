//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// trialTimeAsleep makes even an hourly task miss 400,000 ticks. It keeps the
	// seconds of the monotonic clock within 32 bits.
	trialTimeAsleep = 50 * 365 * 24 * time.Hour

	// An app is idle after idleWindowCount consecutive windows at whose end no thread is
	// runnable, and in which its threads block at most maxIdleSwitchCount times.
	idleWindow         = 40 * time.Millisecond
	idleWindowCount    = 2
	maxIdleSwitchCount = 10

	// An app is replaying ticks if it is not idle after maxCatchUpTime, and has by then
	// used as much CPU time or blocked maxCatchUpSwitchCount times. Elapsed time
	// alone would misjudge a garbage collection on a saturated host.
	maxCatchUpTime        = 2 * time.Second
	maxCatchUpSwitchCount = 2000
	sleepTrialTimeout     = 30 * time.Second
)

var errExitsAfterSleep = errors.New("exits when the app wakes from a long sleep")

var errReplaysTicks = errors.New("the app stays busy after a long sleep, as a timer that replays its missed ticks does")

// checkLongSleep restores the snapshot as if it had slept for trialTimeAsleep. It
// reports a hazard if the app then behaves worse than after no sleep. Neither trial
// has egress, because the first runs the app's timers early.
func (b *build) checkLongSleep(ctx context.Context) error {
	observeWake := func(timeAsleep time.Duration) (hazard, err error) {
		err = b.runTrial(ctx, b.spec.OutputPath, restoreOptions{disablesEgress: true, addedTimeAsleep: timeAsleep}, func(trial *instance) error {
			hazard = trial.findWakeHazard(ctx)
			return ctx.Err()
		})
		return hazard, err
	}
	hazard, err := observeWake(trialTimeAsleep)
	if hazard == nil || err != nil {
		return err
	}
	if baseline, err := observeWake(0); err != nil || baseline != nil && baseline.Error() == hazard.Error() {
		return err
	}
	return attributeToApp(b.reportHazard(hazard))
}

// findWakeHazard returns an error if the instance stays busy or loses a process.
func (i *instance) findWakeHazard(ctx context.Context) error {
	startTime, switchCount := time.Now(), i.sandbox.CountVoluntarySwitches()
	for idleCount := 0; idleCount < idleWindowCount && ctx.Err() == nil; {
		time.Sleep(idleWindow)
		previousCount := switchCount
		switchCount = i.sandbox.CountVoluntarySwitches()
		switch elapsed := time.Since(startTime); {
		case switchCount-previousCount <= maxIdleSwitchCount && !i.sandbox.HasRunnableThread():
			idleCount++
		case elapsed > sleepTrialTimeout, elapsed > maxCatchUpTime && (switchCount > maxCatchUpSwitchCount || i.sandbox.ReadCPUTime() > maxCatchUpTime):
			return errReplaysTicks
		default:
			idleCount = 0
		}
	}
	processes := i.sandbox.ListProcesses()
	for _, pid := range i.snapshot.manifest.PIDs {
		if process, exists := processes[pid]; !exists || process.IsExiting {
			return fmt.Errorf("process %d %w", pid, errExitsAfterSleep)
		}
	}
	return nil
}
