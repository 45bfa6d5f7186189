package dispatch

import (
	"cmp"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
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

var pendingRequestPool = sync.Pool{New: func() any { return new(pendingRequest) }}

// pendingRequest is the part of an Exchange that is needed only until the final
// response head, so that an idle stream does not pay for it.
// It implements policy.Handler.
type pendingRequest struct {
	exchange  *Exchange
	scheduled policy.Request
	request   heldRequest
	lease     rewrite.Lease
	domain    string // routing.Route.Domain

	clientConnectionID uint64 // session.Acquire.ClientConnectionID
	clientSessions     *ClientSessions

	refusalCode failure.Code // Request.Refusal
	// failureCause is the host's explanation of the stream's reset.
	failureCause string
	// chosenRevision is that of the last Leased that had one, even if the request then waited or was rejected.
	chosenRevision  naming.Revision
	isWaitingOnHost bool // the stream's last Leased was pending
	waits           waitClock

	reservedSize     int64 // in the activator buffer; zero while the request has a lease
	isAwaited        bool
	isPageLoad       bool // rewrite.IsPageLoad; evaluated only if the request is pinned, or may follow its domain to a pin
	isPinnedPageLoad bool
	isClientPaused   bool // WriteBody returned false, and OnWritable is due
	isStreamBlocked  bool // the stream's Write returned false
}

func newPendingRequest(exchange *Exchange, request Request) *pendingRequest {
	p := pendingRequestPool.Get().(*pendingRequest)
	p.exchange, p.clientSessions = exchange, request.Sessions
	p.domain, p.clientConnectionID = request.Route.Domain, request.Peer.GetConnectionID()
	p.isPageLoad = (request.Revision != 0 || p.domain != "") && rewrite.IsPageLoad(request.Head, request.Peer)
	p.applyPinning(request.Pinning)
	p.request.initialize(request, &exchange.id)
	exchange.dispatcher.load.unansweredRequests.Add(1)
	return p
}

func (p *pendingRequest) applyPinning(pinning Pinning) {
	p.exchange.revision, p.refusalCode, p.isAwaited = pinning.Revision, pinning.Refusal, pinning.IsAwaited
	p.isPinnedPageLoad = p.isPageLoad && p.exchange.isPinned()
	p.scheduled.InheritWaitTimeout(pinning.PinWait.Timeout)
}

func (p *pendingRequest) recycle() {
	d := p.exchange.dispatcher
	d.load.unansweredRequests.Add(-1)
	p.scheduled.Remove()
	p.releaseBuffer()
	p.request.reset()
	*p = pendingRequest{request: p.request, scheduled: p.scheduled}
	pendingRequestPool.Put(p)
}

func (p *pendingRequest) reserveBuffer() bool {
	if size := p.request.computeMaxSize(); p.reservedSize == 0 && p.exchange.dispatcher.config.Buffer.Reserve(p.exchange.service, size) {
		p.reservedSize = size
	}
	return p.reservedSize > 0
}

func (p *pendingRequest) releaseBuffer() {
	if p.reservedSize > 0 {
		p.exchange.dispatcher.config.Buffer.Release(p.exchange.service, p.reservedSize)
		p.reservedSize = 0
	}
}

func (p *pendingRequest) OpenStream(host *routing.Host, acquire session.Acquire) {
	e, d := p.exchange, p.exchange.dispatcher
	open := d.ensureSession(host)
	isOptimistic := d.loop.Now() < open.optimisticDeadline && acquire.Age < session.HoldAge
	isComplete := p.request.isEnded || p.request.head.Framing == session.BodyNone || p.request.head.Framing == session.BodyUpgrade
	acquire.Domain, acquire.Revision, acquire.IsPreview, acquire.RejectsSuperseded = p.domain, e.revision, e.isPreview, p.isPinnedPageLoad
	acquire.MayDeferLeased = acquire.MayDeferLeased && isOptimistic && isComplete && !p.isAwaited
	acquire.ClientConnectionID = p.clientSessions.add(open.client, p.clientConnectionID)
	open.addExchange(e)
	p.waits.endTime = d.loop.Now() // A deferred LEASED comes later than the lease.
	e.stream = open.client.Open(&acquire, (*streamHandler)(e))
	if isOptimistic {
		open.optimisticDeadline = min(open.optimisticDeadline, d.loop.Now()+overdueDelay)
		p.sendRequest()
	}
}

func (p *pendingRequest) InspectStream() (isSent, isSilent bool) {
	return p.exchange.isSent, p.exchange.session.client.IsSilent()
}

func (p *pendingRequest) ResetStream() {
	p.waits.setWaking(false, p.exchange.dispatcher.loop.Now())
	p.exchange.abandonStream()
	p.exchange.closeStream()
	p.exchange.isSent = p.exchange.mayBeDelivered()
}

func (p *pendingRequest) Refuse(code failure.Code) { p.exchange.refuse(code) }

func (p *pendingRequest) sendRequest() {
	p.exchange.isSent = true
	p.isStreamBlocked = !p.request.writeTo(p.exchange.stream)
}

func (p *pendingRequest) handleLease(leased *session.Leased) {
	e, d := p.exchange, p.exchange.dispatcher
	p.scheduled.HandleLease(leased, e.isPreview)
	if p.waits.setWaking(leased.IsRestoring, d.loop.Now()); p.isWaitingOnHost {
		p.waits.endTime = d.loop.Now()
	}
	p.chosenRevision, p.isWaitingOnHost = cmp.Or(leased.Revision, p.chosenRevision), leased.IsPending()
	if !e.isSent && !leased.IsQueued { // A queued request may wait for long, so it stays able to fail over.
		p.sendRequest()
	}
	if leased.IsPending() {
		e.client.OnPending(HostWait{Timeout: leased.WaitTimeout, IsQueued: leased.IsQueued})
		return // the request travels during the restore, and stays in the buffer until it ends
	}
	e.session.optimisticDeadline = d.loop.Now() + optimisticPeriod
	e.hasNewRevision = e.revision != leased.Revision
	e.revision, e.shouldClose = leased.Revision, leased.IsSuperseded && !e.isPreview
	p.lease = rewrite.Lease{Revision: leased.Revision, Instance: leased.Instance, WakeDuration: leased.WakeDuration}
	e.client.OnLeased()
	p.releaseBuffer()
	p.resumeBody()
}

func (p *pendingRequest) handleRejection(rejection *session.Rejection) {
	e := p.exchange
	e.isSent, p.isWaitingOnHost = false, false
	p.waits.setWaking(false, e.dispatcher.loop.Now())
	e.closeStream()
	service := e.service
	if p.domain != "" { // The gate also rejects a custom domain that has moved to another service.
		service = e.dispatcher.Resolve(p.domain).Service
	}
	isUnpinned := rejection.Retry == session.RetryUnpinned
	switch {
	case p.request.isDropped:
		e.refuse(rejection.Code)
	case isUnpinned && p.isPinnedPageLoad:
		e.shouldClose = true
		e.sendRefusal(rewrite.NewSelfRedirect(p.request.head.Text))
	case service == "":
		e.refuse(failure.ServiceNotFound)
	case !p.reserveBuffer():
		e.refuse(failure.QueueFull)
	case service != e.service:
		p.moveToService(service)
	case isUnpinned && !e.isPreview:
		p.scheduled.Pause()
		e.client.OnRerouted(service, e.revision)
	default:
		p.scheduled.HandleRejection(rejection)
	}
}

func (p *pendingRequest) moveToService(service string) {
	p.releaseBuffer()
	p.exchange.service, p.exchange.revision, p.chosenRevision = service, 0, 0
	if p.reserveBuffer() {
		// The wait timeout starts again: the previous service's queue_timeout may have allowed a longer wait than service does.
		d := p.exchange.dispatcher
		p.scheduled.Remove()
		d.scheduler.Add(&p.scheduled, service, p, d.loop.Now())
		p.exchange.client.OnRerouted(service, 0)
	} else {
		p.exchange.refuse(failure.QueueFull)
	}
}

func (p *pendingRequest) writeBody(data []byte) (mayContinue bool) {
	e := p.exchange
	if p.hasLease() && p.request.body.Len()+len(data) > maxHeldBodySize {
		p.request.drop()
	} else if !p.request.isDropped {
		p.request.body.Append(data)
	}
	if e.isSent {
		p.isStreamBlocked = !e.stream.Write(data)
	}
	p.isClientPaused = p.isClientPaused || !p.acceptsBody()
	return !p.isClientPaused
}

func (p *pendingRequest) endBody(trailers []byte) {
	p.request.end(trailers)
	p.reservedSize = p.exchange.dispatcher.config.Buffer.Shrink(p.exchange.service, p.reservedSize, p.request.computeMaxSize())
}

func (p *pendingRequest) hasLease() bool { return p.exchange.isSent && p.reservedSize == 0 }

func (p *pendingRequest) acceptsBody() bool {
	if p.hasLease() {
		return !p.isStreamBlocked
	}
	return p.request.body.Len() < pauseThreshold
}

func (p *pendingRequest) resumeBody() {
	if p.isClientPaused && p.acceptsBody() {
		p.isClientPaused = false
		p.exchange.client.OnWritable()
	}
}
