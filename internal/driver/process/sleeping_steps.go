//go:build linux

package process

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const (
	// maxStepSleep is the longest sleep that counts as a part of a task, and not as the wait
	// for its next run. It is 1 s and a margin for the error in the estimate of the app's clock.
	maxStepSleep = 1100 * time.Millisecond
	// maxAmbiguousSleep is the longest sleep that a wake awaits once although it may be the period of a thread that polls.
	// A step looks like that if the thread was saved just before its next run.
	maxAmbiguousSleep = 50 * time.Millisecond
)

// stepObserver finds the threads of a restored app that sleep in the middle of an overdue task. A thread that polls sleeps at least as
// long as it still had to at the checkpoint. So a much shorter sleep is another one, as is that of a thread that was saved in another call.
type stepObserver struct {
	sandbox *sandbox.Sandbox
	summary *image.Summary
	pids    []int // of the saved processes. A new one may be the sleep command of a shell that polls.
	// isFinished has the IDs of the threads that have begun the wait for their next run, whose end would look like a step.
	isFinished map[int]bool
	// ambiguousEndTimes has the end of each thread's first sleep that may be either a step or its period.
	ambiguousEndTimes map[int]time.Time
	// mayHaveStep means that the latest scan found such a sleep, or a thread that may just have left one.
	mayHaveStep bool
}

func (i *instance) newStepObserver() *stepObserver {
	return &stepObserver{
		sandbox: i.sandbox, summary: i.snapshot.metadata.Summary(), pids: i.snapshot.manifest.PIDs,
		isFinished: map[int]bool{}, ambiguousEndTimes: map[int]time.Time{},
	}
}

// scanThreads sets o.mayHaveStep, and reports whether a thread sleeps between two steps.
func (o *stepObserver) scanThreads() (hasStep bool) {
	elapsed := max(time.Since(time.Unix(0, o.summary.Realtime)), 0)
	timeouts, runningThreadIDs := o.sandbox.ListSleeps(o.pids, time.Duration(o.summary.Monotonic)+elapsed)
	o.mayHaveStep = false
	for _, saved := range o.summary.Sleeps {
		timeout, isSleeping := timeouts[saved.ThreadID]
		if saved.Remaining > elapsed || isSleeping && timeout >= saved.Remaining/2 && !o.isFirstShortSleep(saved.ThreadID, timeout) {
			o.isFinished[saved.ThreadID] = true
		}
		o.mayHaveStep = o.mayHaveStep || saved.Remaining > 0 && slices.Contains(runningThreadIDs, saved.ThreadID)
	}
	for threadID, timeout := range timeouts {
		switch {
		case o.isFinished[threadID]:
		case timeout > maxStepSleep:
			o.isFinished[threadID] = true
		default:
			hasStep, o.mayHaveStep = true, true
		}
	}
	return hasStep
}

// isFirstShortSleep reports whether timeout is within maxAmbiguousSleep, and the first such sleep of threadID has not ended.
func (o *stepObserver) isFirstShortSleep(threadID int, timeout time.Duration) bool {
	if timeout > maxAmbiguousSleep {
		return false
	}
	if endTime, isKnown := o.ambiguousEndTimes[threadID]; isKnown {
		return time.Now().Before(endTime)
	}
	o.ambiguousEndTimes[threadID] = time.Now().Add(timeout)
	return true
}

// waitForSteps returns when the app has been quiescent between two scans that found no step, or ctx ends. It must follow
// waitUntilQuiescent, and takes wasSleeping from a scan before that, because a sleep can end after the last sample.
func (o *stepObserver) waitForSteps(ctx context.Context, wasSleeping bool) {
	for ctx.Err() == nil {
		isSleeping := o.scanThreads()
		if !wasSleeping && !isSleeping || waitUntilQuiescent(ctx, o.sandbox, shortIdleSampleCount) != nil {
			return
		}
		wasSleeping = isSleeping
	}
}
