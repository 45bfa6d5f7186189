package dispatch

import (
	"cmp"
	"encoding/hex"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/router/refusals"
)

// waitClock divides the time before a request's lease into a wake and a queue. Its times are those of the event loop.
type waitClock struct {
	// endTime is when the request last stopped waiting for a host or on one.
	endTime       time.Duration
	wakeStartTime time.Duration
	wakeDuration  time.Duration
	isWaking      bool
}

// setWaking starts or ends a wait for the start of an instance.
func (c *waitClock) setWaking(isWaking bool, now time.Duration) {
	if c.isWaking {
		c.wakeDuration += now - c.wakeStartTime
	}
	c.isWaking, c.wakeStartTime = isWaking, now
}

// measureWaits returns the times for which a pending request has waited in queues and for wakes.
func (e *Exchange) measureWaits() (queue, wake time.Duration) {
	p, now := e.pending, e.dispatcher.loop.Now()
	p.waits.setWaking(p.waits.isWaking, now)
	endTime := now
	if e.isAtInstance() {
		endTime = p.waits.endTime
	}
	wake = max(p.waits.wakeDuration, p.lease.WakeDuration)
	return max(0, endTime-e.startTime-wake), wake
}

// recordRefusal adds a request that ends without a response of the app to the metrics of its service.
func (e *Exchange) recordRefusal(status int, outcome string) {
	p := e.pending
	line := requestlog.Line{Status: status, Outcome: outcome, Duration: e.dispatcher.loop.Now() - e.startTime}
	line.Queue, line.Wake = e.measureWaits()
	result := refusals.Result{ServiceKey: e.service, Revision: cmp.Or(p.chosenRevision, e.revision), Line: line, Head: p.request.head.Text}
	if e.isAtInstance() {
		result.Instance = p.lease.Instance
	}
	e.dispatcher.config.Refusals.RecordRefusal(&result)
}

// responseRecord is what an exchange keeps after the final head, to log the request if its host fails.
// It lacks the method and the path, whose copy would cost every request an allocation.
type responseRecord struct {
	queueDuration, wakeDuration time.Duration
	status                      int
}

func (e *Exchange) recordResponse(status int) {
	e.response.status = status
	e.response.queueDuration, e.response.wakeDuration = e.measureWaits()
}

// recordAbort adds a response that has failed after its head to the metrics of its service.
func (e *Exchange) recordAbort(code failure.Code, outcome string) {
	collector := e.dispatcher.config.Refusals
	if code != failure.HostLost {
		collector.RecordAbort(e.service, e.revision, outcome)
		return
	}
	collector.RecordLostResponse(&refusals.Result{ServiceKey: e.service, Revision: e.revision, Line: requestlog.Line{
		Head: requestlog.FormatUnknownHead(hex.EncodeToString(e.id[:])), Status: e.response.status, Outcome: outcome,
		Duration: e.dispatcher.loop.Now() - e.startTime, Queue: e.response.queueDuration, Wake: e.response.wakeDuration,
	}})
}

// isAtInstance reports whether a host has presumably delivered the request. That host records a reset as a cancellation.
func (e *Exchange) isAtInstance() bool {
	return e.pending == nil || e.mayBeDelivered() && !e.pending.isWaitingOnHost
}
