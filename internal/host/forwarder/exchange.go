package forwarder

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// upstream sends one request to an app, in the app's protocol, and reports the
// response to the exchange.
type upstream interface {
	sendHead(head *session.RequestHead)
	sendData(data []byte)
	sendEnd(trailers []byte)
	resumeResponse()
	// abort makes the app see a failure. No report to the exchange follows.
	abort()
}

type exchangeState uint8

const (
	stateAdmitting exchangeState = iota // no byte has been sent to an instance
	stateRelaying                       // upstream is set
	stateFinished                       // the lease is released
)

// exchange is one stream, from its ACQUIRE to the release of its lease.
type exchange struct {
	router   *routerSession
	stream   *session.ServerStream
	service  string
	lease    Lease
	endpoint *Endpoint
	upstream upstream
	early    *earlyRequest
	// postponed is set while the request waits in the backlog for its admission.
	postponed *Request
	// timer sends a deferred LEASED, and then enforces the deadline.
	timer     reactor.Timer
	leased    session.Leased
	startTime time.Duration
	deadline  time.Duration // counted from startTime; zero means none
	ticket    requestTicket // zero unless the request has an endpoint and no response head

	state            exchangeState
	headCount        uint8
	mayDeferLeased   bool
	isLeasedDeferred bool
}

// earlyRequest is what arrived before an instance was ready. Flow control bounds it.
type earlyRequest struct {
	head     session.RequestHead
	body     reactor.Buffer
	trailers []byte
	hasEnded bool
}

func (e *exchange) OnAcquire(acquire *session.Acquire) {
	// Loop.Now can precede the request by a whole iteration, which would shorten its deadline.
	e.startTime, e.mayDeferLeased = reactor.ReadClock(), acquire.MayDeferLeased
	e.service = acquire.Service
	request := Request{Acquire: *acquire, Owner: &e.router.owner}
	if e.router.backlog.canAdmitNow(e.service) {
		e.requestLease(request)
		return
	}
	if request.IsCounted, request.IsOverloaded = true, e.router.admitter.CountArrival(acquire); request.IsOverloaded {
		e.requestLease(request)
		return
	}
	e.postponed = new(request)
	e.router.backlog.pushExchange(e)
}

func (e *exchange) requestLease(request Request) {
	e.postponed = nil
	var decision Decision
	e.lease, decision = e.router.admitter.Acquire(request, e)
	e.applyDecision(&decision)
}

func (e *exchange) Deliver(decision Decision) {
	e.router.loop.Post(func() { e.applyDecision(&decision) })
}

func (e *exchange) applyDecision(decision *Decision) {
	switch {
	case e.state != stateAdmitting || e.endpoint != nil:
	case decision.Rejection.Code != failure.None:
		e.release(OutcomeRejected)
		e.stream.Reject(&decision.Rejection)
	case decision.Leased.Revision != 0:
		e.leased, e.deadline, e.isLeasedDeferred = decision.Leased, decision.Deadline, true
		e.leased.IsRestoring = decision.Endpoint == nil
		if e.leased.IsRestoring || !e.mayDeferLeased {
			e.sendDeferredLeased()
		}
		e.startTimer()
		if e.endpoint = decision.Endpoint; e.endpoint == nil {
			return
		}
		if e.ticket = e.endpoint.beginRequest(e.router.loop.Now()); e.early == nil {
			return
		}
		if e.router.backlog.canStartNow() {
			e.relayEarlyRequest()
		} else {
			e.router.backlog.pushExchange(e)
		}
	}
}

func (e *exchange) sendDeferredLeased() {
	if e.isLeasedDeferred {
		e.isLeasedDeferred = false
		e.stream.WriteLeased(&e.leased)
	}
}

func (e *exchange) getRemainingTime() time.Duration {
	if e.deadline == 0 {
		return time.Hour
	}
	return e.deadline - (e.router.loop.Now() - e.startTime)
}

func (e *exchange) startTimer() {
	delay := e.getRemainingTime()
	if e.isLeasedDeferred {
		delay = min(delay, session.MaxLeasedDelay)
	}
	e.router.loop.StartTimer(&e.timer, delay, e)
}

func (e *exchange) OnTimer() {
	if e.getRemainingTime() <= 0 {
		e.fail(OutcomeDeadlineExceeded, failure.DeadlineExceeded)
		return
	}
	e.sendDeferredLeased()
	e.startTimer()
}

// startRelay takes a connection only now that the head is here, so that a
// reused one cannot age while the head is on its way.
func (e *exchange) startRelay(head *session.RequestHead) {
	if e.endpoint.protocol == ProtocolH2C {
		e.upstream = newH2CRelay(e, e.endpoint)
	} else {
		connection, err := e.router.getPool(e.endpoint).takeConnection()
		if err != nil {
			e.rejectUnconnected(err)
			return
		}
		connection.begin(e)
		e.upstream = connection
	}
	e.state = stateRelaying
	e.upstream.sendHead(head)
}

func (e *exchange) relayEarlyRequest() {
	if e.startRelay(&e.early.head); e.state != stateRelaying {
		return
	}
	e.upstream.sendData(e.early.body.Bytes())
	if e.early.hasEnded {
		e.upstream.sendEnd(e.early.trailers)
	}
	e.early.body.Reset()
	e.early = nil
}

func (e *exchange) OnHead(head *session.RequestHead) {
	if e.endpoint != nil && e.router.backlog.canStartNow() {
		e.startRelay(head)
		return
	}
	e.early = &earlyRequest{head: *head}
	e.early.head.Text = bytes.Clone(head.Text)
	if e.endpoint != nil {
		e.router.backlog.pushExchange(e)
	}
}

