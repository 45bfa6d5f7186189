package dispatch

import (
	"sync"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	// optimisticPeriod is how long after its last lease a host counts as alive,
	// so that request bytes accompany the ACQUIRE and save a round trip. Such a
	// request cannot fail over.
	optimisticPeriod = 50 * time.Millisecond
	// overdueDelay ends that period early when such a request has had no lease for this long.
	overdueDelay = 10 * time.Millisecond
)

var admissionPool = sync.Pool{New: func() any { return new(admission) }}

// admission is the part of an Exchange that is needed only until the final
// response head, so that an idle stream does not pay for it.
// It implements policy.Handler.
type admission struct {
	exchange  *Exchange
	scheduled policy.Request
	request   heldRequest
	lease     rewrite.Lease
	domain    string // routing.Route.Domain

	refusalCode failure.Code // Request.Refusal
	// failureCause is the host's explanation of the stream's reset.
	failureCause string

	reservedSize     int64 // in the activator buffer; zero while the request has a lease
	isAwaited        bool
	isPinnedPageLoad bool // rewrite.IsPageLoad, on a pinned connection
	isClientPaused   bool // WriteBody returned false
	isStreamBlocked  bool // the stream's Write returned false
}

func newAdmission(exchange *Exchange, request Request) *admission {
	a := admissionPool.Get().(*admission)
	a.exchange, a.refusalCode, a.isAwaited = exchange, request.Refusal, request.IsAwaited
	a.domain = request.Route.Domain
	a.isPinnedPageLoad = exchange.isPinned() && rewrite.IsPageLoad(request.Head, request.Peer)
	a.request.initialize(request, &exchange.id)
	exchange.dispatcher.load.unansweredRequests.Add(1)
	return a
}

func (a *admission) recycle() {
	d := a.exchange.dispatcher
	d.load.unansweredRequests.Add(-1)
	a.scheduled.Remove()
	a.releaseBuffer()
	a.request.reset()
	*a = admission{request: a.request, scheduled: a.scheduled}
	admissionPool.Put(a)
}

func (a *admission) reserveBuffer() bool {
	if size := a.request.computeMaxSize(); a.reservedSize == 0 && a.exchange.dispatcher.config.Buffer.Reserve(a.exchange.service, size) {
		a.reservedSize = size
	}
	return a.reservedSize > 0
}

func (a *admission) releaseBuffer() {
	if a.reservedSize > 0 {
		a.exchange.dispatcher.config.Buffer.Release(a.exchange.service, a.reservedSize)
		a.reservedSize = 0
	}
}

func (a *admission) OpenStream(host *routing.Host, acquire session.Acquire) {
	e, d := a.exchange, a.exchange.dispatcher
	open := d.ensureSession(host)
	isOptimistic := d.loop.Now() < open.optimisticDeadline
	isComplete := a.request.isEnded || a.request.head.Framing == session.BodyNone || a.request.head.Framing == session.BodyUpgrade
	acquire.Domain, acquire.Revision, acquire.IsPreview, acquire.RejectsSuperseded = a.domain, e.revision, e.isPreview, a.isPinnedPageLoad
	acquire.MayDeferLeased = acquire.MayDeferLeased && isOptimistic && isComplete && !a.isAwaited
	open.addExchange(e)
	e.stream = open.client.Open(&acquire, (*streamHandler)(e))
	if isOptimistic {
		open.optimisticDeadline = min(open.optimisticDeadline, d.loop.Now()+overdueDelay)
		a.sendRequest()
	}
}

func (a *admission) InspectStream() (isSent, isSilent bool) {
	return a.exchange.isSent, a.exchange.session.client.IsSilent()
}

func (a *admission) ResetStream() {
	a.exchange.abandonStream()
	a.exchange.closeStream()
}

func (a *admission) Refuse(code failure.Code) { a.exchange.refuse(code) }

func (a *admission) sendRequest() {
	a.exchange.isSent = true
	a.isStreamBlocked = !a.request.writeTo(a.exchange.stream)
}

func (a *admission) handleLease(leased *session.Leased) {
	e, d := a.exchange, a.exchange.dispatcher
	a.scheduled.HandleLease(leased, e.isPreview)
	if !e.isSent && !leased.IsQueued { // A queued request may wait for long, so it stays able to fail over.
		a.sendRequest()
	}
	if leased.IsPending() {
		return // the request travels during the restore, and stays in the buffer until it ends
	}
	e.session.optimisticDeadline = d.loop.Now() + optimisticPeriod
	e.revision, e.shouldClose = leased.Revision, leased.IsSuperseded && !e.isPreview
	a.lease = rewrite.Lease{Revision: leased.Revision, Instance: leased.Instance, WakeDuration: leased.WakeDuration}
	e.client.OnLeased()
	a.releaseBuffer()
	a.resumeBody()
}

func (a *admission) handleRejection(rejection *session.Rejection) {
	e := a.exchange
	e.isSent = false
	e.closeStream()
	service := e.service
	if a.domain != "" { // The gate also rejects a custom domain that has moved to another service.
		service = e.dispatcher.Resolve(a.domain).Service
	}
	isUnpinned := rejection.Retry == session.RetryUnpinned
	switch {
	case a.request.isDropped:
		e.refuse(rejection.Code)
	case isUnpinned && a.isPinnedPageLoad:
		e.shouldClose = true
		e.sendRefusal(rewrite.NewSelfRedirect(a.request.head.Text))
	case service == "":
		e.refuse(failure.ServiceNotFound)
	case !a.reserveBuffer():
		e.refuse(failure.QueueFull)
	case service != e.service:
		a.moveToService(service)
	case isUnpinned && !e.isPreview:
		e.revision = 0
		a.scheduled.Restart(service)
	default:
		a.scheduled.HandleRejection(rejection)
	}
}

func (a *admission) moveToService(service string) {
	a.releaseBuffer()
	a.exchange.service, a.exchange.revision = service, 0
	if a.reserveBuffer() {
		a.scheduled.Restart(service)
	} else {
		a.exchange.refuse(failure.QueueFull)
	}
}

func (a *admission) writeBody(data []byte) (mayContinue bool) {
	e := a.exchange
	if e.isSent && a.request.body.Len()+len(data) > maxHeldBodySize {
		a.request.drop()
	} else if !a.request.isDropped {
		a.request.body.Append(data)
	}
	if e.isSent {
		a.isStreamBlocked = !e.stream.Write(data)
	}
	a.isClientPaused = !a.acceptsBody()
	return !a.isClientPaused
}

func (a *admission) acceptsBody() bool {
	if hasLease := a.exchange.isSent && a.reservedSize == 0; hasLease {
		return !a.isStreamBlocked
	}
	return a.request.body.Len() < pauseThreshold
}

func (a *admission) resumeBody() {
	if a.isClientPaused && a.acceptsBody() {
		a.isClientPaused = false
		a.exchange.client.OnWritable()
	}
}
