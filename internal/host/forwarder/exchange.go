package forwarder

import (
	"bytes"
	"fmt"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// answerReportDelay lets most responses end first, which saves them a call to the Admitter.
const answerReportDelay = time.Millisecond

// maxInterimHeadBytes bounds the 1xx heads of one exchange, which are outside flow control. Later ones are dropped.
const maxInterimHeadBytes = 1 << 20

type exchangeState uint8

const (
	stateAdmitting exchangeState = iota // no byte has been sent to an instance
	stateWaiting                        // connection is set, and the request waits for the app to fork, or for a resend
	stateRelaying                       // connection is set
	stateFinished                       // the lease is released
)

// exchange is one stream, from its ACQUIRE to the release of its lease. It implements backlog.Request.
type exchange struct {
	router     *routerSession
	stream     *session.ServerStream
	service    string
	lease      Lease
	endpoint   *Endpoint
	connection *appConn
	// early holds the request until it is sent, and then is its copy for as long as it can be resent.
	early *earlyRequest
	resendState
	// crashWatch is set while an HTTP/1 response may be close-delimited.
	crashWatch driver.CrashWatch
	// upload is set if the response ended before the app had read the request.
	upload *answeredUpload
	// timer sends HOLD and a deferred LEASED, reports the answer, and enforces the deadline.
	timer     reactor.Timer
	leased    session.Leased
	startTime time.Duration
	deadline  time.Duration // counted from startTime; zero means none
	holdTime  time.Duration // set if the first decision has no instance
	charge    quotaCharge
	record    requestRecord

	clientConnectionID uint64
	requestBodyBytes   int64 // received from the router
	interimHeadBytes   int32

	state           exchangeState
	hasResponse     bool // the final head has been forwarded
	hasErrorStatus  bool
	hasRequestEnded bool
	hasCustomDomain bool
	// isProtocolOverridden means that the request does not use the protocol of the service.
	isProtocolOverridden bool
	mayDeferLeased       bool
	isLeasedDeferred     bool
	isAnswerUnreported   bool
	isHeld               bool // between HOLD and CONFIRM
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
	e.service, e.clientConnectionID = acquire.Service, acquire.ClientConnectionID
	e.hasCustomDomain = acquire.Domain != ""
	var decision Decision
	e.lease, decision = e.router.admitter.Acquire(Request{Acquire: *acquire, Owner: &e.router.owner}, e)
	e.record.leaseID, e.record.arrivalTime = decision.LeaseID, e.startTime-acquire.Age
	if decision.Endpoint == nil && decision.Rejection.Code == failure.None {
		e.holdTime = e.startTime + session.HoldAge - acquire.Age
		e.holdIfDue()
		e.startTimer()
	}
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
	case decision.Leased.IsQueued:
		e.stream.WriteLeased(&decision.Leased)
	case decision.Leased.Revision != 0:
		e.leased, e.deadline, e.isLeasedDeferred = decision.Leased, decision.Deadline, true
		e.endpoint = decision.Endpoint
		e.leased.IsRestoring = e.endpoint == nil || e.watchOverlappedRestore()
		if e.leased.IsRestoring || !e.mayDeferLeased || e.isHeld {
			e.sendDeferredLeased()
		}
		e.startTimer()
		if e.endpoint != nil {
			e.endpoint.requestCount.Add(1)
			e.startEarlyRequest()
		}
	}
}

func (e *exchange) canDeliver() bool { return e.endpoint != nil && !e.isHeld }

