package escrow

import (
	"slices"
	"time"
)

// maxSpreadWithHome is the number of other hosts beyond which the home leaves a spread, because their messages need its CPU.
const maxSpreadWithHome = 24

// updateSpread selects the hosts, divides the slots among them anew and polls them.
func (s *service) updateSpread(now time.Duration) {
	scaler := s.ledger.scaler
	scaler.selected = s.selectSpreadHosts(now)
	for _, account := range s.ledger.accounts {
		account.isWarming, account.needsWarmUp = false, false // A warm-up may have failed, so it is repeated.
		account.needsPoll = account.needsPoll || account.grant.Spread != nil
		if scaler.hostCount == 0 {
			account.spreadReserve = 0
		} else if !s.isSilentInSpread(account.link, now) {
			account.spreadReserve /= 2 // Routers leave a former host of the spread only gradually.
		}
	}
	s.assignShares(scaler.selected, len(scaler.selected), now)
	s.announceSpread(now)
}

// extendSpread adds the hosts that have become usable, and sends nothing to the
// others. A spread of n hosts would otherwise cost n² messages to start.
func (s *service) extendSpread(now time.Duration) {
	scaler := s.ledger.scaler
	scaler.selected = s.selectSpreadHosts(now)
	addedNames := slices.DeleteFunc(slices.Clone(scaler.selected), func(name string) bool { return slices.Contains(scaler.spread, name) })
	s.assignShares(addedNames, scaler.hostCount, now) // Further hosts may join before the shares are recomputed.
	s.announceSpread(now)
}

// selectSpreadHosts returns hosts on distinct machines: its current hosts, then the
// home, the replicas and the holders. If they are too few, it asks the store for more.
func (s *service) selectSpreadHosts(now time.Duration) []string {
	scaler, shard, escrow := s.ledger.scaler, s.shard, s.shard.escrow
	candidates := append(slices.Clone(scaler.selected), escrow.name)
	isHome := func(name string) bool { return name == escrow.name }
	if len(slices.DeleteFunc(slices.Clone(scaler.spread), isHome)) > maxSpreadWithHome && scaler.hostCount > maxSpreadWithHome {
		candidates = slices.DeleteFunc(candidates, isHome)
	}
	isMachineTaken := map[string]bool{escrow.hosts[escrow.name].Machine: now < escrow.load.evictedUntil}
	for _, link := range shard.links {
		candidates = append(candidates, link.host.Name)
		if now < link.load.evictedUntil {
			isMachineTaken[link.host.Machine] = true
		}
	}
	var names []string
	joiningCount := 0
	for _, name := range candidates {
		machine := escrow.hosts[name].Machine
		if len(names) >= scaler.hostCount || isMachineTaken[machine] {
			continue
		}
		switch link := shard.findLink(name); {
		case name == escrow.name && escrow.gate.CanAdmit(now) && now >= escrow.load.fullUntil:
			names = append(names, name)
		case link == nil || !link.host.isAvailable() || now < link.load.fullUntil || link.isSilent(now):
			continue
		case link.canReceiveSlots(now):
			names = append(names, name)
			link.lastUsedAt = now
		default:
			joiningCount++
		}
		isMachineTaken[machine] = true
	}
	if !s.isSpreadMostlySilent(now) {
		shard.addHolders(scaler.hostCount-len(names)-joiningCount, s.Record.Key, now)
	}
	// An evicted host stays until it has a successor, which a small cluster or one without controllers cannot supply.
	for _, name := range scaler.selected {
		load, link := shard.findLoad(name), shard.findLink(name)
		if load != nil && now < load.evictedUntil && now >= load.fullUntil && (link == nil || link.isResponsive(now)) {
			names = append(names, name)
		}
	}
	return names[:min(len(names), scaler.hostCount)]
}

// isSpreadMostlySilent indicates that the home itself has stalled, so that replacing the hosts would only add to its work.
func (s *service) isSpreadMostlySilent(now time.Duration) bool {
	silentCount := 0
	for _, link := range s.shard.links {
		if s.isSilentInSpread(link, now) {
			silentCount++
		}
	}
	return silentCount > max(2, len(s.ledger.getSpread())/2)
}

