package reactor

import "time"

const (
	// LagInterval is how long input may have been unread before OnLag, and the period at which it repeats.
	LagInterval = time.Second
	// stepsPerClockRead keeps the cost of RecordProgress to a few nanoseconds.
	stepsPerClockRead = 4
)

// LagHandler is told that its loop runs, but is too slow to read all its input.
type LagHandler interface {
	// OnLag runs between two callbacks of an iteration. It may only write and flush.
	OnLag()
}

type lagMonitor struct {
	handlers map[LagHandler]struct{}
	deadline time.Duration
	// hasUnreadEvents means that the latest poll filled its buffer.
	hasUnreadEvents bool
	stepCount       uint
}

func (m *lagMonitor) recordPoll(eventCount int, now time.Duration) {
	if !m.hasUnreadEvents {
		m.deadline = now + LagInterval
	}
	m.hasUnreadEvents = eventCount == maxEventCount
}

// AddLagHandler registers handler until RemoveLagHandler.
func (l *Loop) AddLagHandler(handler LagHandler) {
	if l.lag.handlers == nil {
		l.lag.handlers = map[LagHandler]struct{}{}
	}
	l.lag.handlers[handler] = struct{}{}
}

// RemoveLagHandler does nothing if handler is not registered.
func (l *Loop) RemoveLagHandler(handler LagHandler) { delete(l.lag.handlers, handler) }

// RecordProgress runs the lag handlers if they are due. The loop calls it after
// each callback; a callback that handles many items should call it after each.
func (l *Loop) RecordProgress() {
	if l.lag.stepCount++; l.lag.stepCount%stepsPerClockRead == 0 {
		l.reportLag()
	}
}

func (l *Loop) reportLag() {
	if ReadClock() < l.lag.deadline {
		return
	}
	for handler := range l.lag.handlers {
		handler.OnLag()
	}
	l.lag.deadline = ReadClock() + LagInterval
}
