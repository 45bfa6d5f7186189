package dispatch

import (
	"time"

	"cirrus.example/cirrus/internal/model/failure"
)

const (
	// Held requests wait while the service spreads or a burst drains. An overload is
	// lasting if their queue has existed for burstDuration, has had no new host for
	// spreadDelay, and still grows: at all if its oldest request has waited for
	// burstDuration, and by minGrowth per trendInterval if it has for minOverloadWait.
	burstDuration   = 3 * time.Second
	spreadDelay     = time.Second
	minOverloadWait = time.Second
	minGrowth       = 1.05
	trendInterval   = 500 * time.Millisecond
	// Below minTrendLength, such growth may be chance.
	minTrendLength = 32

	// Requests then wait for overloadTimeout, until none has been refused for overloadRetention.
	overloadTimeout   = 100 * time.Millisecond
	overloadRetention = 3 * time.Second

	// Until a host reports overload, the cause may be a fault. This many requests then wait for Config.FailoverTimeout.
	maxFailoverWaiters = 256
)

// queueTrend tells a lasting overload from a burst, a closed loop and a service that is spreading.
type queueTrend struct {
	// graceEndTime is the earliest time at which the overload can count as lasting.
	graceEndTime, sampleTime time.Duration
	sampledLength            int
}

func (q *queueTrend) extendGrace(endTime time.Duration) {
	q.graceEndTime = max(q.graceEndTime, endTime)
}

// checkIsLasting takes the queue's length and the waitTime of its oldest request.
func (q *queueTrend) checkIsLasting(length int, waitTime, now time.Duration) bool {
	if length == 0 {
		q.extendGrace(now + burstDuration)
	} else if now < q.sampleTime+trendInterval {
		return false
	}
	growth := float64(length) / float64(max(1, q.sampledLength))
	q.sampleTime, q.sampledLength = now, length
	return now >= q.graceEndTime && (waitTime > burstDuration && growth > 1 || waitTime > minOverloadWait && length >= minTrendLength && growth > minGrowth)
}

// detectOverload also shares a lasting overload with the other services of the
// same hosts. Most have too few requests on one loop to detect it soon.
func (t *throttle) detectOverload() {
	d, now := t.dispatcher, t.dispatcher.loop.Now()
	var waitTime time.Duration
	if oldest := t.getOldest(); oldest != nil {
		waitTime = now - oldest.exchange.startTime
	}
	// Without a recent rejection, the requests wait only for their windows to grow.
	areHostsOverloaded := t.isOverloadReported && waitTime > minOverloadWait && now < t.expiryTime
	for host := range t.windows {
		state := d.getHostState(host)
		areHostsOverloaded = areHostsOverloaded && now < state.overloadEndTime
		if t.isOverloadReported {
			state.overloadEndTime = max(state.overloadEndTime, t.overloadEndTime)
		}
	}
	if t.trend.checkIsLasting(t.countHeld(), waitTime, now) || areHostsOverloaded {
		t.overloadEndTime = now + overloadRetention
	}
}

func (t *throttle) refuseExpired() {
	now, failoverTimeout := t.dispatcher.loop.Now(), t.dispatcher.config.FailoverTimeout
	code := failure.Unavailable
	if t.isOverloadReported {
		code = failure.NoCapacity
	}
	for a := t.getOldest(); a != nil; a = t.getOldest() {
		waitTime := now - a.exchange.startTime
		isOverdue := waitTime > overloadTimeout && now < t.overloadEndTime
		if !t.isOverloadReported && t.countHeld() <= maxFailoverWaiters {
			isOverdue = waitTime > failoverTimeout
		}
		if isStalled := min(waitTime, now-t.progressTime) > failoverTimeout; !isStalled && !isOverdue {
			return
		}
		t.overloadEndTime = now + overloadRetention
		a.exchange.refuse(code)
	}
}
