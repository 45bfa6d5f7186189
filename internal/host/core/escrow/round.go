package escrow

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// A round is one grant to each holder that is in use, and its report. The home recomputes the
// shares only between rounds, so its work does not depend on the request rate.
//
// A request is refused only with proof that demand exceeded the cap while it
// waited. Adding up the holders' open counts is no proof: a client that finishes
// on one host and continues on another is counted twice. So a round asks each
// host for its lowest demand since the previous round. The start of the round
// lies in all those intervals, and the sum is a lower bound at that instant.
//
// Every slot must also be in use. Otherwise waiters would prove saturation to each
// other, and all be refused while a stalled host has their slots. And its request must
// have been delivered, because until then that request can be refused in turn. A request
// in a lasting backlog behind delivered ones counts too: see gate.DemandSample.

const (
	roundInterval = limiter.ControlInterval
	// urgentIntervalPerHost, times the hosts, is the interval while a request waits for a slot.
	urgentIntervalPerHost = time.Millisecond
	// maxRequiredDeliveryCount keeps refusals prompt at a large cap, which always has some undelivered requests.
	maxRequiredDeliveryCount = 64
	// maxUndeliveredRoundCount ends the linear back-off of the rounds that wait for deliveries.
	maxUndeliveredRoundCount = 44
)

// samplePhase is the part that an account has in the current round.
type samplePhase uint8

const (
	sampleNone samplePhase = iota
	sampleRequested
	sampleSent
	sampleAnswered
)

// rounds is the home's state for a service that is busy, is spread or uses much of its cap.
type rounds struct {
	timer timerheap.Timer
	// count, startedAt and startCap describe the latest round. isOpen means that it awaits reports.
	count     int
	startedAt time.Duration
	startCap  int
	isOpen    bool
	// isUrgent means that the spread has changed, so that the next round must not wait for roundInterval.
	isUrgent bool
	// isWatched means that requests are queued at the cap, so that the home must learn of each free slot.
	isWatched bool
	// undeliveredRoundCount counts the consecutive rounds in which undelivered requests have filled the cap.
	undeliveredRoundCount int
	spread
}

func (l *ledger) countRounds() int {
	if l.rounds == nil {
		return 0
	}
	return l.rounds.count
}

func (s *service) startRounds(now time.Duration) *rounds {
	if s.ledger.rounds == nil {
		s.ledger.rounds = &rounds{spread: s.newSpread(now)}
		s.ledger.rounds.timer.Fire = func(time.Duration) { s.MarkDirty() }
		s.MarkDirty()
	}
	return s.ledger.rounds
}

func (s *service) stopRounds() {
	if s.ledger.rounds != nil {
		s.shard.escrow.timers.Cancel(&s.ledger.rounds.timer)
		s.ledger.rounds = nil
	}
}

// totalUsage sums the usage of the home and of the holders that can receive slots.
type totalUsage struct {
	openCount, queueLength int
	needsSaturationProof   bool
	// blockedSlots is the charge of the other holders.
	blockedSlots int
}

func (s *service) sumUsage(now time.Duration) totalUsage {
	usage := s.GetUsage()
	total := totalUsage{openCount: usage.OpenCount, queueLength: usage.QueueLength, needsSaturationProof: usage.NeedsSaturationProof}
	for _, account := range s.ledger.accounts {
		if !account.link.canReceiveSlots(s.Record.Key, now) {
			total.blockedSlots += account.computeCharge(s.Record.Key)
			continue
		}
		total.openCount += account.report.OpenCount
		total.queueLength += account.report.QueueLength
		total.needsSaturationProof = total.needsSaturationProof || account.report.NeedsSaturationProof
	}
	return total
}