func (s *service) isSilentInSpread(link *link, now time.Duration) bool {
	return link.host.isAvailable() && link.isSilent(now) && slices.Contains(s.ledger.getSpread(), link.host.Name)
}

// inheritSpread continues the spread of an earlier home. Without it, a takeover
// would send all requests of a hot service to one machine.
func (s *service) inheritSpread(names []string, now time.Duration) {
	if len(names) == 0 || len(s.ledger.getSpread()) > 0 {
		return
	}
	scaler, escrow, members := s.startScaler(now), s.shard.escrow, s.shard.record.listMembers()
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(members, name) })
	scaler.selected, scaler.spread = names, names
	scaler.hostCount, scaler.shrinkAt = len(names), now+escrow.config.ShrinkDelay
	// The next run drops the hosts that have not been collected.
	escrow.timers.Cancel(&scaler.timer)
	escrow.timers.ScheduleBy(&scaler.timer, now+escrow.config.RecallTimeout)
}

// fillSpreads gives a newly collected holder to the spreads that lack hosts.
func (s *shard) fillSpreads(now time.Duration) {
	for _, service := range s.services {
		if scaler := service.ledger.scaler; scaler != nil && len(scaler.selected) < scaler.hostCount {
			service.extendSpread(now)
		}
	}
}

// countSpareSlots returns the slots that no request, standing grant or unresponsive holder occupies.
func (s *service) countSpareSlots(now time.Duration) int {
	budget, _ := s.computeBudget()
	spareSlots := budget - s.sumDemand()
	for _, account := range s.ledger.accounts {
		if account.link.isResponsive(now) {
			spareSlots -= account.link.computeStandingGrant(budget)
		} else {
			spareSlots -= account.computeCharge(s.Record.Key) - account.report.OpenCount
		}
	}
	return max(0, spareSlots)
}

// assignShares gives one of shareCount shares of the spare slots to each warm holder among names, and warms up the others.
func (s *service) assignShares(names []string, shareCount int, now time.Duration) {
	spareSlots := s.countSpareSlots(now)
	for _, name := range names {
		link := s.shard.findLink(name)
		if link == nil {
			continue
		}
		if account := s.ledger.getOrCreateAccount(link); account.report.IsWarm || slices.Contains(s.ledger.getSpread(), name) {
			// Half of the spare slots stay free, so that a change of the spread needs no recall.
			account.spreadReserve = account.report.OpenCount + (spareSlots/shareCount+1)/2
			account.isWarming, account.needsWarmUp, account.needsPoll = false, false, true
		} else if !account.isWarming {
			account.isWarming, account.needsWarmUp = true, true
		}
	}
}

// announceSpread tells routers about the selected hosts that are warm. A host that must
// first download the snapshot would collect waiting requests until they filled the cap.
func (s *service) announceSpread(now time.Duration) {
	scaler := s.ledger.scaler
	names := slices.Clone(scaler.selected)
	for _, account := range s.ledger.accounts {
		switch hostName := account.link.host.Name; {
		case account.isWarming && slices.Contains(names, hostName):
			names = slices.DeleteFunc(names, func(name string) bool { return name == hostName })
		case account.isWarming:
			account.isWarming, account.needsWarmUp = false, false
		case scaler.hostCount > 0 && s.isSilentInSpread(account.link, now):
			// An overloaded home hears nobody in time. Routers detect a host that is really silent.
			names = append(names, hostName)
		}
	}
	if len(names) == 0 || len(names) == 1 && names[0] == s.shard.escrow.name {
		names = nil
	}
	if !slices.Equal(names, scaler.spread) {
		scaler.spread = names
	}
	s.updateSurge(now)
	s.NoteUsage()
}

// selectKnownSpread returns the spread that the holder of account names in its leases.
// Routers also reach replicas and former hosts of the spread, and must learn it there.
func (s *service) selectKnownSpread(account *account) []string {
	spread, name := s.ledger.getSpread(), account.link.host.Name
	if account.spreadReserve > 0 || slices.Contains(s.shard.record.Replicas, name) || slices.Contains(spread, name) {
		return spread
	}
	return nil
}

// isUrgentChange is false for growth by less than half, which a holder learns from the next poll.
func isUrgentChange(known, current []string) bool {
	if len(current) > len(known) {
		return 2*len(current) >= 3*len(known)
	}
	return !slices.Equal(known, current)
}
