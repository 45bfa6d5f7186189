package suspension

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// connectedQueueTimeout leaves a stop several attempts before capacityTimeout closes its connections.
	connectedQueueTimeout = capacityTimeout - 15*time.Second
	// maxStartDelay bounds waitForDelayedStops. It covers the delivery and a default shutdown.
	maxStartDelay = deliveryTimeout + driver.DefaultGracePeriod
)

// queueState is a stop's wait for the memory that other stops have reserved. Guarded by Manager.mutex.
type queueState struct {
	// urgencySignal ends the retry delay when isStopUrgent may have become true.
	urgencySignal chan struct{}
	// hasSuccessor means that another instance or a build of the service has begun to start.
	hasSuccessor bool
	wasQueued    bool // repeatStopReports has started
	// startTime is zero unless the stop is queued. earlierDuration excludes the time since then.
	startTime       time.Time
	earlierDuration time.Duration
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (q *queueState) recordStopCause(cause error) {
	isStart := errors.Is(cause, errOtherStart) || errors.Is(cause, errBooting)
	q.hasSuccessor = q.hasSuccessor || isStart
	if isStart || errors.Is(cause, errFenced) {
		sendSignal(q.urgencySignal)
	}
}

func (q *queueState) getDuration() time.Duration {
	if q.startTime.IsZero() {
		return q.earlierDuration
	}
	return q.earlierDuration + time.Since(q.startTime)
}

func (m *Manager) setQueued(e *entry, isQueued bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	e.queue.earlierDuration, e.queue.startTime = e.queue.getDuration(), time.Time{}
	if isQueued {
		e.queue.startTime = time.Now()
	}
	if isQueued && !e.queue.wasQueued {
		e.queue.wasQueued = true
		go m.repeatStopReports(e)
	}
}

// isStopUrgent reports whether a further wait for other stops could let a successor
// run before the SIGTERM of e, reach the survival deadline, or close the connections of e.
func (m *Manager) isStopUrgent(e *entry, waitDuration time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if e.queue.hasSuccessor || m.isFencedLocked() {
		return true
	}
	select {
	case <-e.disconnected:
		return false
	default:
		return e.hasKeptConnectionsLocked() && waitDuration >= connectedQueueTimeout
	}
}

// waitForDelayedStops delays a start by the time for which the service's stops were queued on any host, so that a
// shutdown that would have ended before the start still does. It first passes the longest wait to onDelay, which may be nil.
func (m *Manager) waitForDelayedStops(ctx context.Context, key string, onDelay func(time.Duration)) {
	startTime, delays := time.Now(), map[chan struct{}]time.Duration{}
	m.updateService(key, func(row *service) {
		for _, e := range row.stopping {
			if duration := e.queue.getDuration(); duration > 0 {
				delays[e.stopped] = min(duration, maxStartDelay)
			}
		}
		for _, stop := range row.remoteStops {
			delays[stop.stopped] = min(stop.startDelay, maxStartDelay)
		}
	})
	if len(delays) > 0 && onDelay != nil {
		onDelay(slices.Max(slices.Collect(maps.Values(delays))))
	}
	for stopped, delay := range delays {
		select {
		case <-stopped:
		case <-time.After(delay - time.Since(startTime)):
		case <-ctx.Done():
		}
	}
}
