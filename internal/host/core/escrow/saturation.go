package escrow

import "time"

// A request is refused only with proof that demand exceeded the cap while it
// waited. Adding up the holders' open counts is no proof: a client that finishes
// on one host and continues on another is counted twice. So a round asks each
// host for its lowest demand since the previous round. The start of the round
// lies in all those intervals, and the sum is a lower bound at that instant.

// probePhase is the part that an account has in the current round.
type probePhase uint8

const (
	probeNone probePhase = iota
	probeRequested
	probeSent
)

// minimumRecallDuration is how long reserves stay at zero after a request found no slot.
const minimumRecallDuration = 250 * time.Millisecond

func (l *ledger) isRecalling() bool { return l.scaler != nil && l.scaler.recallUntil != 0 }

// tryEndRecall ends the recall if slots are plentiful. It must be tried between any two rounds:
// without reserves every request is queued, so under load one round follows another.
func (s *service) tryEndRecall(now time.Duration) (hasEnded bool) {
	scaler := s.ledger.scaler
	if budget, _ := s.computeBudget(); now < scaler.recallUntil || s.sumDemand() > budget-budget/standbyGrantDivisor {
		return false
	}
	scaler.recallUntil, scaler.isRecallTotal = 0, false
	s.NoteUsage()
	return true
}

// runProbeRounds finishes the current round if it can, and starts the next while
// a request needs a verdict. Rounds without a responsive holder finish at once,
// and two of them decide every queued request.
func (s *service) runProbeRounds(now time.Duration) {
	scaler := s.ledger.scaler
	for range 3 {
		if scaler.roundDeadline != 0 && !s.finishRound(now) || s.tryEndRecall(now) || !s.needsVerdict(now) {
			return
		}
		scaler.roundDeadline = now + s.shard.escrow.config.RecallTimeout
		scaler.roundCap = s.Record.Cap
		s.minimumDemand = int32(s.shard.escrow.gate.ProbeDemand(&s.Service))
		for _, account := range s.ledger.accounts {
			account.probe = probeRequested
		}
	}
}

func (s *service) needsVerdict(now time.Duration) bool {
	needsVerdict := s.GetUsage().NeedsSaturationProof
	for _, account := range s.ledger.accounts {
		if account.report.CapVersion > s.Record.CapVersion {
			return false // This host does not know the cap yet.
		}
		isVerdictInFlight := account.hasVerdict || account.grant.IsSaturated && !account.isAcknowledged()
		needsVerdict = needsVerdict || account.report.NeedsSaturationProof && !isVerdictInFlight && account.link.canReceiveSlots(now)
	}
	return needsVerdict
}

// hasFailed is false for a holder that may only have stalled. Requests then wait for its slots.
func (l *link) hasFailed(now time.Duration) bool {
	return l.host.State != Active || l.silentAt != 0 && now >= l.silentAt+2*l.shard.escrow.config.RecallTimeout
}

// finishRound returns false while an answer is still expected. A holder that
// has failed is assumed to use all of its slots.
func (s *service) finishRound(now time.Duration) bool {
	scaler := s.ledger.scaler
	demand := int(s.minimumDemand)
	for _, account := range s.ledger.accounts {
		switch {
		case account.probe == probeNone:
		case account.probe == probeSent && account.isAcknowledged():
			demand += account.report.MinimumDemand
		case account.link.isSilent(now) || now >= scaler.roundDeadline:
			if account.link.hasFailed(now) {
				demand += account.computeCharge(s.Record.Key)
			}
		default:
			return false
		}
	}
	scaler.roundDeadline = 0
	isSaturated := demand > max(s.Record.Cap, scaler.roundCap)
	for _, account := range s.ledger.accounts {
		if isSaturated && account.probe == probeSent && account.report.NeedsSaturationProof {
			account.hasVerdict = true
		}
		account.probe = probeNone
	}
	if isSaturated {
		s.shard.escrow.gate.ConfirmSaturation(&s.Service, now)
	}
	return true
}
