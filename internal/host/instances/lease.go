package instances

import (
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func convertOutcome(outcome forwarder.Outcome, hasResponse bool) gate.Outcome {
	switch {
	case outcome == forwarder.OutcomeInstanceFailed && hasResponse:
		return gate.Truncated
	case hasResponse:
		return gate.Completed
	case outcome == forwarder.OutcomeInstanceFailed:
		return gate.Failed
	case outcome == forwarder.OutcomeUnreachable:
		return gate.Unreachable
	default:
		return gate.Aborted
	}
}

// lease implements forwarder.Lease.
type lease struct {
	shell *Shell
	id    gate.LeaseID
}

// Acquire implements forwarder.Admitter.
func (s *Shell) Acquire(request forwarder.Request, waiter forwarder.Waiter) (forwarder.Lease, forwarder.Decision) {
	now := s.lockCore()
	routerIndex, isKnown := s.routerIndexes[request.Owner.Router.Name]
	if !isKnown {
		routerIndex = uint64(len(s.routerIndexes))
		s.routerIndexes[request.Owner.Router.Name] = routerIndex
	}
	decision := s.core.Acquire(gate.Request{
		Service:       request.Service,
		Domain:        request.Domain,
		Revision:      request.Revision,
		Preview:       request.IsPreview,
		Session:       gate.SessionID(request.Owner.SessionID),
		Stream:        routerIndex,
		ArrivalCount:  request.ArrivalCount,
		QueuedTime:    request.QueuedTime,
		MayRejectFull: request.MayRejectFull,

		RejectsSuperseded: request.RejectsSuperseded,
	}, now)
	if decision.Status == gate.Pending {
		s.waiters[decision.Lease] = waiter
	}
	result := s.convertDecisionLocked(&decision)
	s.unlockCore(now)
	if decision.Status == gate.Rejected {
		return nil, result
	}
	return &lease{shell: s, id: decision.Lease}, result
}

func (l *lease) MarkAnswered() {
	now := l.shell.lockCore()
	l.shell.core.MarkAnswered(l.id, now)
	l.shell.unlockCore(now)
}

func (l *lease) Release(outcome forwarder.Outcome, hasResponse bool) {
	now := l.shell.lockCore()
	delete(l.shell.waiters, l.id)
	l.shell.core.Release(l.id, convertOutcome(outcome, hasResponse), now)
	l.shell.unlockCore(now)
}

func (s *Shell) deliverDecisionLocked(decision *gate.Decision) {
	if waiter := s.waiters[decision.Lease]; waiter != nil {
		delete(s.waiters, decision.Lease)
		result := s.convertDecisionLocked(decision)
		s.deferWakeUpLocked(func() { waiter.Deliver(result) })
	}
}

func (s *Shell) convertDecisionLocked(decision *gate.Decision) (result forwarder.Decision) {
	switch decision.Status {
	case gate.Pending:
		// With a revision, the router sends the request while the instance restores.
		result.Leased.Revision, result.Leased.IsQueued = decision.Revision, decision.IsQueued
	case gate.Leased:
		leased := s.instances[decision.Instance]
		leased.unmeteredRequestCount++
		result.Endpoint, result.Deadline = leased.endpoint, decision.Deadline
		result.Leased = session.Leased{
			Revision:     decision.Revision,
			Instance:     leased.name,
			IsSuperseded: decision.Superseded,
			Holders:      decision.Hosts,
		}
		if decision.Woke {
			result.Leased.WakeDuration = max(decision.Waited, 1)
		}
	case gate.Rejected:
		result.Rejection = session.Rejection{Code: decision.Code, Retry: selectRetry(decision), Holders: decision.Hosts}
		if !decision.Superseded {
			s.metrics.rejections.WithLabelValues(decision.Code.String()).Inc()
		}
	}
	flags := session.LoadFlags{IsOverloaded: decision.IsOverloaded, UsesReplicas: decision.UsesReplicas}
	result.Leased.LoadFlags, result.Rejection.LoadFlags = flags, flags
	return result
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