func (e *exchange) startEarlyRequest() {
	switch {
	case e.early == nil || !e.canDeliver() || e.state != stateAdmitting:
	case e.router.backlog.CanStartNow():
		e.Start()
	default:
		e.router.backlog.Push(e.service, e)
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
	delay := min(e.getRemainingTime(), socketSampleInterval)
	if e.isLeasedDeferred {
		delay = min(delay, session.MaxLeasedDelay)
	}
	if e.isAnswerUnreported {
		delay = min(delay, answerReportDelay)
	}
	if e.endpoint == nil && !e.isHeld {
		delay = min(delay, e.holdTime-e.router.loop.Now())
	}
	e.router.loop.StartTimer(&e.timer, delay, e)
}

func (e *exchange) OnTimer() {
	if e.getRemainingTime() <= 0 {
		e.fail(OutcomeDeadlineExceeded, failure.DeadlineExceeded, nil)
		return
	}
	e.sendDeferredLeased()
	if e.isAnswerUnreported {
		e.isAnswerUnreported = false
		e.lease.MarkAnswered()
	}
	e.holdIfDue()
	e.sampleSocketMemory()
	e.startTimer()
}

// startRelay takes a connection only now that the head is here, so that a
// reused one cannot age while the head is on its way.
func (e *exchange) startRelay(head *session.RequestHead) {
	if e.hasCustomDomain && e.lease.HasUnlistedDomain() { // The head can follow the lease by a whole pause of the router.
		e.reject(OutcomeCanceled, failure.Unavailable, session.RetryElsewhere)
		return
	}
	if e.endpoint.privatePath.MatchesRequest(head.Text) {
		e.answerNotFound()
		return
	}
	if !e.acquireQuota() {
		e.reject(OutcomeCanceled, failure.NoCapacity, session.RetryElsewhere)
		return
	}
	// Some clients offer TLS (RFC 2817) with ordinary requests. A server may ignore the offer, and h2cConn.sendHead drops its fields.
	if head.Framing == session.BodyUpgrade && e.endpoint.config.Protocol == ProtocolH2C && offersOnlyTLS(head) {
		head.Framing = session.BodyNone
	}
	// HTTP/2 has no Upgrade. Servers that offer WebSockets beside h2c accept HTTP/1.1 on the same port.
	e.isProtocolOverridden = head.Framing == session.BodyUpgrade && e.endpoint.config.Protocol == ProtocolH2C
	e.connectAndSend(head)
}

func (e *exchange) connectAndSend(head *session.RequestHead) {
	pool, protocol := e.router.getPool(e.endpoint), e.endpoint.config.Protocol
	if e.isProtocolOverridden {
		protocol = ProtocolHTTP1
	}
	var connection *appConn
	if !e.isProtocolOverridden && e.resendCount == 0 {
		connection = pool.takeConnection(e.clientConnectionID)
	}
	if connection == nil {
		var err error
		if connection, err = pool.dial(protocol); err != nil {
			e.rejectUnconnected(err)
			return
		}
	}
	e.connection = connection
	connection.upstream.beginExchange(e)
	if connection.isKept || e.endpoint.config.Protocol == ProtocolH2C || !e.endpoint.instance.ForksPerConnection() {
		e.sendRequest(head)
		return
	}
	// Until it has the request, the new worker cannot answer, crash and be reaped unobserved.
	e.state = stateWaiting
	e.holdHead(head)
	go func() {
		e.endpoint.instance.WaitForWorker(connection.localAddress)
		e.postToLoop(func() {
			if !connection.isClosed {
				e.sendRequest(&e.early.head)
			}
		})
	}()
}

// sendRequest sends head and whatever has arrived of the body.
func (e *exchange) sendRequest(head *session.RequestHead) {
	e.state = stateRelaying
	if e.resendCount == 0 {
		e.lease.MarkDelivered()
		e.recordDelivery()
	}
	if head.Framing != session.BodyNone || e.endpoint.config.Protocol == ProtocolH2C {
		e.connection.prepareForStreaming()
	}
	keepsCopy := e.mayNeedResend()
	if keepsCopy && e.copyRequest(head) {
		e.connection.handleFailure(errClosedByApp)
		return
	}
	target := e.connection.upstream
	if target.sendHead(head); e.early == nil {
		return
	}
	target.sendData(e.early.body.Bytes())
	if e.early.hasEnded {
		target.sendEnd(e.early.trailers)
	}
	if !keepsCopy {
		e.discardEarlyRequest()
	}
}

func (e *exchange) IsPending() bool { return e.state == stateAdmitting }

func (e *exchange) Start() { e.startRelay(&e.early.head) }

func (e *exchange) holdHead(head *session.RequestHead) {
	if e.early == nil {
		e.early = &earlyRequest{head: *head}
		e.early.head.Text = bytes.Clone(head.Text)
	}
}

func (e *exchange) OnHead(head *session.RequestHead) {
	e.record.head = requestlog.ParseHead(head.Text)
	e.hasRequestEnded = head.Framing == session.BodyNone || head.Framing == session.BodyUpgrade
	if e.canDeliver() && e.router.backlog.CanStartNow() {
		e.startRelay(head)
		return
	}
	e.holdHead(head)
	if e.canDeliver() {
		e.router.backlog.Push(e.service, e)
	}
}

func (e *exchange) OnData(data []byte) {
	e.requestBodyBytes += int64(len(data))
	if e.early != nil {
		e.early.body.Append(data)
	}
	if e.state == stateRelaying {
		e.connection.upstream.sendData(data)
		e.startReadPoll()
	}
}

func (e *exchange) OnEnd(trailers []byte) {
	e.hasRequestEnded = true
	if e.early != nil {
		e.early.trailers, e.early.hasEnded = bytes.Clone(trailers), true
	}
	if e.state == stateRelaying {
		e.connection.upstream.sendEnd(trailers)
	}
}

func (e *exchange) OnWritable() { e.connection.upstream.resumeResponse() }

func (e *exchange) OnReset(code failure.Code) {
	switch {
	case code == failure.HostLost:
		e.record.outcome = requestlog.OutcomeRouterLost
		e.release(OutcomeSessionLost)
	case e.upload != nil && e.hasRequestEnded:
		// The client has left after a complete exchange, and the app has yet to read the end of the request.
	default:
		e.record.outcome = requestlog.OutcomeClientClosed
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
	if !head.IsValid() {
		return fmt.Errorf("response head with status %d and %d bytes is out of range", head.Status, len(head.Text))
	}
	isFirstHead := e.interimHeadBytes == 0
	if head.IsInterim() {
		if e.interimHeadBytes >= maxInterimHeadBytes {
			return nil
		}
		e.interimHeadBytes += int32(len(head.Text))
	}
	e.completeLease()
	if e.leased.WakeDuration != 0 && isFirstHead {
		if overlap := e.endpoint.EndOverlap(); overlap != 0 {
			e.leased.WakeDuration += overlap
			e.isLeasedDeferred = true // A repeated LEASED shares the write of the head.
		}
	}
	if !head.IsInterim() {
		e.hasResponse, e.hasErrorStatus = true, head.Status >= http.StatusBadRequest
		e.endpoint.RecordStatus(head.Status)
		e.recordResponse(head.Status)
		e.isAnswerUnreported = true
		e.startTimer()
	}
	e.sendDeferredLeased()
	e.stream.WriteHead(head)
	return nil
}

func offersOnlyTLS(head *session.RequestHead) bool {
	var request http1.Request
	_, err := request.Parse(head.Text)
	return err == nil && request.HasOnlyUpgradeProtocol(http1.UpgradeTLS)
}