// advanceRounds finishes the open round if it can, and starts the next if it is due.
// It reports whether the shares must be computed: in a new round, or without rounds.
func (s *service) advanceRounds(budget int, isStalled bool, now time.Duration) (needsShares bool) {
	usage := s.sumUsage(now)
	fitsStandingGrants := usage.queueLength == 0 && usage.openCount <= budget/replicaGrantDivisor
	if s.ledger.rounds == nil && fitsStandingGrants {
		return true
	}
	rounds, timers := s.startRounds(now), s.shard.escrow.timers
	if rounds.isOpen {
		slotCount := s.Record.Cap
		if isStalled { // A failed host that was never collected has the rest.
			slotCount = budget
		}
		if !s.finishRound(slotCount, now) {
			timers.ScheduleBy(&rounds.timer, rounds.startedAt+silenceTimeout)
			return false
		}
		s.resizeSpread(usage.openCount+usage.queueLength, now)
		if fitsStandingGrants && s.isSpreadIdle() {
			s.stopRounds()
			return true
		}
	}
	interval := urgentIntervalPerHost * time.Duration(1+len(s.ledger.accounts))
	canMoveSlot := usage.queueLength > 0 && usage.openCount+usage.blockedSlots < budget
	if !rounds.isUrgent && !usage.needsSaturationProof && !canMoveSlot {
		interval = max(interval, rounds.getSampleInterval())
	} else if !canMoveSlot { // Rounds would compete with a restore for the CPU.
		interval = max(interval, urgentIntervalPerHost*time.Duration(rounds.undeliveredRoundCount))
	}
	if rounds.count > 0 && now < rounds.startedAt+interval {
		timers.ScheduleBy(&rounds.timer, rounds.startedAt+interval)
		return false
	}
	s.startRound(usage.queueLength > 0, now)
	return true
}

// startRound samples the members of the spread, and all other holders too if requests wait for slots.
func (s *service) startRound(hasWaiters bool, now time.Duration) {
	rounds := s.ledger.rounds
	rounds.count++
	rounds.startedAt, rounds.startCap, rounds.isOpen, rounds.isUrgent = now, s.Record.Cap, true, false
	rounds.isWatched = hasWaiters && s.Record.QueueTimeout > 0
	s.demandSample = s.shard.escrow.gate.SampleDemand(&s.Service, now)
	for _, link := range s.shard.links {
		if s.findMember(link.host) != nil && link.canReceiveSlots(s.Record.Key, now) {
			s.ledger.getOrCreateAccount(link)
		}
	}
	for _, account := range s.ledger.accounts {
		// A sample that is still in flight may be applied after this instant, which the next interval would then omit.
		isSampleInFlight := account.grant.RequestsSample && !account.isAcknowledged()
		if !isSampleInFlight && (hasWaiters || s.findMember(account.link.host) != nil) {
			account.samplePhase = sampleRequested
		}
	}
	s.MarkDirty() // The next call of advanceRounds sets the timer.
}

// finishRound returns false while a report is still expected. A holder that
// has failed is assumed to use all of its slots.
func (s *service) finishRound(slotCount int, now time.Duration) bool {
	rounds := s.ledger.rounds
	demand, deliveredCount := int(s.demandSample.MinimumDemand), int(s.demandSample.DeliveredCount)
	usedSlots, isCapKnown := s.GetUsage().OpenCount, true
	for _, account := range s.ledger.accounts {
		isCapKnown = isCapKnown && account.report.CapVersion <= s.Record.CapVersion
		switch {
		case account.samplePhase == sampleAnswered:
			demand += int(account.report.MinimumDemand)
			deliveredCount += int(account.report.DeliveredCount)
			usedSlots += account.countUsedSlots()
		case account.samplePhase != sampleNone && !account.link.isSilent(now) && now < rounds.startedAt+silenceTimeout:
			return false
		case account.link.isSilent(now) && account.link.hasFailed(now):
			charge := account.computeCharge(s.Record.Key)
			demand, usedSlots, deliveredCount = demand+charge, usedSlots+charge, deliveredCount+charge
		}
	}
	rounds.isOpen = false
	isSaturated := isCapKnown && demand > max(s.Record.Cap, rounds.startCap) && usedSlots >= slotCount
	if isSaturated && deliveredCount < min(slotCount, maxRequiredDeliveryCount) {
		rounds.undeliveredRoundCount = min(rounds.undeliveredRoundCount+1, maxUndeliveredRoundCount)
		isSaturated = false
	} else {
		rounds.undeliveredRoundCount = 0
	}
	for _, account := range s.ledger.accounts {
		if isSaturated && account.samplePhase == sampleAnswered && account.report.NeedsSaturationProof {
			account.isSaturationProven = true
		}
		account.samplePhase = sampleNone
	}
	if isSaturated {
		s.shard.escrow.gate.ConfirmSaturation(&s.Service, now)
	}
	return true
}
