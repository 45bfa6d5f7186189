//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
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

	// trialSaveTimeout bounds the attempts to save an app whose connections are in use.
	trialSaveTimeout = 5 * time.Second
)

var errExitsAfterSleep = errors.New("exits when the app wakes from a long sleep")

var errReplaysTicks = errors.New("the app stays busy after a long sleep, as a timer that replays its missed ticks does")

// checkLongSleep reports a hazard if clones misbehave after a long sleep.
func (b *build) checkLongSleep(ctx context.Context) error {
	hazard, err := b.runSleepTrial(ctx, b.spec.OutputPath, restoreOptions{disablesEgress: true})
	if hazard == nil || err != nil {
		return err
	}
	return attributeToApp(b.reportHazard(hazard))
}

// checkRunningAppSleep is checkBootedAppSleep for a copy of app, which keeps running with its connections.
func (b *build) checkRunningAppSleep(ctx context.Context, app *instance, upper *os.Root) error {
	if b.spec.StartMode == driver.StartBoot && b.spec.BootReason == "" {
		return nil // The user chose this mode, which turns automatic suspension off.
	}
	suspension := &checkpoint.Suspension{CheckAbort: ctx.Err, VerifyConnection: func(_, _ netip.AddrPort, _ []byte) error { return nil }}
	retries, cancel := context.WithTimeout(ctx, trialSaveTimeout)
	defer cancel()
	var saveError error
	pollUntil(retries, func() bool {
		saveError = b.saveCheckpoint(ctx, app.sandbox, upper, suspension)
		return !isTransient(saveError)
	})
	return b.checkBootedAppSleep(ctx, saveError)
}

// checkBootedAppSleep sets b.plan.FailsAfterSleep for an app that boots, and so sleeps as a suspended
// instance. saveError is the result of saveCheckpoint. It returns only failures of the host:
// an app that cannot be saved or restored gets no trial.
func (b *build) checkBootedAppSleep(ctx context.Context, saveError error) error {
	err := saveError
	if err == nil && !b.plan.FailsAfterSleep {
		_, err = b.runSleepTrial(ctx, b.checkpointPath, restoreOptions{isolatesEgress: true})
	}
	if err != nil && b.canFallBackToBoot(ctx, err) {
		return nil
	}
	return err
}

// runSleepTrial restores the image at path as if it had slept for trialTimeAsleep. If the app then behaves
// worse than after no sleep, it sets b.plan.FailsAfterSleep and returns a hazard.
// options must disable or isolate egress, because the trial runs the app's timers early.
func (b *build) runSleepTrial(ctx context.Context, path string, options restoreOptions) (hazard, err error) {
	observeWake := func(timeAsleep time.Duration) (hazard, err error) {
		options.addedTimeAsleep = timeAsleep
		err = b.runTrial(ctx, path, options, func(trial *instance) error {
			if hazard = trial.findWakeHazard(ctx); hazard == nil && options.isolatesEgress {
				// A tick that waits for a reply delays the next ones until its connection fails. The app may exit for that failure.
				trial.sandbox.DisableEgress()
				if errors.Is(trial.findWakeHazard(ctx), errReplaysTicks) {
					hazard = errReplaysTicks
				}
			}
			return ctx.Err()
		})
		return hazard, err
	}
	if hazard, err = observeWake(trialTimeAsleep); hazard == nil || err != nil {
		return nil, err
	}
	if baseline, err := observeWake(0); err != nil || baseline != nil && baseline.Error() == hazard.Error() {
		return nil, err
	}
	b.plan.FailsAfterSleep = true
	return hazard, nil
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
