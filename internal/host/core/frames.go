package core

import (
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/transport/session"
)

// ConvertDecision returns the frame for decision, without Leased.Instance. The other result is zero.
// A Pending decision needs a frame only if leased.IsPending.
func ConvertDecision(decision *gate.Decision) (leased session.Leased, rejection session.Rejection) {
	if decision.Status == gate.Rejected {
		return leased, session.Rejection{
			LoadFlags: decision.LoadFlags, Code: decision.Code, Retry: decision.Retry, Holders: decision.Hosts,
			HasQueueTimeoutExpired: decision.HasQueueTimeoutExpired,
		}
	}
	leased = session.Leased{
		LoadFlags:    decision.LoadFlags,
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
