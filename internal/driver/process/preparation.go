//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// A booted instance waits for quiescence up to quiescenceTimeoutFactor times as
	// long as the build did, plus quiescenceTimeoutMargin: its host can be busier.
	quiescenceTimeoutFactor = 4
	quiescenceTimeoutMargin = time.Second
	// minLongPollDuration is the egress.Activity.LongestPossiblePoll from which booted instances
	// do not wait for quiescence. A MongoDB client that uses TLS would delay every wake by 10 s.
	minLongPollDuration = 3 * time.Second
	// A build waits for possible long polls during 1/longPollTimeoutDivisor of the boot timeout.
	longPollTimeoutDivisor = 4
)

// forcedCloneQuiescenceTimeout is short because driver.StartClone is the way to clone an app that is never quiescent.
const forcedCloneQuiescenceTimeout = 3 * time.Second

// repetitionTimeoutDivisor leaves the rest of the boot timeout to the first request of each remaining path, and to quiescence.
const repetitionTimeoutDivisor = 2

var errLongPoll = errors.New("as in a long poll")

// prepareApp takes a booting app to the state in which it is saved: ready,
// warmed up and quiescent. It records in b.plan what booted instances must wait for.
func (b *build) prepareApp(ctx context.Context, app *instance) error {
	if err := b.waitUntilLoaded(ctx, app); err != nil {
		return err
	}
	return b.warmUpUntilQuiescent(ctx, app)
}

func (b *build) warmUpUntilQuiescent(ctx context.Context, app *instance) error {
	ctx, cancel := b.plan.applyBootTimeout(ctx)
	defer cancel()
	b.plan.IsForkingServer = app.detectForkingServer(ctx)
	if err := b.warmUpApp(ctx, app); err != nil {
		return err
	}
	if b.unfinishedWork == nil {
		b.recordUnfinishedWork(waitUntilQuiescent(ctx, app.sandbox, shortIdleSampleCount))
	}
	return b.plan.waitUntilAccepting(ctx, app) // One worker may have failed after another accepted the probe.
}

func (b *build) waitUntilLoaded(ctx context.Context, app *instance) error {
	ctx, cancel := b.plan.applyBootTimeout(ctx)
	defer cancel()
	if err := b.plan.waitUntilReady(ctx, app); err != nil {
		return err
	}
	readyTime := time.Now()
	b.bootDuration = time.Since(app.createTime)
	if b.spec.StartMode == driver.StartClone {
		ctx, cancel = context.WithTimeout(ctx, forcedCloneQuiescenceTimeout)
		defer cancel()
	}
	ctx, stopWaiting := context.WithCancelCause(ctx)
	defer stopWaiting(nil)
	go func() { stopWaiting(detectLongPoll(ctx, app, b.plan.BootTimeout/longPollTimeoutDivisor)) }()
	work := waitUntilQuiescent(ctx, app.sandbox, longIdleSampleCount)
	if cause := context.Cause(ctx); work != nil && errors.Is(cause, errLongPoll) {
		b.unfinishedWork, b.plan.IsNeverQuiescent = cause, true
		return nil
	}
	if waitTime := time.Since(readyTime); work == nil && min(waitTime, app.sandbox.ReadEgressActivity().LongestPossiblePoll) < minLongPollDuration {
		b.plan.QuiescenceTimeout = quiescenceTimeoutFactor*waitTime + quiescenceTimeoutMargin
		if b.plan.ReadinessPath == "" { // A booted instance waits for that work too.
			b.bootDuration += max(0, waitTime-longIdleSampleCount*idleSampleInterval)
		}
	}
	b.recordUnfinishedWork(work)
	return nil
}

// detectLongPoll returns errLongPoll once the app has spent timeout in waits for a server that
// may hold its replies until an event, or nil if ctx ends first. Inside TLS, nothing else identifies a long poll.
func detectLongPoll(ctx context.Context, app *instance, timeout time.Duration) (err error) {
	var waitTime time.Duration
	sampleTime := time.Now()
	pollUntil(ctx, func() bool {
		activity := app.sandbox.ReadEgressActivity()
		waitTime += min(time.Since(sampleTime), activity.OldestPossiblePoll)
		sampleTime = time.Now()
		isSlow := max(activity.OldestPossiblePoll, activity.LongestPossiblePoll) >= minLongPollDuration
		if activity.OldestPossiblePoll > 0 && isSlow && waitTime >= timeout {
			err = fmt.Errorf("the app was still waiting for a reply from %s after %s, %w", activity.AwaitedDestinations[0], waitTime.Round(time.Second), errLongPoll)
		}
		return err != nil
	})
	return err
}

// recordUnfinishedWork takes a result of waitUntilQuiescent.
func (b *build) recordUnfinishedWork(work error) {
	b.plan.IsNeverQuiescent = b.plan.IsNeverQuiescent || work != nil
	switch {
	case work == nil:
	case b.spec.StartMode == driver.StartClone:
		b.unfinishedWork = fmt.Errorf("the app was still %w", work)
	default:
		b.unfinishedWork = fmt.Errorf("the app was still %w at the boot timeout of %s", work, b.plan.BootTimeout)
	}
}

func (b *build) warmUpApp(ctx context.Context, app *instance) error {
	client := app.newClient()
	if !hasConfiguredRequest(&b.spec) && b.spec.StartMode != driver.StartBoot {
		client.warmUpNodeServer(ctx)
	}
	if needsJavaAgent(&b.spec) {
		runJavaAgent(ctx, app.sandbox)
	}
	// Repetitions only speed up wakes, so a slow or busy host omits some instead of failing the deploy.
	repetitionDeadline := time.Now().Add(b.plan.BootTimeout / repetitionTimeoutDivisor)
	isRequested, omittedCount := map[string]bool{}, 0
	for _, path := range b.spec.WarmupPaths {
		if isRequested[path] && time.Now().After(repetitionDeadline) {
			omittedCount++
			continue
		}
		isRequested[path] = true
		if err := client.repeatRequest(ctx, path, func(err error) bool { return errors.Is(err, errUnavailable) }); err != nil {
			return fmt.Errorf("warm-up request: %w", err)
		}
	}
	if omittedCount > 0 {
		b.logChunk(fmt.Appendf(nil, "cirrus: omitted %d repeated warm-up requests to stay within the boot timeout of %s\n", omittedCount, b.plan.BootTimeout))
	}
	return nil
}
