//go:build linux

package process

import (
	"context"
	"errors"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// maxStepSleep is the longest sleep that counts as a part of a task, and not as the wait for its next run.
const maxStepSleep = time.Second

var errSleepingBetweenSteps = errors.New("sleeping between the steps of a task")

// stepObserver finds the threads of a restored app that sleep in the middle of an overdue task. A thread that polls sleeps at least as
// long as it still had to at the checkpoint. So a much shorter sleep is another one, as is that of a thread that was saved in another call.
type stepObserver struct {
	sandbox *sandbox.Sandbox
	summary *image.Summary
	pids    []int // of the saved processes. A new one may be the sleep command of a shell that polls.
	// isFinished has the IDs of the threads that have begun the wait for their next run, whose end would look like a step.
	isFinished map[int]bool
	// mayHaveStep means that the latest scan found such a sleep, or a thread that may just have left one.
	mayHaveStep bool
}

func (i *instance) newStepObserver() *stepObserver {
	return &stepObserver{sandbox: i.sandbox, summary: i.snapshot.metadata.Summary(), pids: i.snapshot.manifest.PIDs, isFinished: map[int]bool{}}
}

// scanThreads sets o.mayHaveStep, and reports whether a thread sleeps between two steps.
func (o *stepObserver) scanThreads() (hasStep bool) {
	elapsed := max(time.Since(time.Unix(0, o.summary.Realtime)), 0)
	timeouts, runningThreadIDs := o.sandbox.ListSleeps(o.pids, time.Duration(o.summary.Monotonic)+elapsed)
	o.mayHaveStep = false
	for _, saved := range o.summary.Sleeps {
		timeout, isSleeping := timeouts[saved.ThreadID]
		if saved.Remaining > elapsed || isSleeping && timeout >= saved.Remaining/2 {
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

// waitUntilFinished is waitUntilQuiescent, and also waits for the sleeps between steps.
func (o *stepObserver) waitUntilFinished(ctx context.Context) (hadStep bool, work error) {
	for wasSleeping := o.scanThreads(); ; {
		hadStep = hadStep || wasSleeping
		work = waitUntilQuiescent(ctx, o.sandbox, shortIdleSampleCount)
		isSleeping := o.scanThreads()
		if !wasSleeping && !isSleeping { // A sleep can end after the last sample of waitUntilQuiescent.
			return hadStep, work
		} else if work != nil {
			return true, errSleepingBetweenSteps
		}
		wasSleeping = isSleeping
	}
}
