package dispatch

import (
	"cmp"
	"container/list"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	// optimisticPeriod is how long after its last lease a host counts as alive,
	// so that request bytes accompany the ACQUIRE and save a round trip. Such a
	// request cannot fail over. See journal/041-admission-and-failover.md.
	optimisticPeriod = 50 * time.Millisecond
	// overdueDelay ends that period early when such a request has had no lease for this long.
	overdueDelay = 10 * time.Millisecond
	// probeTimeout is how long a request that has left one silent host stays on
	// another that answers no ping, if a third one does.
	probeTimeout = 100 * time.Millisecond

	// A round tries each usable host once. The delay between rounds doubles.
	minRoundDelay = 20 * time.Millisecond
	maxRoundDelay = 320 * time.Millisecond
	// silenceGracePeriod is how much longer a request stays on a silent session
	// when leaving at once has not helped. A slow host then gets time to answer.
	silenceGracePeriod = time.Second
	// slowHostGracePeriod replaces it, and the failover, if both hosts keep falling silent and
	// returning. They are then overloaded, and would only see requests that have already left.
	slowHostGracePeriod = 3 * time.Second
	// resetGracePeriod is how long a host that answers again gets to read the resets that it has missed.
	resetGracePeriod = 250 * time.Millisecond
	// maxSameHostRetries bounds the broken instances that one request tries.
	maxSameHostRetries = 3
	// maxHostsPerRound bounds a chain of hints.
	maxHostsPerRound = 16
	// maxUnthrottledRetries bounds the requests of one service that repeat rounds independently.
	// More would all reach the first host that answers again, and stall it.
	maxUnthrottledRetries = 32
)

var admissionPool = sync.Pool{New: func() any { return new(admission) }}

