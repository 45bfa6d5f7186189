package escrow

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

// account is what the home knows about one holder's share of one service. At
// most one grant is unacknowledged, so a report that echoes it is current.
type account struct {
	link *link
	// grant is the last one sent, and report the last one accepted.
	grant          grantState
	report         reportState
	reportSequence uint64
	// share is the number of slots that the holder should have.
	share       int
	samplePhase samplePhase
	// isSaturationProven is the IsSaturated of the next grant.
	isSaturationProven bool
}

func (a *account) isAcknowledged() bool { return a.report.GrantSequence >= a.grant.Sequence }

// isQuiescent reports whether no message from the holder is expected.
func (a *account) isQuiescent() bool {
	return a.isAcknowledged() && a.getDemand() == 0 && !a.report.LacksRecord
}

func (a *account) getDemand() int { return a.report.OpenCount + a.report.QueueLength }

// countUsedSlots includes the waiters that a grant in flight will admit.
func (a *account) countUsedSlots() int {
	if a.isAcknowledged() {
		return a.report.OpenCount
	}
	return max(a.report.OpenCount, min(a.grant.Slots, a.getDemand()))
}

// computeCharge returns an upper bound on the holder's open requests for the
// service key, now and until the home sends the next grant.
func (a *account) computeCharge(key string) int {
	charge := max(a.report.Slots, a.report.OpenCount)
	if !a.isAcknowledged() {
		charge = max(charge, a.grant.Slots)
	}
	if host := a.link.host; host.State == Fenced && host.OpenSlotsKnown {
		return min(charge, int(host.OpenSlots[key]))
	}
	return charge
}

func (s *service) acceptReport(account *account, report Report, sequence uint64, now time.Duration) {
	if report.HasDeclined {
		s.excludeHost(account.link.host, now)
	}
	if sequence <= account.reportSequence || report.GrantSequence < account.grant.Sequence {
		return
	}
	account.report, account.reportSequence = report.reportState, sequence
	if account.samplePhase == sampleSent {
		account.samplePhase = sampleAnswered
	}
	if report.Load != (Load{}) {
		s.recordLoad(account.link.host, report.Load, now)
	}
	s.MarkDirty()
}

// sendGrant moves the holder towards its share, with at most freeSlots beyond its charge.
// It returns the increase of the charge. Lowering a share frees slots only with the holder's report.
func (s *service) sendGrant(account *account, freeSlots int, signals gate.Signals, now time.Duration) (usedSlots int) {
	link, escrow, key := account.link, s.shard.escrow, s.Record.Key
	// A silent holder keeps its slots, because the silence may be the home's own.
	isWaiting := !link.isCollected || !account.isAcknowledged() || link.isSilent(now) && link.host.State < Fenced
	if isWaiting || account.report.CapVersion > s.Record.CapVersion {
		return 0
	}
	charge, slots := account.computeCharge(key), 0
	if link.canReceiveSlots(key, now) {
		slots = max(0, min(account.share, charge+freeSlots))
		if member := s.findMember(link.host); member != nil {
			signals.IsSpread, signals.IsWarmUp = true, member.state < memberReady
		}
	}
	if account.report.LacksRecord {
		slots = min(slots, account.report.Slots)
	}
	// A report that precedes the first grant may be a delayed one, of an account that was deleted since.
	isReportCurrent := account.grant.Sequence != 0 && (account.report.LacksRecord || account.report.CapVersion == s.Record.CapVersion)
	hasSlots := slots == account.report.Slots && (slots == 0 || isReportCurrent)
	if hasSlots && signals == account.grant.Signals && account.samplePhase != sampleRequested && !account.isSaturationProven {
		return 0
	}
	escrow.lastSequence++
	account.grant = grantState{
		Sequence: escrow.lastSequence, CapVersion: s.Record.CapVersion, Slots: slots,
		IsSaturated: account.isSaturationProven, RequestsSample: account.samplePhase == sampleRequested, Signals: signals,
	}
	account.isSaturationProven = false
	if account.grant.RequestsSample {
		account.samplePhase = sampleSent
	}
	link.retransmitInterval = roundInterval
	link.queueGrant(Grant{key, account.grant})
	return max(0, slots-charge)
}
