package escrow

import (
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

// The standby keeps floor(cap/4) slots and each further replica floor(cap/8), so
// that any one replica can serve while the others are silent.
const standbyGrantDivisor, replicaGrantDivisor = 4, 8

// ledger is the home's record of one service's slots. The home's own grant is
// the budget minus the charges of the accounts.
type ledger struct {
	accounts []*account
	// recoveredSlots sums the grants of capVersion recoveredVersion that hosts had
	// when they promised this ballot. Every earlier home still charges them, so
	// they are safe to use while other holders are unknown.
	recoveredSlots   int
	recoveredVersion uint64
	// offerVersion is the cap version under which the accounts' offers were computed.
	offerVersion uint64
	scaler       *scaler // nil unless the service is hot or short of slots
}

func (l *ledger) recoverSlots(slots int, capVersion uint64) {
	if capVersion > l.recoveredVersion {
		l.recoveredSlots, l.recoveredVersion = 0, capVersion
	}
	if capVersion == l.recoveredVersion {
		l.recoveredSlots += slots
	}
}

func (l *ledger) findAccount(link *link) *account {
	for _, account := range l.accounts {
		if account.link == link {
			return account
		}
	}
	return nil
}

func (l *ledger) getOrCreateAccount(link *link) *account {
	found := l.findAccount(link)
	if found == nil {
		found = &account{link: link}
		l.accounts = append(l.accounts, found)
	}
	return found
}

// computeBudget returns the slots that this home may distribute, and whether they are the whole cap.
func (s *service) computeBudget() (budget int, isComplete bool) {
	for _, link := range s.shard.links {
		wasFencedBeforeCreation := link.host.State == Fenced && link.host.Version < s.Record.CreateRevision
		if link.isBounded || wasFencedBeforeCreation {
			continue
		}
		if s.ledger.recoveredVersion != s.Record.CapVersion {
			return 0, false
		}
		return min(s.ledger.recoveredSlots, s.Record.Cap), false
	}
	return s.Record.Cap, true
}

func (s *service) sumCharges() (total int) {
	for _, account := range s.ledger.accounts {
		total += account.computeCharge(s.Record.Key)
	}
	return total
}

// computeReserve returns the slots that the holder of account may retain unused.
func (s *service) computeReserve(account *account, budget int) int {
	switch {
	case !account.link.host.isAvailable():
		return 0
	case !s.ledger.isRecalling():
		return max(account.spreadReserve, account.link.computeStandingGrant(budget))
	case s.ledger.scaler.isRecallTotal:
		return 0
	default:
		return account.computeReducedReserve(budget)
	}
}

// computeReducedReserve applies in a partial recall. A holder without any
// reserve would need a round trip to the home for each request.
func (a *account) computeReducedReserve(budget int) int {
	if a.link.host.Name == a.link.shard.record.Standby {
		return max(a.spreadReserve/2, a.link.computeStandingGrant(budget))
	}
	return a.spreadReserve / 2
}

// needsTotalRecall reports whether some request would lack a slot even after a partial recall.
func (s *service) needsTotalRecall(budget int, now time.Duration) bool {
	usage := s.GetUsage()
	neededSlots := usage.OpenCount + usage.QueueLength
	for _, account := range s.ledger.accounts {
		if account.link.isResponsive(now) {
			neededSlots += max(account.report.OpenCount+account.report.QueueLength, account.computeReducedReserve(budget))
		} else {
			neededSlots += account.computeCharge(s.Record.Key)
		}
	}
	return neededSlots > budget
}

func (l *link) computeStandingGrant(budget int) int {
	switch record := &l.shard.record; {
	case l.host.Name == record.Standby:
		return budget / standbyGrantDivisor
	case slices.Contains(record.Replicas, l.host.Name):
		return budget / replicaGrantDivisor
	default:
		return 0
	}
}

// balanceLedger distributes the free slots: to holders' queued requests, then to
// the home's, then to reserves. The home's gate gets the remainder.
func (s *service) balanceLedger(now time.Duration) {
	ledger, shard := s.ledger, s.shard
	budget, isComplete := s.computeBudget()
	for _, link := range shard.links {
		if link.isCollected && link.computeStandingGrant(budget) > 0 {
			ledger.getOrCreateAccount(link)
		}
	}
	if ledger.offerVersion != s.Record.CapVersion {
		ledger.offerVersion = s.Record.CapVersion
		for _, account := range ledger.accounts {
			account.offeredSlots = 0
		}
	}

	usage := s.GetUsage()
	freeSlots := budget - s.sumCharges() - usage.OpenCount
	isShort := false
	for _, account := range ledger.accounts {
		if account.report.QueueLength > 0 && account.link.canReceiveSlots(now) {
			demand := account.report.OpenCount + account.report.QueueLength
			freeSlots -= s.offerSlots(account, demand, freeSlots, now)
			isShort = isShort || account.computeCharge(s.Record.Key) < demand
		}
	}
	freeSlots -= usage.QueueLength
	if isShort || usage.QueueLength > 0 && freeSlots < 0 {
		scaler := s.startScaler(now)
		scaler.recallUntil = now + minimumRecallDuration
		scaler.isRecallTotal = scaler.isRecallTotal || s.needsTotalRecall(budget, now)
	}
	for _, account := range ledger.accounts {
		freeSlots -= s.offerSlots(account, s.computeReserve(account, budget), freeSlots, now)
	}

	charges := s.sumCharges()
	shard.escrow.gate.SetGrant(&s.Service, gate.Grant{
		Slots: max(0, budget-charges), Reserve: math.MaxInt, Spread: ledger.getSpread(), OpenLimit: ledger.getOpenLimit(),
		IsWholeCap: isComplete && charges == 0,
		IsWatched:  freeSlots <= 0 && len(ledger.accounts) > 0,
	}, now)
	if isComplete && ledger.isRecalling() {
		s.runProbeRounds(now)
	}

	ledger.accounts = slices.DeleteFunc(ledger.accounts, func(account *account) bool {
		s.sendGrant(account, s.computeReserve(account, budget), now)
		account.link.lastUsedAt = now
		return account.isSettled() && account.grant.Reserve == 0 && account.grant.Spread == nil && account.probe == probeNone && !account.isWarming
	})
}
