package instances

import (
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/forwarder"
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
	decision := s.core.Acquire(gate.Request{Acquire: request.Acquire, Session: gate.SessionID(request.Owner.SessionID), Stream: routerIndex}, now)
	if decision.Status == gate.Pending {
		s.waiters[decision.Lease] = waiter
	}
	result := s.convertDecisionLocked(&decision)
	result.LeaseID = uint64(decision.Lease)
	s.unlockCore(now)
	if decision.Status == gate.Rejected {
		return nil, result
	}
	return &lease{shell: s, id: decision.Lease}, result
}

func (l *lease) HasUnlistedDomain() bool {
	now := l.shell.lockCore()
	defer l.shell.unlockCore(now)
	return l.shell.core.HasUnlistedDomain(l.id)
}

func (l *lease) MarkDelivered() {
	now := l.shell.lockCore()
	l.shell.core.MarkDelivered(l.id, now)
	l.shell.unlockCore(now)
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
		if decision.Status != gate.Pending {
			delete(s.waiters, decision.Lease)
		}
		result := s.convertDecisionLocked(decision)
		s.deferWakeUpLocked(func() { waiter.Deliver(result) })
	}
}

func (s *Shell) convertDecisionLocked(decision *gate.Decision) (result forwarder.Decision) {
	result.Leased, result.Rejection = core.ConvertDecision(decision)
	switch decision.Status {
	case gate.Leased:
		leased := s.instances[decision.Instance]
		leased.unmeteredRequestCount++
		if decision.Woke {
			leased.wake.recordLease(decision.Waited)
		}
		result.Endpoint, result.Deadline = leased.endpoint, decision.Deadline
		result.Leased.Instance = leased.name
	case gate.Rejected:
		if decision.Retry != session.RetryUnpinned {
			s.metrics.rejections.WithLabelValues(decision.Code.String()).Inc()
		}
	}
	return result
}
