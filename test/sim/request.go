package sim

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/routing"
	frames "cirrus.example/cirrus/internal/transport/session"
)

// request is one client request, and models dispatch.Exchange. It implements policy.Handler.
type request struct {
	service *serviceHistory
	// The app computes for cpuTime, waits for duration, sends the response head, and ends the response after streamDuration.
	cpuTime, duration, streamDuration time.Duration
	pinnedRevision                    naming.Revision
	isPreview                         bool
	// isEager means that the bytes travel with the ACQUIRE, which rules out failover.
	isEager bool
	// hints model a stale spread: the first usable one gets the first attempt.
	hints []string
	// handleResult may be nil.
	handleResult func()

	id                int
	router            *router
	scheduled         policy.Request
	stream            *stream // the latest
	startedAt         time.Duration
	acknowledgedCount int // of the service at startedAt
	// peakDemand is the highest number of concurrent requests of the service since startedAt.
	peakDemand    int
	deliveryCount int

	isFinished bool
	// isAbandoned means that the client or its router went away, so there is no result.
	isAbandoned bool
	code        failure.Code
	// latency is the time to the lease. resultLatency is the time to the response head or the refusal, and zero before that.
	latency, resultLatency time.Duration
	revision               naming.Revision
	servingHost            string
}

// startRequest accepts a client's request. The router must be running.
func (r *router) startRequest(request *request) *request {
	c, service := r.cluster, request.service
	request.id, request.router, request.startedAt = len(c.requests), r, c.now
	request.acknowledgedCount, request.code = service.acknowledgedCount, failure.Unavailable
	c.requests, service.requests = append(c.requests, request), append(service.requests, request)
	for _, concurrent := range service.requests {
		concurrent.peakDemand = max(concurrent.peakDemand, len(service.requests))
	}
	r.schedule(0, request.submitToScheduler)
	return request
}

func (q *request) submitToScheduler() {
	if q.isFinished {
		return
	}
	r := q.router
	for _, name := range q.hints {
		if host := r.table.GetHost(name); host != nil && r.getSession(host) != nil {
			r.scheduler.SubmitToHost(&q.scheduled, q.service.key, q, host)
			return
		}
	}
	r.scheduler.Submit(&q.scheduled, q.service.key, q, r.Now())
}

func (q *request) OpenStream(host *routing.Host, acquire frames.Acquire) {
	session := q.router.getSession(host)
	if session == nil { // RetryHere, from a host that has since failed
		q.stream = &stream{request: q, session: q.stream.session, isEnded: true}
		q.router.schedule(0, func() { q.applyRejection(connectionFailure) })
		return
	}
	s := &stream{request: q, session: session, isSent: q.isEager, hasBytes: q.isEager}
	q.stream = s
	acquire.Revision, acquire.IsPreview = q.pinnedRevision, q.isPreview
	session.ends[routerEnd].streams = append(session.ends[routerEnd].streams, s)
	session.sendFrame(hostEnd, func() { session.host.acquireLease(s, &acquire) })
	session.watchSilence()
}

func (q *request) InspectStream() (isSent, isSilent bool) {
	return q.stream.isSent, q.stream.session.isSilent
}

func (q *request) ResetStream() {
	s := q.stream
	if s == nil || s.isEnded {
		return
	}
	s.isEnded = true
	s.session.sendFrame(hostEnd, func() {
		s.session.host.abortStream(s)
		s.session.sendFrame(routerEnd, func() { q.router.endStream(s) })
	})
}

func (q *request) Refuse(code failure.Code) { q.router.finishRequest(q, code) }

// endStream returns false if the request no longer depends on s.
func (r *router) endStream(s *stream) bool {
	removeElement(&s.session.ends[routerEnd].streams, s)
	wasOpen := !s.isEnded
	s.isEnded = true
	return wasOpen
}

func (r *router) abortRequest(request *request) {
	if !request.isFinished {
		request.ResetStream()
		request.isAbandoned = true
		r.finishRequest(request, failure.HostLost)
	}
}

func (r *router) handleLease(s *stream, leased frames.Leased) {
	if s.isEnded {
		return
	}
	request := s.request
	request.scheduled.HandleLease(&leased, request.isPreview)
	if !s.isSent && !leased.IsQueued {
		s.isSent = true
		s.session.sendFrame(hostEnd, func() { s.session.host.receiveBytes(s) })
	}
	if leased.IsPending() {
		return
	}
	s.isLeased = true
	request.revision, request.servingHost, request.latency = leased.Revision, s.session.host.name, r.cluster.now-request.startedAt
	if request.servingHost != r.view.findShard(request.service.key).Home && len(request.hints) == 0 {
		r.cluster.statistics[SpreadLeaseCount]++
	}
}

var connectionFailure = frames.Rejection{Code: failure.Unavailable, Retry: frames.RetryElsewhere}

func (r *router) handleRejection(s *stream, rejection frames.Rejection) {
	if r.endStream(s) {
		s.request.applyRejection(rejection)
	}
}

func (q *request) applyRejection(rejection frames.Rejection) {
	switch {
	case q.isFinished:
	case rejection.Retry == frames.RetryUnpinned && !q.isPreview:
		q.pinnedRevision = 0
		q.scheduled.Restart()
	default:
		q.scheduled.HandleRejection(&rejection)
	}
}

func (r *router) handleResponseHead(s *stream) {
	if !s.isEnded && s.request.resultLatency == 0 {
		s.request.resultLatency = r.cluster.now - s.request.startedAt
		s.request.scheduled.HandleResponse()
	}
}

func (r *router) handleEnd(s *stream, outcome gate.Outcome) {
	if outcome == gate.Completed {
		r.handleResponseHead(s)
	}
	switch {
	case !r.endStream(s):
	case outcome == gate.Completed:
		r.finishRequest(s.request, failure.None)
	case outcome == gate.Failed:
		r.finishRequest(s.request, failure.InstanceFailed)
	default:
		s.request.applyRejection(frames.Rejection{Code: failure.RestoreFailed, Retry: frames.RetryHere})
	}
}

func (r *router) handleLostStream(s *stream, isClosedByHost bool) {
	if s.isSent && !isClosedByHost {
		r.witness.RecordLostRequest(s.session.host.name, s.request.service.key, r.readTime())
	}
	switch {
	case !r.endStream(s):
	case s.isSent:
		r.finishRequest(s.request, failure.HostLost)
	default:
		s.request.applyRejection(connectionFailure)
	}
}

func (r *router) finishRequest(request *request, code failure.Code) {
	request.scheduled.Remove()
	r.cluster.checkResult(request, code)
	request.isFinished, request.code = true, code
	if request.resultLatency == 0 && !request.isAbandoned {
		request.resultLatency = max(1, r.cluster.now-request.startedAt)
	}
	removeElement(&request.service.requests, request)
	if request.handleResult != nil {
		request.handleResult()
	}
}