func (e *exchange) OnData(data []byte) {
	if e.state == stateRelaying {
		e.upstream.sendData(data)
		return
	}
	e.early.body.Append(data)
}

func (e *exchange) OnEnd(trailers []byte) {
	if e.state == stateRelaying {
		e.upstream.sendEnd(trailers)
		return
	}
	e.early.trailers, e.early.hasEnded = bytes.Clone(trailers), true
}

func (e *exchange) OnWritable() { e.upstream.resumeResponse() }

func (e *exchange) OnReset(code failure.Code) {
	if code == failure.HostLost {
		e.release(OutcomeSessionLost)
	} else {
		e.release(OutcomeCanceled)
	}
}

// postToLoop runs task on the exchange's loop, unless the exchange has finished by then.
func (e *exchange) postToLoop(task func()) {
	e.router.loop.Post(func() {
		if e.state != stateFinished {
			task()
		}
	})
}

func (e *exchange) forwardHead(head *session.ResponseHead) error {
	// Heads are outside flow control, so their number must be bounded.
	const maxHeadCount = 16
	if e.headCount++; e.headCount > maxHeadCount {
		return fmt.Errorf("app sent more than %d response heads", maxHeadCount)
	}
	if !head.IsValid() {
		return fmt.Errorf("response head with status %d and %d bytes is out of range", head.Status, len(head.Text))
	}
	if e.leased.WakeDuration != 0 && e.headCount == 1 {
		if overlap := e.endpoint.EndOverlap(); overlap != 0 {
			e.leased.WakeDuration += overlap
			e.isLeasedDeferred = true // A repeated LEASED shares the write of the head.
		}
	}
	if !head.IsInterim() {
		e.markAnswered(true)
	}
	e.sendDeferredLeased()
	e.stream.WriteHead(head)
	return nil
}

func (e *exchange) markAnswered(hasResponse bool) {
	if e.ticket.queueNumber != 0 {
		e.endpoint.endRequest(e.ticket, e.router.loop.Now()-e.startTime-e.leased.WakeDuration, hasResponse)
		e.ticket = requestTicket{}
	}
}

// complete ends a whole response, after the upstream has closed or pooled its
// connection. The last body bytes must have been written in this same callback:
// they are then still in memory, so the release precedes them.
func (e *exchange) complete(trailers []byte) {
	e.upstream = nil
	e.release(OutcomeCompleted)
	e.stream.End(trailers)
}

// fail ends an exchange whose request may have reached the app.
func (e *exchange) fail(outcome Outcome, code failure.Code) {
	e.release(outcome)
	e.sendDeferredLeased()
	e.stream.Reset(code)
}

func (e *exchange) failInstance(cause error) {
	e.router.logger.Debug("instance failed a request", "instance", e.leased.Instance, "error", cause)
	e.fail(OutcomeInstanceFailed, failure.InstanceFailed)
}

// failConnection ends an exchange whose app connection broke after request bytes
// were written. An instance accepts connections before its restore completes,
// and if that fails, the app has read none of them.
func (e *exchange) failConnection(cause error) {
	instance := e.endpoint.instance
	go func() {
		select {
		case <-instance.Restored():
		case <-instance.Exited():
		}
		waitForCrashedInstance(instance)
		e.postToLoop(func() {
			if isSignaled(instance.Restored()) {
				e.failInstance(cause)
			} else {
				e.reject(OutcomeUnreachable, failure.RestoreFailed, session.RetryHere)
			}
		})
	}()
}

// rejectUnconnected ends an exchange that got no connection to its instance.
func (e *exchange) rejectUnconnected(cause error) {
	e.router.logger.Debug("cannot connect to instance", "instance", e.leased.Instance, "error", cause)
	for _, exhausted := range []error{driver.ErrNoCapacity, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOSPC, syscall.EADDRNOTAVAIL} {
		if errors.Is(cause, exhausted) {
			e.reject(OutcomeCanceled, failure.NoCapacity, session.RetryElsewhere)
			return
		}
	}
	e.reject(OutcomeUnreachable, failure.RestoreFailed, session.RetryHere)
}

// reject ends an exchange of which no byte can have reached the app.
func (e *exchange) reject(outcome Outcome, code failure.Code, retry session.Retry) {
	e.release(outcome)
	e.stream.Reject(&session.Rejection{Code: code, Retry: retry})
}

// shedLeased returns a leased request to the router, unless that may have dropped its copy of the body.
func (e *exchange) shedLeased() (isShed bool) {
	isComplete := e.early.hasEnded || e.early.head.Framing == session.BodyNone || e.early.head.Framing == session.BodyUpgrade
	if !isComplete || e.early.body.Len() > reactor.ReadSize {
		return false
	}
	e.release(OutcomeRejected)
	e.stream.Reject(&session.Rejection{Code: failure.NoCapacity, Retry: session.RetryLater, Holders: e.leased.Holders})
	return true
}

// release closes the app connection and then releases the lease, so that the
// app never has more open requests than there are leases.
func (e *exchange) release(outcome Outcome) {
	e.state = stateFinished
	e.markAnswered(false)
	e.router.loop.StopTimer(&e.timer)
	if e.upstream != nil {
		e.upstream.abort()
	}
	if e.early != nil {
		e.early.body.Reset()
	}
	if e.lease != nil {
		e.lease.Release(outcome)
	}
	e.upstream, e.early, e.lease = nil, nil, nil
	e.router.outcomeCounts[outcome].Add(1)
}