// admission is the part of an Exchange that is needed only until the final
// response head, so that an idle stream does not pay for it.
//
// Its wait is bounded by Config.FailoverTimeout while no host responds, and by
// the host's queue and wake timeouts while one does.
type admission struct {
	exchange *Exchange
	request  heldRequest
	lease    rewrite.Lease
	timer    reactor.Timer
	domain   string // routing.Route.Domain

	triedHosts      []*routing.Host // in this round
	hints           []string
	roundDelay      time.Duration // zero in the first round
	sameHostRetries int
	isRetrying      bool // counted in Dispatcher.retryingCounts
	// hasLeftSilentHost means that a host may still count an earlier ACQUIRE of
	// this request against the cap, so the next concurrency_limit is not final.
	hasLeftSilentHost bool
	// refusalCode is the answer if no other host takes the request.
	refusalCode failure.Code
	// failureCause is the host's explanation of the stream's reset.
	failureCause string

	// queue and queueElement are set while a throttle holds the request, and
	// window while a request that a throttle has sent is unanswered.
	queue        *list.List
	queueElement *list.Element
	window       *window
	wasThrottled bool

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
	d.loop.StopTimer(&a.timer)
	a.leaveQueue()
	a.endRetrying()
	a.releaseBuffer()
	a.request.reset()
	*a = admission{request: a.request, triedHosts: a.triedHosts[:0]}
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

// tryNextHost opens a stream to the next candidate, waits for the next round, or refuses.
func (a *admission) tryNextHost() {
	e := a.exchange
	if a.domain != "" && !a.refreshDomainRoute() {
		e.refuse(failure.ServiceNotFound)
		return
	}
	if !a.reserveBuffer() {
		e.refuse(failure.QueueFull)
		return
	}
	if active := e.dispatcher.throttles[e.service]; active != nil && !a.wasThrottled && len(a.triedHosts) == 0 {
		active.holdArrival(a)
		return
	}
	switch host := a.selectHost(); {
	case host != nil && !a.wasThrottled && len(a.triedHosts) == 0 && e.dispatcher.ensureSession(host).isLagging():
		e.dispatcher.ensureThrottle(e.service).holdArrival(a)
	case host != nil:
		a.acquire(host)
	case a.refusalCode != failure.None:
		e.refuse(a.refusalCode)
	case a.wasThrottled && e.dispatcher.loop.Now() < e.startTime+e.dispatcher.config.FailoverTimeout:
		e.dispatcher.ensureThrottle(e.service).holdRetry(a)
	default:
		a.scheduleRound(0)
	}
}

// selectHost returns the best usable host that this round has not tried, or nil.
func (a *admission) selectHost() *routing.Host {
	d, service := a.exchange.dispatcher, a.exchange.service
	if len(a.triedHosts) == 0 || a.hasLeftSilentHost && len(a.triedHosts) < maxHostsPerRound {
		if host := a.selectHolder(); host != nil {
			return host
		}
	}
	for _, name := range a.hints {
		if host := d.config.Table.GetHost(name); host != nil && len(a.triedHosts) < maxHostsPerRound && a.checkCandidate(host) {
			return host
		}
	}
	for _, host := range d.config.Table.ListReplicas(service) {
		if a.checkCandidate(host) {
			return host
		}
	}
	return nil
}

func (a *admission) checkCandidate(host *routing.Host) bool {
	return !slices.Contains(a.triedHosts, host) && a.exchange.dispatcher.checkUsable(host)
}

func (a *admission) acquire(host *routing.Host) {
	e, d := a.exchange, a.exchange.dispatcher
	d.loop.StopTimer(&a.timer)
	a.triedHosts = append(a.triedHosts, host)
	replicas := d.config.Table.ListReplicas(e.service)
	open := d.ensureSession(host)
	isOptimistic := d.loop.Now() < open.optimisticDeadline
	isComplete := a.request.isEnded || a.request.head.Framing == session.BodyNone || a.request.head.Framing == session.BodyUpgrade
	message := session.Acquire{
		Service:           e.service,
		Domain:            a.domain,
		Revision:          e.revision,
		IsPreview:         e.isPreview,
		RejectsSuperseded: a.isPinnedPageLoad,
		MayDeferLeased:    isOptimistic && isComplete && !a.isAwaited,
	}
	if a.window != nil {
		message.IsThrottled, message.HeldCount = true, a.window.throttle.takeUnreportedCount()
		message.ArrivalCount = message.HeldCount
	} else {
		message.ArrivalCount = 1
	}
	if len(replicas) > 0 && host != replicas[0] && !d.checkUsable(replicas[0]) {
		d.counters.failovers++
	}
	open.addExchange(e)
	e.stream = open.client.Open(&message, (*streamHandler)(e))
	if isOptimistic {
		open.optimisticDeadline = min(open.optimisticDeadline, d.loop.Now()+overdueDelay)
		a.sendRequest()
	} else if open.unconfirmedCount++; open.unconfirmedCount >= maxUnconfirmedCount {
		open.sendProbe()
	}
}

func (a *admission) sendRequest() {
	a.exchange.isSent = true
	a.isStreamBlocked = !a.request.writeTo(a.exchange.stream)
}

func (a *admission) handleLease(leased *session.Leased) {
	e, d := a.exchange, a.exchange.dispatcher
	d.loop.StopTimer(&a.timer)
	if !e.isSent {
		a.sendRequest()
	}
	if leased.IsPending() {
		return // the request travels during the restore, and stays in the buffer until it ends
	}
	if a.window != nil && !a.window.throttle.isOverloadReported {
		// Without an overload, the window must not limit an app that is merely slow.
		a.window.recordAnswer()
		a.releaseWindow()
	}
	e.session.unconfirmedCount = 0
	a.endRetrying()
	d.updateSpread(e.service, e.session.host, leased.Holders)
	e.session.optimisticDeadline = d.loop.Now() + optimisticPeriod
	e.revision, e.shouldClose = leased.Revision, leased.IsSuperseded && !e.isPreview
	a.lease = rewrite.Lease{Revision: leased.Revision, Instance: leased.Instance, WakeDuration: leased.WakeDuration}
	e.client.OnLeased()
	a.releaseBuffer()
	a.resumeBody()
}

func (a *admission) handleRejection(rejection *session.Rejection) {
	e := a.exchange
	host := e.session.host
	e.isSent = false
	e.closeStream()
	if rejection.Retry == session.RetryLater && !a.request.isDropped && a.reserveBuffer() {
		if len(rejection.Holders) > 0 { // They may be those of an old lease, so they end no spread.
			e.dispatcher.updateSpread(e.service, host, rejection.Holders)
		}
		e.dispatcher.ensureThrottle(e.service).holdRejected(a, host)
		return
	}
	if rejection.Code != failure.Unavailable { // which is retried in further rounds
		a.refusalCode = rejection.Code
	}
	if len(rejection.Holders) > 0 {
		a.hints = rejection.Holders
	}
	switch retry := rejection.Retry; {
	case a.request.isDropped:
	case retry == session.RetryUnpinned && a.isPinnedPageLoad:
		e.shouldClose = true
		e.sendRefusal(rewrite.NewSelfRedirect(a.request.head.Text))
		return
	case retry == session.RetryUnpinned && e.revision != 0 && !e.isPreview:
		e.revision, a.refusalCode, a.triedHosts = 0, failure.None, a.triedHosts[:0]
		a.tryNextHost()
		return
	case rejection.Code == failure.ConcurrencyLimit && a.hasLeftSilentHost:
		a.hasLeftSilentHost = false
		a.scheduleRound(resetGracePeriod)
		return
	case retry == session.RetryHere && a.sameHostRetries < maxSameHostRetries:
		a.sameHostRetries++
		a.triedHosts = a.triedHosts[:len(a.triedHosts)-1]
		fallthrough
	case retry == session.RetryElsewhere:
		a.tryNextHost()
		return
	}
	e.refuse(rejection.Code)
}

// handleSilence fails over if the request has not been sent.
func (e *Exchange) handleSilence() {
	if e.isSent {
		return
	}
	a := e.admission
	a.hasLeftSilentHost = true
	switch host := a.selectHost(); {
	case e.session.isSlow() && (host == nil || e.dispatcher.ensureSession(host).isSlow()):
		a.scheduleRound(slowHostGracePeriod)
	case host != nil && a.roundDelay == 0:
		a.failOver(host)
	default:
		a.scheduleRound(silenceGracePeriod)
	}
}

// failOver also pings the replicas, so that a second silent host costs
// probeTimeout and not a second silence timeout.
func (a *admission) failOver(host *routing.Host) {
	e, d := a.exchange, a.exchange.dispatcher
	e.closeStream()
	a.acquire(host)
	e.session.sendProbe()
	for _, replica := range d.config.Table.ListReplicas(e.service) {
		if a.checkCandidate(replica) {
			d.ensureSession(replica).sendProbe()
		}
	}
	d.loop.StartTimer(&a.timer, probeTimeout, reactor.TimerFunc(a.handleProbeTimeout))
}

func (a *admission) handleProbeTimeout() {
	e := a.exchange
	if e.isSent || !e.session.isProbed {
		return
	}
	if host := a.selectHost(); host != nil && !e.dispatcher.ensureSession(host).isProbed {
		a.failOver(host)
		return
	}
	e.dispatcher.loop.StartTimer(&a.timer, probeTimeout, reactor.TimerFunc(a.handleProbeTimeout))
}

func (a *admission) endRetrying() {
	if !a.isRetrying {
		return
	}
	a.isRetrying = false
	counts, service := a.exchange.dispatcher.retryingCounts, a.exchange.service
	if counts[service]--; counts[service] == 0 {
		delete(counts, service)
	}
}

func (a *admission) scheduleRound(minDelay time.Duration) {
	if !a.isRetrying {
		a.isRetrying = true
		a.exchange.dispatcher.retryingCounts[a.exchange.service]++
	}
	a.roundDelay = min(max(2*a.roundDelay, minRoundDelay), maxRoundDelay)
	a.exchange.dispatcher.loop.StartTimer(&a.timer, max(a.roundDelay, minDelay), a)
}

// OnTimer starts the next round, which sees the current shard map.
func (a *admission) OnTimer() {
	e, d := a.exchange, a.exchange.dispatcher
	if e.stream != nil && !e.session.client.IsSilent() {
		return
	}
	a.hasLeftSilentHost = a.hasLeftSilentHost || e.stream != nil
	e.closeStream()
	if d.loop.Now()+a.roundDelay > e.startTime+d.config.FailoverTimeout {
		e.refuse(cmp.Or(a.refusalCode, failure.Unavailable))
		return
	}
	if (d.throttles[e.service] != nil || d.retryingCounts[e.service] > maxUnthrottledRetries) && a.reserveBuffer() {
		d.ensureThrottle(e.service).holdRetry(a)
		return
	}
	a.triedHosts = a.triedHosts[:0]
	a.tryNextHost()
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
