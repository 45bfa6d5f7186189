//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

const (
	// trialTimeAsleep makes even an hourly task miss 400,000 ticks. It keeps the
	// seconds of the monotonic clock within 32 bits.
	trialTimeAsleep = 50 * 365 * 24 * time.Hour
	// noSleepOffset cancels the real time since the checkpoint. Monotonic clocks never go backwards, so they continue from there.
	noSleepOffset = -trialTimeAsleep

	// An app is idle after idleWindowCount consecutive windows at whose end no thread is
	// runnable, and in which its threads block at most maxIdleSwitchCount times.
	idleWindow         = 40 * time.Millisecond
	idleWindowCount    = 2
	maxIdleSwitchCount = 10

	// An app is replaying ticks if it is not idle after maxCatchUpTime, and has by then
	// used as much CPU time or blocked maxCatchUpSwitchCount times. Elapsed time
	// alone would misjudge a garbage collection on an overloaded host.
	maxCatchUpTime        = 2 * time.Second
	maxCatchUpSwitchCount = 2000
	sleepTrialTimeout     = 30 * time.Second
	// replayFactor is the ratio of CPU times or of context switches, with and without a sleep, above which an app that is never idle replays ticks.
	replayFactor = 4

	// trialSaveTimeout bounds the attempts to save an app whose connections are in use.
	trialSaveTimeout = 5 * time.Second
)

var errExitsAfterSleep = errors.New("exits when the app wakes from a long sleep")

var errReplaysTicks = errors.New("the app stays busy after a long sleep, as a timer that replays its missed ticks does")

// checkLongSleep reports a hazard if clones of the image at path misbehave after a long sleep.
func (b *build) checkLongSleep(ctx context.Context, path string) error {
	hazard, err := b.findSleepHazard(ctx, path)
	if hazard == nil || err != nil {
		return err
	}
	return attributeToApp(b.reportHazard(hazard))
}

// isBootChosen reports whether the user chose the mode driver.StartBoot, which turns automatic suspension off.
func (b *build) isBootChosen() bool {
	return b.spec.StartMode == driver.StartBoot && b.spec.BootReason == ""
}

// checkRunningAppSleep is checkBootedAppSleep for a copy of app. An app with outbound connections
// is stopped first, because it may hold a lock for which a wake waits. Any other keeps running.
func (b *build) checkRunningAppSleep(ctx context.Context, app *instance) error {
	if b.isBootChosen() {
		return nil
	}
	saveError := b.saveCopy(ctx, app, b.findPatches)
	if saveError != nil || app.HasOutboundConnection() {
		b.stopInstance(app)
	}
	return b.checkBootedAppSleep(ctx, saveError)
}

// saveCopy is saveCheckpoint for an app that may have connections. Only an isolated trial may restore the image.
func (b *build) saveCopy(ctx context.Context, app *instance, findPatches patchFinder) (err error) {
	awaited := make(chan struct{})
	if app.HasOutboundConnection() {
		close(awaited) // A wake may be waiting for the app's locks.
	}
	suspension := &checkpoint.Suspension{CheckAbort: ctx.Err, Awaited: awaited, VerifyConnection: func(_, _ netip.AddrPort, _ []byte) error { return nil }}
	retries, cancel := context.WithTimeout(ctx, trialSaveTimeout)
	defer cancel()
	pollUntil(retries, func() bool {
		err = b.saveCheckpoint(ctx, app.sandbox, suspension, findPatches)
		return !isTransient(err)
	})
	return err
}

// checkBootedAppSleep sets b.plan.FailsAfterSleep for an app that boots, and so sleeps as a suspended
// instance. saveError is the result of saveCheckpoint. It returns only failures of the host:
// an app that cannot be saved now gets its first trial when it is suspended.
func (b *build) checkBootedAppSleep(ctx context.Context, saveError error) error {
	err := saveError
	if err == nil && !b.plan.FailsAfterSleep {
		_, err = b.findSleepHazard(ctx, b.checkpointPath)
		b.plan.FailsAfterSleep = b.plan.FailsAfterSleep || err != nil
	}
	if err != nil && b.canFallBackToBoot(ctx, err) {
		return nil
	}
	return err
}

// findSleepHazard runs both kinds of sleepTrial for the image at path. A hazard sets b.plan.FailsAfterSleep.
func (b *build) findSleepHazard(ctx context.Context, path string) (hazard, err error) {
	source, err := b.driver.openSnapshot(path, b.spec.EncryptionKey)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	trial := sleepTrial{driver: b.driver, source: source, spec: b.newTrialSpec(path), runsHook: true}
	result, err := trial.findTimerHazard(ctx)
	hazard, b.plan.HasTimerIO = result.hazard, result.hasTimerIO
	if hazard == nil && err == nil {
		hazard, err = trial.findLoadShedding(ctx, result.wallOffset, []string{unroutedProbePath, listRecordedRequests(&b.spec)[0][0]})
	}
	b.plan.FailsAfterSleep = b.plan.FailsAfterSleep || hazard != nil
	return hazard, err
}

// findTimerHazard finds a hazard if the app behaves worse after trialTimeAsleep than after no sleep. It sends no request.
func (t sleepTrial) findTimerHazard(ctx context.Context) (wakeObservation, error) {
	result, err := t.observeWake(ctx, trialTimeAsleep, trialTimeAsleep)
	if err == nil && errors.Is(result.hazard, errExitsAfterSleep) {
		// File times do not follow the trial's wall clock, so a supervisor such as gunicorn 20 sees stale heartbeats.
		// That excuses only an app with such a file. Another, such as Puma, also loses the process after a real sleep.
		var repeated wakeObservation
		repeated, err = t.observeWake(ctx, trialTimeAsleep, 0)
		if repeated.hasHeartbeatFile {
			result = repeated
			result.hasTimerIO = true // A timer that compares the wall clock with an expiry does nothing in this trial.
		}
	}
	if result.hazard == nil || err != nil {
		return result, err
	}
	baseline, err := t.observeWake(ctx, noSleepOffset, 0)
	if !result.isWorseThan(baseline) {
		result.hazard = nil
	}
	return result, err
}

