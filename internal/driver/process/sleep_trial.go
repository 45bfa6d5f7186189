//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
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
)

var errExitsAfterSleep = errors.New("exits when the app wakes from a long sleep")

var errReplaysTicks = errors.New("the app stays busy after a long sleep, as a timer that replays its missed ticks does")

// checkLongSleep runs both kinds of sleepTrial for b.checkpointPath. It sets b.sleepHazard and b.plan.HasTimerIO.
func (b *build) checkLongSleep(ctx context.Context) error {
	source, err := b.driver.openSnapshot(b.checkpointPath, b.spec.EncryptionKey)
	if err != nil {
		return err
	}
	defer source.Close()
	trial := sleepTrial{driver: b.driver, source: source, spec: b.newTrialSpec(b.checkpointPath), runsHook: true}
	result, err := trial.findTimerHazard(ctx)
	hazard := result.hazard
	if hazard == nil && err == nil {
		hazard, err = trial.findLoadShedding(ctx, result.wallOffset, []string{unroutedProbePath, b.getTrialPath()})
	}
	b.sleepHazard, b.plan.HasTimerIO = cmp.Or(b.sleepHazard, hazard), result.hasTimerIO
	return err
}

// findTimerHazard finds a hazard if the app behaves worse after trialTimeAsleep than after no sleep. It sends no request.
func (t sleepTrial) findTimerHazard(ctx context.Context) (wakeObservation, error) {
	result, err := t.observeWake(ctx, trialTimeAsleep, trialTimeAsleep)
	if err == nil && errors.Is(result.hazard, errExitsAfterSleep) {
		// File times do not follow the trial's wall clock, so a supervisor such as gunicorn 20 sees stale heartbeats.
		// That excuses only the processes with such a file. Another, such as a worker of Puma, is also lost after a real sleep.
		var repeated wakeObservation
		repeated, err = t.observeWake(ctx, trialTimeAsleep, 0)
		if !slices.ContainsFunc(result.lostPIDs, func(pid int) bool { return !slices.Contains(repeated.heartbeatPIDs, pid) }) {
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
	// lostPIDs are the saved processes that have exited.
	lostPIDs []int
	// heartbeatPIDs is the result of Sandbox.ListHeartbeatProcesses.
	heartbeatPIDs []int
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
	reservation, err := t.driver.capacity.reserveMemory(source.manifest.FootprintBytes)
	if err != nil {
		return err
	}
	defer reservation.releaseMemory()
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
		result.hazard = trial.waitForCatchUpOrLoss(ctx)
		if result.lostPIDs = trial.listLostProcesses(); len(result.lostPIDs) > 0 {
			result.hazard = fmt.Errorf("process %d %w", result.lostPIDs[0], errExitsAfterSleep)
		}
		result.heartbeatPIDs = trial.sandbox.ListHeartbeatProcesses()
		result.hasTimerIO = trial.hasStartedIO() || trial.mayHaveDelegatedWork()
		if result.hazard == nil && trial.HasOutboundConnection() {
			// A tick that waits for a reply delays the next ones until its connection fails. The app may exit for that failure.
			trial.sandbox.DisableEgress()
			result.hazard = trial.waitForCatchUp(ctx)
		}
		result.cpuTime, result.switchCount = trial.sandbox.ReadCPUTime(), trial.sandbox.CountVoluntarySwitches()
	})
	return result, err
}

// waitForCatchUpOrLoss is waitForCatchUp, but ends after maxCatchUpTime if the instance has lost a process.
// A supervisor may replace its workers forever, and the CPU time of those that have exited does not count.
func (i *instance) waitForCatchUpOrLoss(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(maxCatchUpTime, func() {
		pollUntil(ctx, func() bool { return len(i.listLostProcesses()) > 0 })
		cancel()
	}).Stop()
	return i.waitForCatchUp(ctx)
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

// listLostProcesses returns the saved processes that have exited.
func (i *instance) listLostProcesses() []int {
	processes := i.sandbox.ListProcesses()
	return slices.DeleteFunc(slices.Clone(i.snapshot.manifest.PIDs), func(pid int) bool {
		process, exists := processes[pid]
		return exists && !process.IsExiting
	})
}
