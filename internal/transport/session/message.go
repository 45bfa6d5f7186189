// Package session multiplexes requests over one mTLS connection from a router
// (the Client) to a host (the Server). A session belongs to one reactor.Loop:
// every method is called, and every callback runs, on that loop. No method
// invokes a callback before it returns. A slice or pointer passed to a callback
// is valid only during the call, and a slice passed to a method is copied.
//
// One stream carries one request:
//
//	client: ACQUIRE  HEAD  DATA*  END
//	server: LEASED+  HEAD+  DATA*  END     or     LEASED*  REJECTED
//
// Either side may send RESET at any time. DATA holds body bytes without chunk
// framing, and after a 101 response the raw bytes of the upgraded connection.
// The client's END is a half-close. The server's END, REJECTED and RESET end
// the stream in both directions, and follow the release of its lease. If the
// response is complete before the request, EARLY_END precedes the server's END.
package session

import (
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

// Hello identifies a node.
type Hello struct {
	Name string
}

// RequestID is the binary form of the Cirrus-Request-Id header, which shows it in hexadecimal.
type RequestID [16]byte

// Acquire asks a host for a lease.
type Acquire struct {
	Service string // the service key
	// Domain is the custom domain that selected Service, or empty.
	Domain string
	// Revision is the revision that the client connection is pinned to, or zero.
	Revision naming.Revision
	// IsPreview means that the host name selected Revision, and no pin did.
	IsPreview bool
	// RejectsSuperseded asks for RetryUnpinned in place of a lease if Revision is superseded.
	RejectsSuperseded bool
	// MayDeferLeased lets the host hold back a Leased without IsRestoring until
	// the response head, for at most MaxLeasedDelay. That saves a write, a read
	// and a wake-up. Set it when nothing in the router waits for the Leased.
	MayDeferLeased bool
	// MayRejectFull asks for RetryFull in place of a wait for a slot. The router has another host to try.
	MayRejectFull bool
	// ArrivalCount is the number of requests for Service that have reached the router's event
	// loop since its previous Acquire for Service, to any host. It includes refused requests.
	ArrivalCount uint32
	// QueuedTime is the integral of the length of the router's queue over the same
	// period, plus the duration of the attempts that ended in RetryLater.
	QueuedTime time.Duration
	// Age is the time since the request reached the router. It counts against Leased.WaitTimeout.
	Age time.Duration
	// ClientConnectionID is a random value of the client's connection. Only requests with the same one
	// may use the same app connection. Zero, as for a proxy that pools many clients, allows no reuse.
	ClientConnectionID uint64
}

// MaxLeasedDelay bounds the delay that Acquire.MayDeferLeased allows.
const MaxLeasedDelay = 100 * time.Millisecond

// LoadFlags describe the service in every Leased and Rejection.
type LoadFlags struct {
	// IsOverloaded means that demand exceeds the service's hosts, and that no further host can help.
	IsOverloaded bool
	// UsesReplicas means that the service runs on replicas that the shard record does not list in its spread.
	UsesReplicas bool
}

// HoldAge is the time from a request's arrival at the router after which it needs the router's confirmation of its
// lease. That costs a round trip, and lets the router refuse the request at its deadline even if the host is silent.
const HoldAge = time.Second

// Leased reports that the stream holds a lease. One with IsPending is followed
// by another once the instance accepts the request, or by a Rejection.
type Leased struct {
	LoadFlags
	Revision     naming.Revision
	Instance     string
	IsSuperseded bool // the client connection must close after the response
	IsRestoring  bool // the request waits for a restore
	IsQueued     bool // the request waits for a slot, under the service's queue_timeout
	// WakeDuration is how long the request waited for a restore, or zero if it did not.
	WakeDuration time.Duration
	// WaitTimeout is the service's limit on the time from a request's arrival at the router to its lease.
	WaitTimeout time.Duration
}

// IsPending reports that the host has taken the request, and has no instance for it yet.
func (l *Leased) IsPending() bool { return l.IsRestoring || l.IsQueued }

// Retry tells a router what to do after a Rejection.
type Retry uint8

// The values of Retry. They travel in frames, so a change needs a new version.Protocol.
const (
	// RetryNever refuses the request with the Rejection's code.
	RetryNever Retry = iota
	// RetryElsewhere tries Holders and then the shard's other replicas.
	RetryElsewhere
	// RetryUnpinned means that the pinned revision no longer exists, or that
	// Acquire.RejectsSuperseded applies.
	RetryUnpinned
	// RetryHere tries the same host again, which has other instances or restores one.
	RetryHere
	// RetryLater means that the host has more of the service's requests than it
	// has CPU for. The router queues the request, and sends fewer at a time.
	RetryLater
	// RetryFull means that the host has no free slot. It answers only an Acquire with MayRejectFull.
	RetryFull
)

// Rejection guarantees that no byte of the request reached an instance.
type Rejection struct {
	LoadFlags
	Code    failure.Code // the refusal, should the router not retry
	Retry   Retry
	Holders []string // names of hosts to try, best first
	// HasQueueTimeoutExpired means that Code is failure.ConcurrencyLimit, and that younger requests may still wait for a slot.
	HasQueueTimeoutExpired bool
}

// BodyFraming says how the host frames a request's DATA for the app.
type BodyFraming uint8

// The values of BodyFraming. They travel in frames, so a change needs a new version.Protocol.
const (
	// BodyNone means that the head is the whole request: no DATA or END follows.
	BodyNone BodyFraming = iota
	// BodySized means that the head has a Content-Length above zero.
	BodySized
	// BodyChunked means that the head has "Transfer-Encoding: chunked".
	BodyChunked
	// BodyUpgrade means that the head has Connection and Upgrade fields and no
	// body. DATA and END may follow only after a 101 response.
	BodyUpgrade
)

// RequestHead is the head of a request. The host does not parse it for an HTTP/1.1 app.
type RequestHead struct {
	// Text is the HTTP/1.1 head exactly as the app receives it, with the framing
	// field and the final empty line.
	Text         []byte
	Framing      BodyFraming
	IsHeadMethod bool
}

// UnknownLength is the BodyLength of a chunked, close-delimited or upgraded response.
const UnknownLength = -1

// ResponseHead is the head of an informational or final response. The host has
// validated it, so a router need not parse it for an HTTP/1.1 client.
type ResponseHead struct {
	// Text is "HTTP/1.1 STATUS REASON\r\n" and the field lines, each ending in
	// CRLF, without the final empty line. It has no Transfer-Encoding, Cirrus-*
	// or hop-by-hop field, except Connection and Upgrade in a 101 response. It
	// has Content-Length if that delimits the body, or describes an omitted one.
	Text   []byte
	Status int
	// BodyLength is the number of DATA bytes that follow, or UnknownLength.
	BodyLength int64
}

// IsInterim reports a 1xx status other than 101: another head follows.
func (h *ResponseHead) IsInterim() bool {
	return h.Status < http.StatusOK && h.Status != http.StatusSwitchingProtocols
}

// ClientStreamHandler receives a stream's events in the router. Exactly one of
// OnRejected, OnEnd and OnReset is its last call, unless Reset came first.
type ClientStreamHandler interface {
	OnLeased(leased *Leased)
	// OnHold reports that the host delivers no byte of the request unless the stream is still open at its final OnLeased.
	OnHold()
	OnRejected(rejection *Rejection)
	OnHead(head *ResponseHead)
	// OnEarlyEnd reports a complete response while the app may still read the
	// request body. OnEnd follows, without trailers, when it no longer can.
	OnEarlyEnd(trailers []byte)
	// OnCause explains the OnReset that follows, in one line for the client.
	OnCause(cause string)
	BodyHandler
}

// ServerStreamHandler receives a stream's events in the host.
type ServerStreamHandler interface {
	OnAcquire(acquire *Acquire)
	// OnConfirm ends a ServerStream.Hold.
	OnConfirm()
	OnHead(head *RequestHead)
	BodyHandler
}

// BodyHandler receives the events that both ends of a stream have.
type BodyHandler interface {
	// OnData must take all of data. The peer stops sending until Consume
	// reports that the bytes have left this process.
	OnData(data []byte)
	// OnEnd reports a complete body. trailers holds zero or more field lines,
	// each ending in CRLF.
	OnEnd(trailers []byte)
	// OnWritable follows a Write that returned false, once writing may resume.
	OnWritable()
	// OnReset ends the stream. When the session dies, code is failure.HostLost.
	OnReset(code failure.Code)
}
