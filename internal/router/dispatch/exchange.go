package dispatch

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/router/accesslog"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

// Client is the client protocol's side of an Exchange. Exactly one of
// OnResponseEnd, OnRefused and OnAborted is the last call, unless Cancel came
// first. Only Start, Resume and RejectBody invoke a callback before they return.
type Client interface {
	// OnPending reports that a host has taken the request, and has no instance for it yet. It may repeat.
	OnPending(wait HostWait)
	// OnLeased reports that the revision is chosen, for Pins.Add. It may repeat.
	OnLeased()
	// OnRerouted reports that the request needs a revision of service anew, because its domain has moved there,
	// or because missingRevision, unless zero, no longer exists. The exchange waits for Resume, which may precede the return.
	OnRerouted(service string, missingRevision naming.Revision)
	// OnWritable reports that WriteBody may be called again after it returned false.
	OnWritable()
	// OnResponseHead delivers each interim head, and then the final one with the
	// platform's fields. head is valid only during the call.
	OnResponseHead(head *session.ResponseHead)
	// OnResponseData must take all of data, and call Consume once it is sent.
	OnResponseData(data []byte)
	// OnEarlyResponseEnd reports a complete response while the exchange still takes
	// the request body. The OnResponseEnd that follows has no trailers.
	OnEarlyResponseEnd(trailers []byte)
	OnResponseEnd(trailers []byte)
	// OnRefused reports a failure before the final head.
	OnRefused(refusal *rewrite.Refusal)
	// OnAborted reports a failure after the final head. The client must see an error.
	OnAborted(cause *rewrite.Refusal)
}

// HostWait describes a request's wait on a host. The zero value means that no host has reported one.
type HostWait struct {
	Timeout  time.Duration // session.Leased.WaitTimeout
	IsQueued bool          // the service has a queue_timeout
}

// Request is what a client protocol knows when a request head has arrived.
type Request struct {
	Head  *http1.Request
	Peer  *rewrite.Peer
	Route routing.Route
	// Sessions belongs to the client connection.
	Sessions *ClientSessions
	Pinning
	// PinWaitDuration is how long the request has waited for another one's OnLeased.
	PinWaitDuration time.Duration
	// ReceiveWindow is how much of the body the client protocol buffers while WriteBody is paused.
	ReceiveWindow int64
}

// Pinning is what a client connection has decided for a request. Only the connection
// decides it, so that concurrent requests cannot choose different revisions.
type Pinning struct {
	// Revision is the result of Pins.Get.
	Revision naming.Revision
	// IsAwaited means that other requests wait for this one's OnLeased.
	IsAwaited bool
	// PinWait is what hosts have reported to the requests for which this one has waited.
	PinWait HostWait
	// Refusal, if set, is the answer: the request failed while it waited for a pin.
	Refusal failure.Code
}

// Exchange is one request and its response. A client protocol embeds it, and
// may reuse it after the last callback or Cancel.
//
// No replay: the request goes to another host only while mayBeDelivered is false,
// which means that each stream that has carried its bytes was rejected, or was held
// and never confirmed. Either guarantees that no byte reached an instance.
type Exchange struct {
	dispatcher *Dispatcher
	client     Client          // nil when the exchange is not active
	pending    *pendingRequest // nil after the final response head
	session    *hostSession
	stream     *session.ClientStream
	logEntry   *accesslog.Entry // nil without an access log

	id           session.RequestID
	service      string
	revision     naming.Revision // pinned, previewed or leased
	startTime    time.Duration
	sessionIndex int32
	response     responseRecord

	isPreview   bool
	isPooled    bool // the client is a pooling proxy
	isSent      bool
	shouldClose bool
	// hasNewRevision means that the last lease chose revision, instead of confirming it.
	hasNewRevision bool
}

// Begin copies the request head. The caller then passes any part of the body
// that it already has, and calls Start.
func (e *Exchange) Begin(dispatcher *Dispatcher, request Request, client Client) {
	*e = Exchange{
		dispatcher: dispatcher,
		client:     client,
		id:         newRequestID(),
		service:    request.Route.Service,
		startTime:  dispatcher.loop.Now() - request.PinWaitDuration,
		isPreview:  request.Route.Preview != 0,
		isPooled:   request.Peer.IsPooling,
	}
	e.pending = newPendingRequest(e, request)
	dispatcher.counters.openRequests++
	if dispatcher.config.AccessLog != nil {
		e.logEntry = accesslog.NewEntry(request.Head, request.Peer)
	}
}

// Start looks for a host.
func (e *Exchange) Start() {
	switch {
	case e.pending.refusalCode != failure.None:
		e.refuse(e.pending.refusalCode)
	case !e.dispatcher.config.Table.IsLoaded():
		e.refuse(failure.Unavailable)
	case e.service == "":
		e.refuse(failure.ServiceNotFound)
	case len(e.pending.request.head.Text) > session.MaxHeadSize:
		e.RejectBody(rewrite.NewInvalidRequest(http.StatusRequestHeaderFieldsTooLarge,
			fmt.Sprintf("the request head exceeds the maximum of %d bytes once the forwarding fields are added", session.MaxHeadSize)))
	case !e.pending.reserveBuffer():
		e.refuse(failure.QueueFull)
	default:
		e.dispatcher.scheduler.Submit(&e.pending.scheduled, e.service, e.pending, e.startTime)
	}
}

// Resume answers Client.OnRerouted.
func (e *Exchange) Resume(pinning Pinning) {
	if e.pending.applyPinning(pinning); pinning.Refusal != failure.None {
		e.refuse(pinning.Refusal)
	} else {
		e.pending.scheduled.Restart()
	}
}

