// Package forwarder is the host's end of the request path. It accepts sessions
// from routers, obtains a lease for each stream from an Admitter, and relays
// the stream to the leased instance. It never sends a request again
// once a process of the app may have read a byte of it.
package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/transport/session"
)

// Admitter owns the leases. Its methods, and Lease.Release, run concurrently on
// the event loops: they may take a briefly held mutex, but never wait for I/O.
type Admitter interface {
	// Acquire starts admission. The returned Decision is the first one, and the
	// zero Decision means "queued". Later ones go to waiter. The forwarder calls
	// Release exactly once on a non-nil Lease, whatever ends the stream:
	// completion, a rejection, a client abort while queued or session death.
	Acquire(request Request, waiter Waiter) (Lease, Decision)
}

// Request is an ACQUIRE frame and its origin.
type Request struct {
	session.Acquire
	Owner *Owner
}

// Owner is the session that carries a lease's bytes. It is immutable.
type Owner struct {
	SessionID uint64 // unique in this process, from 1
	Router    session.Hello
	certified pki.Peer
}

// Waiter receives the decisions that follow Admitter.Acquire.
type Waiter interface {
	// Deliver may be called from any goroutine and under any lock: it only
	// enqueues. Decisions apply in call order, and are ignored after Release.
	Deliver(decision Decision)
}

// Decision is one step of admission. It sets either Rejection, or Leased and
// Deadline, with or without Endpoint.
type Decision struct {
	// Rejection ends the stream if its Code is not failure.None. It is ignored
	// after a Decision with an Endpoint.
	Rejection session.Rejection
	// Leased counts if it has a Revision or IsQueued. The forwarder sets IsRestoring.
	Leased session.Leased
	// Endpoint is nil while the instance restores. A later Decision then repeats
	// Leased and Deadline with the Endpoint, or rejects.
	Endpoint *Endpoint
	// Deadline is the longest life of the stream, counted from Acquire. The
	// forwarder enforces it; the queue and wake timeouts are the Admitter's.
	Deadline time.Duration
	// LeaseID, in the first Decision, is the key of the request in Server.ListHeads.
	LeaseID uint64
}

// Lease is a granted lease, or a position in the queue for one.
type Lease interface {
	// HasUnlistedDomain reports whether the service has lost the custom domain of the request.
	HasUnlistedDomain() bool
	// MarkDelivered reports that the instance is sent the request.
	MarkDelivered()
	// MarkAnswered reports a final response head, unless Release follows it within answerReportDelay.
	MarkAnswered()
	// Release must free the slot before it returns, because the last response
	// byte is forwarded next. The app connection is closed, or idle after a
	// complete exchange. hasResponse means that the app sent a final response head.
	Release(outcome Outcome, hasResponse bool)
}

// Outcome says why a lease ended.
type Outcome uint8

// The outcomes.
const (
	// OutcomeCompleted means that the app sent a complete response.
	OutcomeCompleted Outcome = iota
	// OutcomeRejected follows a Decision with a Rejection.
	OutcomeRejected
	// OutcomeCanceled means that the router reset the stream, or that the request
	// went unsent through no fault of the instance.
	OutcomeCanceled
	// OutcomeSessionLost means that the owning session ended.
	OutcomeSessionLost
	// OutcomeDeadlineExceeded means that Decision.Deadline passed.
	OutcomeDeadlineExceeded
	// OutcomeInstanceFailed means that the app broke the connection or the
	// protocol. One such failure does not imply that the instance is broken.
	OutcomeInstanceFailed
	// OutcomeUnreachable means that the instance refused the connection, had
	// exited or failed to restore. The Admitter must give it no further lease.
	// The router is told session.RetryHere.
	OutcomeUnreachable
	// OutcomeCount is the number of outcomes.
	OutcomeCount
)

var outcomeNames = [OutcomeCount]string{
	"completed", "rejected", "canceled", "session_lost", "deadline_exceeded", "instance_failed", "unreachable",
}

// String returns the outcome's metric label.
func (o Outcome) String() string { return outcomeNames[o] }
