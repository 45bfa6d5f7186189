package reactor

import "time"

// TimerHandler receives a Timer's expiry.
type TimerHandler interface{ OnTimer() }

// TimerFunc adapts a function to TimerHandler.
type TimerFunc func()

// OnTimer calls f.
func (f TimerFunc) OnTimer() { f() }

// Timer is a one-shot timer with millisecond resolution, meant to be embedded
// in its owner. The zero value is stopped. It must not be copied while active.
type Timer struct {
	handler  TimerHandler
	position int // index in Loop.timers plus one; zero while stopped
}

// IsActive reports whether the timer is started and has not expired.
func (t *Timer) IsActive() bool { return t.position != 0 }

// timerEntry is a node of a 4-ary min-heap. It holds the deadline, so that
// comparisons do not follow the pointer.
type timerEntry struct {
	deadline time.Duration
	timer    *Timer
}

const (
	timerHeapArity = 4
	maxTimerDelay  = 100 * 365 * 24 * time.Hour // keeps the deadline from overflowing
)

// StartTimer calls handler once, delay after Now. It restarts an active timer.
func (l *Loop) StartTimer(timer *Timer, delay time.Duration, handler TimerHandler) {
	timer.handler = handler
	if !timer.IsActive() {
		l.timers = append(l.timers, timerEntry{})
		timer.position = len(l.timers)
	}
	// The minimum of 1 ns defers a timer that restarts itself to the next iteration.
	l.siftTimer(timer.position-1, timerEntry{l.now + min(max(delay, 1), maxTimerDelay), timer})
}

// StopTimer cancels timer if it is active.
func (l *Loop) StopTimer(timer *Timer) {
	if !timer.IsActive() {
		return
	}
	index, lastIndex := timer.position-1, len(l.timers)-1
	last := l.timers[lastIndex]
	l.timers[lastIndex] = timerEntry{}
	l.timers = l.timers[:lastIndex]
	if index != lastIndex {
		l.siftTimer(index, last)
	}
	*timer = Timer{}
}

func (l *Loop) runExpiredTimers() {
	for len(l.timers) > 0 && l.timers[0].deadline <= l.now {
		timer := l.timers[0].timer
		handler := timer.handler
		l.StopTimer(timer)
		handler.OnTimer()
		l.RecordProgress()
	}
}

// siftTimer stores entry in place of the node at index, and restores the heap order.
func (l *Loop) siftTimer(index int, entry timerEntry) {
	for index > 0 {
		parent := (index - 1) / timerHeapArity
		if l.timers[parent].deadline <= entry.deadline {
			break
		}
		l.storeTimer(index, l.timers[parent])
		index = parent
	}
	for {
		earliest, earliestDeadline := index, entry.deadline
		firstChild := index*timerHeapArity + 1
		for child := firstChild; child < min(firstChild+timerHeapArity, len(l.timers)); child++ {
			if l.timers[child].deadline < earliestDeadline {
				earliest, earliestDeadline = child, l.timers[child].deadline
			}
		}
		if earliest == index {
			break
		}
		l.storeTimer(index, l.timers[earliest])
		index = earliest
	}
	l.storeTimer(index, entry)
}

func (l *Loop) storeTimer(index int, entry timerEntry) {
	l.timers[index] = entry
	entry.timer.position = index + 1
}
