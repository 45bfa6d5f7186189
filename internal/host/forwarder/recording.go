package forwarder

import (
	"cmp"
	"time"

	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// requestRecord is what the tenant is shown of an exchange. The host records a request that has a response, or
// that lost its client or its router after its delivery. The router records all others, and knows whether it retries them.
type requestRecord struct {
	head requestlog.Head
	// outcome is empty unless the exchange ends early.
	outcome     string
	leaseID     uint64
	arrivalTime time.Duration // at the router, on the clock of the event loops
	queueTime   time.Duration
	status      int
}

// SetSource names the service and the revision under which requests are recorded, and the secrets that their
// paths must not keep. It precedes the first lease.
func (e *Endpoint) SetSource(source telemetry.Source, secrets *telemetry.Secrets) {
	e.source, e.secrets = source, secrets
}

func (e *exchange) recordDelivery() {
	e.record.queueTime = max(0, e.router.loop.Now()-e.record.arrivalTime-e.leased.WakeDuration)
}

func (e *exchange) recordResponse(status int) {
	if e.record.status = status; e.router.recorder != nil {
		e.router.recorder.CountResponse(e.endpoint.source, status, reactor.ReadClock()-e.record.arrivalTime)
	}
}

// recordEnd precedes the change to stateFinished.
func (e *exchange) recordEnd() {
	record, recorder := &e.record, e.router.recorder
	if e.upload != nil { // The response was complete.
		record.outcome = ""
	}
	isClientLost, isRouterLost := record.outcome == requestlog.OutcomeClientClosed, record.outcome == requestlog.OutcomeRouterLost
	isAbandoned := (isClientLost || isRouterLost) && e.state == stateRelaying
	switch {
	case recorder == nil || e.state == stateFinished || record.status == 0 && !isAbandoned:
		return
	case isRouterLost: // A router counts every other abort.
		recorder.CountAbort(e.endpoint.source, record.outcome)
	case record.status == 0:
		recorder.CountCancellation(e.endpoint.source)
	}
	recorder.LogRequest(e.endpoint.source, e.leased.Instance, e.endpoint.secrets, &requestlog.Line{
		Head: record.head, Status: record.status, Outcome: cmp.Or(record.outcome, requestlog.OutcomeComplete),
		Duration: reactor.ReadClock() - record.arrivalTime, Queue: record.queueTime, Wake: e.leased.WakeDuration,
	})
}

// ListHeads returns the open requests of a service by Decision.LeaseID. A head is empty until the router sends it.
func (s *Server) ListHeads(serviceKey string) map[uint64]requestlog.Head {
	heads := map[uint64]requestlog.Head{}
	for _, target := range s.workers {
		target.loop.Call(func() {
			for router := range target.sessions {
				for handler := range router.session.ListHandlers() {
					if open, isExchange := handler.(*exchange); isExchange && open.service == serviceKey {
						heads[open.record.leaseID] = open.record.head
					}
				}
			}
		})
	}
	return heads
}
