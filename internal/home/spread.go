package home

import (
	"slices"
	"time"
)

// updateSpread selects the spread's hosts on distinct machines: its current
// hosts, then the home, the replicas and the holders. It keeps preparedCount hosts
// listed, so that a spread that is about to grow does not wait for the store.
func (s *service) updateSpread(preparedCount int, now time.Duration) {
	scaler, shard, escrow := s.ledger.scaler, s.shard, s.shard.escrow
	candidates := append(slices.Clone(scaler.selected), escrow.name)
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
		if len(names) >= preparedCount || isMachineTaken[machine] {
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
	shard.addHolders(preparedCount-len(names)-joiningCount, s.Record.Key, now)
	// An evicted host stays until it has a successor, which a small cluster or one without controllers cannot supply.
	for _, name := range scaler.selected {
		load, link := shard.findLoad(name), shard.findLink(name)
		if load != nil && now < load.evictedUntil && now >= load.fullUntil && (link == nil || link.isResponsive(now)) {
			names = append(names, name)
		}
	}
	s.assignSpread(names[:min(len(names), scaler.hostCount)], now)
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
			service.updateSpread(scaler.hostCount, now)
		}
	}
}

// assignSpread divides the spare slots among the selected hosts, and announces
// those that are warm. A host that must first download the snapshot would
// otherwise collect waiting requests until they filled the cap.
func (s *service) assignSpread(selected []string, now time.Duration) {
	scaler := s.ledger.scaler
	scaler.selected = selected
	budget, _ := s.computeBudget()
	spareSlots := budget - s.sumDemand()
	var names, silentNames []string
	for _, account := range s.ledger.accounts {
		account.isWarming, account.needsWarmUp = false, false
		switch link := account.link; {
		case scaler.hostCount == 0:
			account.spreadReserve = 0
		case link.host.isAvailable() && link.isSilent(now) && slices.Contains(scaler.spread, link.host.Name):
			// An overloaded home hears nobody in time. Routers detect a host that is really silent.
			silentNames = append(silentNames, link.host.Name)
		default:
			account.spreadReserve /= 2 // Routers leave a former host of the spread only gradually.
		}
		if account.link.isResponsive(now) {
			spareSlots -= account.link.computeStandingGrant(budget)
		} else {
			spareSlots -= account.computeCharge(s.Record.Key) - account.report.OpenCount
		}
	}
	for _, name := range selected {
		if link := s.shard.findLink(name); link != nil {
			account := s.ledger.getOrCreateAccount(link)
			if !account.report.IsWarm && !slices.Contains(scaler.spread, name) {
				account.isWarming, account.needsWarmUp = true, true
				continue
			}
			// Half of the spare slots stay free, so that a change of the spread needs no recall.
			account.spreadReserve = account.report.OpenCount + (max(0, spareSlots)/len(selected)+1)/2
			account.needsPoll = true
		}
		names = append(names, name)
	}
	names = append(names, silentNames...)
	if len(names) == 1 && names[0] == s.shard.escrow.name {
		names = nil
	}
	if !slices.Equal(names, scaler.spread) {
		scaler.spread = names
	}
	s.NoteUsage()
}
