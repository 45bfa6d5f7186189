package suspension

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/timerheap"
)

const (
	// stopSlotTimeout keeps apps that exit slowly from delaying the stops of others.
	stopSlotTimeout = 250 * time.Millisecond
	// While a stop cannot resume its instance, capacityTimeout bounds how long that keeps
	// its connections, and how long it delays a draining host on which no instance runs or stops.
	capacityTimeout = time.Minute
	// The delay between the attempts to resume doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// stopState follows the stop of an instance that was retained.
type stopState struct {
	cause               error
	queuedAt            time.Duration
	retryAt, retryDelay time.Duration
	// blockedSince is the start of the time that counts against a drain's capacityTimeout.
	blockedSince time.Duration
	// slotExpiresAt is timerheap.Never while the instance is stopResuming.
	slotExpiresAt time.Duration
	// wasLimited means that the stop has waited for the memory of other stops.
	wasLimited         bool
	hasRemoteSuccessor bool
	isDisconnected     bool
}

// stopQueue orders the resumes that precede SIGTERM, because each needs CPU time and memory.
type stopQueue struct {
	state  *State
	timer  timerheap.Timer
	queued []*instance // those in stopQueued; a failed attempt returns to the front
	// slotHolders has the instances that are stopResuming, or have been exiting for less than stopSlotTimeout.
	slotHolders []*instance
	// isLimited is true from a result of Limited until the queue is empty. The stops then
	// resume one at a time and not before pausedUntil, so that the most urgent gets the next free memory.
	isLimited   bool
	pausedUntil time.Duration
}

func (q *stopQueue) enqueue(i *instance, now time.Duration) {
	i.state, i.stop.queuedAt, i.stop.blockedSince, i.stop.wasLimited = stopQueued, now, now, q.isLimited
	q.queued = append(q.queued, i)
}

// getStopPriority is highest if a successor may run before the SIGTERM. Kept connections are next, since they have a
// timeout.
func (i *instance) getStopPriority() int {
	switch {
	case i.stop.hasRemoteSuccessor || i.service.isAwake():
		return 2
	case i.connectionCount > 0 && !i.stop.isDisconnected:
		return 1
	}
	return 0
}

func (q *stopQueue) dispatchStops(now time.Duration) {
	q.state.timers.Cancel(&q.timer)
	q.slotHolders = slices.DeleteFunc(q.slotHolders, func(i *instance) bool { return now >= i.stop.slotExpiresAt })
	for len(q.queued) > 0 {
		next, retryAt := q.selectNext(now)
		if next == nil {
			if retryAt != timerheap.Never {
				q.state.timers.ScheduleBy(&q.timer, retryAt)
			}
			return
		}
		q.queued = slices.DeleteFunc(q.queued, func(i *instance) bool { return i == next })
		q.slotHolders = append(q.slotHolders, next)
		next.state, next.stop.slotExpiresAt = stopResuming, timerheap.Never
		q.state.addAction(Action{Kind: ResumeForStop, Instance: next.id, Cause: next.stop.cause})
	}
	q.isLimited = q.isLimited && q.hasAttempt()
}

func (q *stopQueue) hasAttempt() bool {
	return slices.ContainsFunc(q.slotHolders, func(i *instance) bool { return i.state == stopResuming })
}

// selectNext returns the instance to resume now, or the time at which there may be one.
func (q *stopQueue) selectNext(now time.Duration) (next *instance, retryAt time.Duration) {
	retryAt = timerheap.Never
	switch {
	case q.isLimited && q.hasAttempt():
	case now < q.pausedUntil:
		retryAt = q.pausedUntil
	case len(q.slotHolders) >= q.state.config.MaxParallelStops:
		for _, holder := range q.slotHolders {
			retryAt = min(retryAt, holder.stop.slotExpiresAt)
		}
	default:
		for _, candidate := range q.queued {
			if now < candidate.stop.retryAt {
				retryAt = min(retryAt, candidate.stop.retryAt)
			} else if next == nil || candidate.getStopPriority() > next.getStopPriority() {
				next = candidate
			}
		}
	}
	return next, retryAt
}

func (q *stopQueue) finishAttempt(i *instance, result ResumeResult, err error, now time.Duration) {
	if result == Resumed {
		i.stop.slotExpiresAt = now + stopSlotTimeout
		i.stopProcess()
		return
	}
	i.stop.slotExpiresAt = now
	if result == Limited || !q.state.isDraining || q.state.hasAwakeService() {
		i.stop.blockedSince = now
	}
	if result == Lost || now-i.stop.blockedSince > capacityTimeout || result != Limited && now-i.stop.queuedAt > maxSleep {
		i.discard(err)
		return
	}
	i.state = stopQueued
	q.queued = slices.Insert(q.queued, 0, i)
	if result == Limited {
		q.pauseForMemory(now)
		return
	}
	i.stop.retryDelay = min(max(2*i.stop.retryDelay, minRetryDelay), maxRetryDelay)
	i.stop.retryAt = now + i.stop.retryDelay
	if result == Expired {
		i.disconnect()
	}
}

func (q *stopQueue) pauseForMemory(now time.Duration) {
	q.isLimited, q.pausedUntil = true, now+minRetryDelay
	for _, queued := range q.queued {
		if !queued.stop.wasLimited {
			queued.stop.wasLimited = true
			q.state.timers.ScheduleBy(&queued.service.timer, now)
		}
	}
}

// handleExit frees the slot of a removed instance, and lets the first queued stop try the memory of a stop that has
// ended.
func (q *stopQueue) handleExit(removed *instance) {
	removed.stop.slotExpiresAt = 0
	if removed.stop.cause != nil && removed.state == exiting {
		q.pausedUntil = 0
		if len(q.queued) > 0 {
			q.queued[0].stop.retryAt = 0
		}
	}
}

func (s *State) hasAwakeService() bool {
	for _, row := range s.services {
		if row.isAwake() {
			return true
		}
	}
	return false
}

// disconnectIfOverdue keeps a stop that cannot resume its instance from holding locks indefinitely.
func (i *instance) disconnectIfOverdue(now time.Duration) {
	if i.state == stopQueued && !i.stop.isDisconnected && i.service.hasElapsed(i.stop.queuedAt+capacityTimeout, now) {
		i.disconnect()
	}
}

func (i *instance) disconnect() {
	if !i.stop.isDisconnected {
		i.stop.isDisconnected = true
		i.service.state.addAction(Action{Kind: Disconnect, Instance: i.id})
	}
}
