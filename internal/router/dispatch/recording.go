package dispatch

import (
	"cmp"

	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/router/refusals"
)

// recordRefusal adds a request that ends without a response of the app to the metrics of its service.
func (e *Exchange) recordRefusal(status int, outcome string) {
	p := e.pending
	line := requestlog.Line{Status: status, Outcome: outcome, Duration: e.dispatcher.loop.Now() - e.startTime, Wake: p.lease.WakeDuration}
	result := refusals.Result{ServiceKey: e.service, Revision: cmp.Or(p.chosenRevision, e.revision), Line: line, Head: p.request.head.Text}
	if e.isAtInstance() {
		result.Instance = p.lease.Instance
	} else {
		result.Line.Queue, result.Line.Wake = line.Duration, 0
	}
	e.dispatcher.config.Refusals.RecordRefusal(&result)
}

// isAtInstance reports whether a host has presumably delivered the request. That host records a reset as a cancellation.
func (e *Exchange) isAtInstance() bool {
	return e.pending == nil || e.mayBeDelivered() && !e.pending.isWaitingOnHost
}
