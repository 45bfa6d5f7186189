package escrow

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/scaler"
)

// While routers do not use them, the standby has floor(cap/4) spare slots and each further
// replica floor(cap/8), so that any one replica can serve while the others are silent.
const standbyGrantDivisor, replicaGrantDivisor = 4, 8

// ledger is the home's record of one service's slots. The home's own grant is
// at most the budget minus the charges of the accounts.
type ledger struct {
	accounts []*account
	// recoveredSlots sums the grants of capVersion recoveredVersion that hosts had
	// when they promised this ballot. Every earlier home still charges them, so
	// they are safe to use while other holders are unknown.
	recoveredSlots   int
	recoveredVersion uint64
	// homeShare is the number of slots that the home's own gate should have.
	homeShare int
	rounds    *rounds // nil unless the service is under load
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

func (l *link) computeStandingGrant(serviceCap int) int {
	switch record := &l.shard.record; {
	case l.host.Name == record.Standby:
		return serviceCap / standbyGrantDivisor
	case slices.Contains(record.Replicas, l.host.Name):
		return serviceCap / replicaGrantDivisor
	default:
		return 0
	}
}

// computeShares divides budget among the home and the holders that can receive slots. The others keep their charges.
func (s *service) computeShares(budget int, now time.Duration) {
	ledger, escrow, key := s.ledger, s.shard.escrow, s.Record.Key
	concurrency, backlog := s.getConcurrency(), 0
	if ledger.rounds != nil {
		backlog = ledger.rounds.backlog
	}
	buildClaim := func(host *Host, openCount, demand, standingGrant int) scaler.Claim {
		claim := scaler.Claim{MaxSpare: standingGrant}
		if ledger.rounds != nil { // Without rounds, shares are constant and cause no messages.
			claim.Demand = demand
		}
		if !host.isAvailable() && host.Name != escrow.name {
			claim.MaxSpare = 0
		} else if s.isServing(host) {
			claim.MaxSpare, claim.InstanceCount = budget, max(1, s.countMemberInstances(host), (openCount+concurrency-1)/concurrency)
		}
		return claim
	}
	usage, slotCount := s.GetUsage(), budget
	claims := []scaler.Claim{buildClaim(escrow.hosts[escrow.name], usage.OpenCount, usage.OpenCount+usage.QueueLength, s.Record.Cap/standbyGrantDivisor)}
	for _, account := range ledger.accounts {
		var claim scaler.Claim
		switch link := account.link; {
		case !link.canReceiveSlots(key, now):
			slotCount -= account.computeCharge(key)
		case s.findMember(link.host) == nil && !s.shard.isReplica(link.host.Name):
			slotCount -= account.report.OpenCount
		case account.report.LacksRecord:
			claim = scaler.Claim{Demand: account.report.OpenCount, MaxSpare: max(0, account.report.Slots-account.report.OpenCount)}
		default:
			claim = buildClaim(link.host, account.report.OpenCount, account.getDemand(), link.computeStandingGrant(s.Record.Cap))
		}
		claims = append(claims, claim)
	}
	scaler.LimitInstances(slotCount, concurrency, backlog, claims)
	scaler.DivideSlots(slotCount, claims, ledger.countRounds())
	ledger.homeShare = claims[0].Share
	for index, account := range ledger.accounts {
		account.share = claims[1+index].Share
		if !account.link.canReceiveSlots(key, now) { // Its silence may end before the next round.
			account.share = account.computeCharge(key)
		}
	}
}

// balanceLedger is the home's reaction to every change of a service: it advances the
// rounds, sends the grants that are due and sets the grant of its own gate.
func (s *service) balanceLedger(now time.Duration) {
	ledger, shard := s.ledger, s.shard
	budget, isComplete := s.computeBudget()
	isStalled := false
	for _, link := range shard.links {
		isStalled = isStalled || !isComplete && !link.isBounded && link.isSilent(now) && link.hasFailed(now)
		if link.isCollected && link.computeStandingGrant(s.Record.Cap) > 0 {
			ledger.getOrCreateAccount(link)
		}
	}
	needsShares := s.advanceRounds(budget, isStalled, now)
	if needsShares {
		s.computeShares(budget, now)
	}
	signals := gate.Signals{IsStalled: isStalled}
	if rounds := ledger.rounds; rounds != nil {
		signals.IsWatched, signals.IsOverloaded, signals.UsesReplicas = rounds.isWatched, rounds.target.IsOverloaded, s.usesUnlistedReplica()
		signals.AwaitsRestore = rounds.undeliveredRoundCount > 0 && s.AwaitsRestore()
	}

	usage := s.GetUsage()
	homeSlots := max(usage.OpenCount, min(ledger.homeShare, max(s.GetGrant().Slots, usage.OpenCount+usage.QueueLength)))
	freeSlots := budget - s.sumCharges() - homeSlots
	for offset := range ledger.accounts {
		// The rotation keeps the same holders from always being the last to get free slots.
		account := ledger.accounts[(ledger.countRounds()+offset)%len(ledger.accounts)]
		isStarved := account.report.Slots <= account.getDemand() && account.report.Slots < account.share && freeSlots > 0
		if needsShares || isStarved || account.samplePhase == sampleRequested || account.isSaturationProven {
			freeSlots -= s.sendGrant(account, freeSlots, signals, now)
		}
		if !account.isQuiescent() {
			account.link.scheduleRetransmit(now)
		}
	}
	signals.IsSpread = ledger.rounds != nil && len(ledger.rounds.members) > 1
	grant := gate.Grant{Slots: max(0, min(ledger.homeShare, budget-s.sumCharges())), Signals: signals}
	grant.IsWholeCap = isComplete && grant.Slots == budget
	shard.escrow.gate.SetGrant(&s.Service, grant, now)

	ledger.accounts = slices.DeleteFunc(ledger.accounts, func(account *account) bool {
		return account.isQuiescent() && account.share+account.report.Slots == 0 && account.samplePhase == sampleNone && !account.grant.HasSignal()
	})
}