// sleepTrial restores source as if it had slept. That runs the app's timers early, so its copies are isolated.
type sleepTrial struct {
	driver *Driver
	source *snapshot
	spec   driver.RestoreSpec
	// runsHook is for a clone, whose after-restore hook may start a timer.
	runsHook bool
}

type wakeObservation struct {
	hazard      error
	cpuTime     time.Duration
	switchCount int
	// hasTimerIO means that an overdue timer may have started I/O or work in the background, which a first request could overtake.
	hasTimerIO bool
	// hasStartedIO is the result of instance.hasStartedIO.
	hasStartedIO bool
	// hasHeartbeatFile is the result of Sandbox.HasHeartbeatFile.
	hasHeartbeatFile bool
	// wallOffset is how far the trial's wall clock was ahead.
	wallOffset time.Duration
}

// isWorseThan compares the amounts of work if the app is busy even without a sleep, as with a timer of 1 ms.
// A replay that blocks briefly at each tick, as in sleep(0), uses little CPU time.
func (o wakeObservation) isWorseThan(baseline wakeObservation) bool {
	return baseline.hazard == nil || baseline.hazard.Error() != o.hazard.Error() ||
		o.cpuTime > max(replayFactor*baseline.cpuTime, maxCatchUpTime/2) ||
		o.switchCount > replayFactor*max(baseline.switchCount, maxCatchUpSwitchCount)
}

// inspectWake restores the app with its clocks ahead by the given offsets, calls inspect and kills the app.
func (t sleepTrial) inspectWake(ctx context.Context, monotonicOffset, wallOffset time.Duration, inspect func(*instance)) error {
	source := snapshot{metadata: new(*t.source.metadata), manifest: t.source.manifest, layer: t.source.layer, secrets: t.source.secrets, hasUpperArchive: t.source.hasUpperArchive}
	source.metadata.Realtime -= int64(monotonicOffset)
	releaseMemory, err := t.driver.capacity.reserveMemory(source.manifest.FootprintBytes)
	if err != nil {
		return err
	}
	defer releaseMemory()
	options := restoreOptions{isolatesEgress: true, wallClockOffset: wallOffset}
	trial, err := t.driver.createInstance(ctx, &source, t.spec, options)
	if err != nil {
		return err
	}
	if err := trial.restoreImage(ctx, options); err != nil {
		return attributeToApp(err)
	}
	defer trial.killAndWait()
	if err := waitUntilResumed(ctx, trial); err != nil {
		return err
	}
	if t.runsHook {
		hookContext, cancel := context.WithTimeout(ctx, recordingTimeout)
		defer cancel()
		_ = trial.runAfterRestoreHook(hookContext) // It may need the network.
	}
	inspect(trial)
	return ctx.Err()
}

func (t sleepTrial) observeWake(ctx context.Context, monotonicOffset, wallOffset time.Duration) (result wakeObservation, err error) {
	result.wallOffset = wallOffset
	err = t.inspectWake(ctx, monotonicOffset, wallOffset, func(trial *instance) {
		result.hazard = trial.findWakeHazard(ctx)
		result.hasHeartbeatFile = trial.sandbox.HasHeartbeatFile()
		result.hasStartedIO = trial.hasStartedIO()
		result.hasTimerIO = result.hasStartedIO || trial.mayHaveDelegatedWork()
		if result.hazard == nil && trial.HasOutboundConnection() {
			// A tick that waits for a reply delays the next ones until its connection fails. The app may exit for that failure.
			trial.sandbox.DisableEgress()
			result.hazard = trial.waitForCatchUp(ctx)
		}
		result.cpuTime, result.switchCount = trial.sandbox.ReadCPUTime(), trial.sandbox.CountVoluntarySwitches()
	})
	return result, err
}

// waitForCatchUp returns errReplaysTicks if the instance stays busy.
func (i *instance) waitForCatchUp(ctx context.Context) error {
	startTime, switchCount := time.Now(), i.sandbox.CountVoluntarySwitches()
	for idleCount := 0; idleCount < idleWindowCount && ctx.Err() == nil; {
		time.Sleep(idleWindow)
		previousCount := switchCount
		switchCount = i.sandbox.CountVoluntarySwitches()
		switch elapsed := time.Since(startTime); {
		case switchCount-previousCount <= maxIdleSwitchCount && !i.sandbox.HasWorkingThread():
			idleCount++
		case elapsed > sleepTrialTimeout, elapsed > maxCatchUpTime && (switchCount > maxCatchUpSwitchCount || i.sandbox.ReadCPUTime() > maxCatchUpTime):
			return errReplaysTicks
		default:
			idleCount = 0
		}
	}
	return nil
}

// findWakeHazard returns an error if the instance loses a process or stays busy.
func (i *instance) findWakeHazard(ctx context.Context) error {
	replayError := i.waitForCatchUp(ctx)
	processes := i.sandbox.ListProcesses()
	for _, pid := range i.snapshot.manifest.PIDs {
		if process, exists := processes[pid]; !exists || process.IsExiting {
			return fmt.Errorf("process %d %w", pid, errExitsAfterSleep)
		}
	}
	return replayError
}