// WriteBody takes all of data. If it returns false, the caller must stop reading
// from its client, after the input at hand (at most reactor.MaxInputSize bytes), until OnWritable.
func (e *Exchange) WriteBody(data []byte) (mayContinue bool) {
	e.dispatcher.counters.requestBytes += uint64(len(data))
	if e.logEntry != nil {
		e.logEntry.RequestBytes += int64(len(data))
	}
	if e.pending != nil {
		return e.pending.writeBody(data)
	}
	return e.stream.Write(data)
}

// EndBody completes a request that has a body, or half-closes an upgraded connection.
func (e *Exchange) EndBody(trailers []byte) {
	if e.pending != nil {
		e.pending.endBody(trailers)
	}
	if e.isSent {
		e.stream.End(trailers)
	}
}

// Consume reports that byteCount bytes of OnResponseData have left the process.
func (e *Exchange) Consume(byteCount int) {
	if e.stream != nil {
		e.stream.Consume(byteCount)
	}
}

// Cancel ends an active exchange without a callback, and releases its lease.
func (e *Exchange) Cancel() {
	if e.IsActive() {
		e.dispatcher.counters.canceledRequests++
		if !e.isAtInstance() {
			e.recordRefusal(0, requestlog.OutcomeClientClosed)
		}
		e.abandonStream()
		e.finishExchange(requestlog.OutcomeClientClosed)
	}
}

// RejectBody ends an active exchange whose request body is malformed, incomplete or stalled.
func (e *Exchange) RejectBody(refusal rewrite.Refusal) {
	e.dispatcher.counters.invalidRequests++
	e.abandonStream()
	if e.isSent {
		refusal.Delivery = failure.DeliveryUnknown
	}
	if e.pending == nil {
		e.finishExchange(refusal.Name).OnAborted(&refusal)
		return
	}
	e.sendRefusal(refusal)
}

// IsActive reports whether the exchange has begun and has not ended.
func (e *Exchange) IsActive() bool { return e.client != nil }

// GetID returns the request ID.
func (e *Exchange) GetID() *session.RequestID { return &e.id }

// ShouldClose reports that the client connection must close after this response,
// so that the client's next request reaches the current revision.
func (e *Exchange) ShouldClose() bool { return e.shouldClose }

// GetService returns the service key.
func (e *Exchange) GetService() string { return e.service }

// isPinned reports whether the client connection is pinned to e.revision.
func (e *Exchange) isPinned() bool { return e.revision != 0 && !e.isPreview && !e.isPooled }

// mayBeDelivered reports whether an instance may have received bytes of the request.
func (e *Exchange) mayBeDelivered() bool {
	return e.isSent && (e.pending == nil || !e.pending.scheduled.IsHeld())
}

func (e *Exchange) refuse(code failure.Code) {
	// A refusal does not say whether the revision is superseded. Closing keeps a
	// connection from staying pinned to a broken revision after a deploy fixes it.
	// The cap, the buffer and an overload apply to all revisions alike.
	if e.isPinned() && code != failure.ConcurrencyLimit && code != failure.QueueFull && code != failure.NoCapacity {
		e.shouldClose = true
	}
	refusal := rewrite.NewRefusal(code)
	if e.pending.failureCause != "" {
		refusal.Message += ": " + e.pending.failureCause
	}
	e.dispatcher.counters.recordFailure(code)
	e.sendRefusal(refusal)
}

// sendRefusal ends an exchange that has had no final response head.
func (e *Exchange) sendRefusal(refusal rewrite.Refusal) {
	refusal.AdaptToGRPC(e.pending.request.head.Text)
	e.recordStatus(refusal.Status)
	// A host records the reset that follows an invalid body.
	if refusal.Code != failure.ServiceNotFound && (refusal.Code != failure.None || !e.isAtInstance()) {
		e.recordRefusal(refusal.Status, refusal.Name)
	}
	e.finishExchange(refusal.Name).OnRefused(&refusal)
}

func (e *Exchange) recordStatus(status int) {
	e.dispatcher.counters.recordResponse(status)
	if e.logEntry != nil {
		e.logEntry.Status = status
	}
}

// finishExchange releases everything and returns the client, for the last callback.
func (e *Exchange) finishExchange(outcome string) Client {
	e.closeStream()
	e.endPendingRequest()
	e.dispatcher.counters.openRequests--
	if entry := e.logEntry; entry != nil {
		entry.RequestID, entry.Service, entry.Outcome = e.id, e.service, outcome
		entry.Duration = e.dispatcher.loop.Now() - e.startTime
		e.dispatcher.config.AccessLog.Record(entry)
	}
	client := e.client
	e.client, e.logEntry = nil, nil
	return client
}

// abandonStream resets a stream whose request may be running in an instance.
func (e *Exchange) abandonStream() {
	if open := e.session; e.mayBeDelivered() {
		e.closeStream()
		open.trackReset(e.service)
	}
}

// closeStream resets the stream, if there is one and it has not ended.
func (e *Exchange) closeStream() {
	if e.stream == nil {
		return
	}
	e.stream.Reset()
	e.stream = nil
	e.session.removeExchange(e)
}

func (e *Exchange) endPendingRequest() {
	if e.pending != nil {
		e.pending.recycle()
		e.pending = nil
	}
}

func newRequestID() (id session.RequestID) {
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	binary.LittleEndian.PutUint64(id[8:], rand.Uint64())
	return id
}
