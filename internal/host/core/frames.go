package core

import (
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// ConvertAcquire returns the gate's form of acquire, without Session and Stream.
func ConvertAcquire(acquire *session.Acquire) gate.Request {
	return gate.Request{
		Service:           acquire.Service,
		Domain:            acquire.Domain,
		Revision:          acquire.Revision,
		Preview:           acquire.IsPreview,
		RejectsSuperseded: acquire.RejectsSuperseded,
		Age:               acquire.Age,
		MayRejectFull:     acquire.MayRejectFull,
		ArrivalCount:      acquire.ArrivalCount,
		QueuedTime:        acquire.QueuedTime,
	}
}

// ConvertDecision returns the frame for decision, without Leased.Instance. The other result is zero.
// A Pending decision needs a frame only if leased.IsPending.
func ConvertDecision(decision *gate.Decision) (leased session.Leased, rejection session.Rejection) {
	flags := session.LoadFlags{IsOverloaded: decision.IsOverloaded, UsesReplicas: decision.UsesReplicas}
	if decision.Status == gate.Rejected {
		return leased, session.Rejection{LoadFlags: flags, Code: decision.Code, Retry: selectRetry(decision), Holders: decision.Hosts}
	}
	leased = session.Leased{
		LoadFlags:    flags,
		Revision:     decision.Revision,
		IsSuperseded: decision.Superseded,
		IsRestoring:  decision.Status == gate.Pending && decision.Revision != 0,
		IsQueued:     decision.IsQueued,
		WaitTimeout:  decision.WaitTimeout,
	}
	if decision.Woke {
		leased.WakeDuration = max(decision.Waited, 1)
	}
	return leased, rejection
}

func selectRetry(decision *gate.Decision) session.Retry {
	switch {
	case decision.IsShed:
		return session.RetryLater
	case decision.IsFull:
		return session.RetryFull
	case decision.IsFinal:
		return session.RetryNever
	case decision.Superseded:
		return session.RetryUnpinned
	case decision.Code == failure.Unavailable || decision.IsWakeRefused || len(decision.Hosts) > 0:
		return session.RetryElsewhere
	default:
		return session.RetryNever
	}
}
