package escrow

import "time"

// account is what the home knows about one holder's share of one service. At
// most one grant is unacknowledged, so a report that echoes it is current.
type account struct {
	link *link
	// grant is the last one sent, and report the last one accepted.
	grant          grantState
	report         reportState
	reportSequence uint64
	// offeredSlots is the Slots value of the next grant. It is charged already.
	offeredSlots int
	// spreadReserve is the reserve that the scaler assigned.
	spreadReserve int
	probe         probePhase
	hasVerdict    bool
	// isWarming means that the holder joins the spread once it is warm, and needsWarmUp that the next grant asks for that.
	isWarming, needsWarmUp bool
	// needsPoll forces a grant, whose report gives the holder's load and request count.
	needsPoll bool
}

func (a *account) isAcknowledged() bool { return a.report.GrantSequence >= a.grant.Sequence }

// isSettled reports whether no message from the holder is expected, except for the polls of a spread.
func (a *account) isSettled() bool {
	return a.isAcknowledged() && a.report.QueueLength == 0 &&
		a.report.Slots <= a.grant.Reserve && (a.report.OpenCount == 0 || a.grant.Spread != nil && a.report.OpenCount <= a.report.Slots)
}

// getPendingSlots returns the highest grant that the holder may reach without having reported it.
func (a *account) getPendingSlots() int {
	if a.isAcknowledged() {
		return a.offeredSlots
	}
	return max(a.offeredSlots, a.grant.Slots)
}

// computeCharge returns an upper bound on the holder's open requests for the
// service key, now and until the home offers more.
func (a *account) computeCharge(key string) int {
	charge := max(a.report.Slots, a.report.OpenCount, a.getPendingSlots())
	if host := a.link.host; host.State == Fenced && host.OpenSlotsKnown {
		return min(charge, int(host.OpenSlots[key]))
	}
	return charge
}

func (s *service) acceptReport(account *account, report Report, sequence uint64, now time.Duration) {
	if report.HasOverflowed {
		s.recordOverflow(&account.link.load.fullUntil, now)
	}
	if sequence <= account.reportSequence || report.GrantSequence < account.grant.Sequence {
		return
	}
	if scaler := s.ledger.scaler; scaler != nil && account.reportSequence != 0 && report.ArrivalCount > account.report.ArrivalCount {
		scaler.remoteArrivals += report.ArrivalCount - account.report.ArrivalCount
	}
	account.report, account.reportSequence, account.offeredSlots = report.reportState, sequence, 0
	if account.isWarming && report.IsWarm {
		account.link.load.isBusy, account.link.load.warmUpUntil = false, now+cpuSampleDelay
		s.extendSpread(now)
	}
	s.NoteUsage()
}

// offerSlots raises the account towards target with at most freeSlots, and returns the slots that it used.
func (s *service) offerSlots(account *account, target, freeSlots int, now time.Duration) int {
	if freeSlots < 0 || !account.link.canReceiveSlots(now) || account.report.CapVersion > s.Record.CapVersion {
		return 0
	}
	currentSlots := account.getPendingSlots()
	if account.report.CapVersion == s.Record.CapVersion {
		currentSlots = max(currentSlots, account.report.Slots)
	}
	charge := account.computeCharge(s.Record.Key)
	target = min(target, charge+freeSlots)
	if target <= currentSlots {
		return 0
	}
	account.offeredSlots = target
	return max(0, target-charge)
}

// sendGrant sends the account's next grant, if it needs one and the previous one is acknowledged.
func (s *service) sendGrant(account *account, reserve int, now time.Duration) {
	link, escrow := account.link, s.shard.escrow
	if !link.isCollected {
		return
	}
	spread := s.selectKnownSpread(account)
	// Before the first grant of this ballot, the holder has the reserve that an earlier home set.
	isReserveStale := reserve != account.grant.Reserve || account.grant.Sequence == 0 && account.report.Slots > 0
	needsGrant := isReserveStale || account.offeredSlots > 0 || account.probe == probeRequested || account.hasVerdict ||
		account.needsWarmUp || account.needsPoll || isUrgentChange(account.grant.Spread, spread)
	if needsGrant && account.isAcknowledged() {
		escrow.lastSequence++
		account.grant = grantState{
			Sequence: escrow.lastSequence, CapVersion: s.Record.CapVersion,
			Slots: account.offeredSlots, Reserve: reserve, Spread: spread,
			IsSaturated: account.hasVerdict, IsProbe: account.probe == probeRequested, IsWarmUp: account.needsWarmUp,
		}
		account.offeredSlots, account.hasVerdict, account.needsWarmUp, account.needsPoll = 0, false, false, false
		if account.grant.IsProbe {
			account.probe = probeSent
		}
		link.retransmitInterval = minimumRetransmitInterval
		if (spread != nil || account.isWarming) && account.report.QueueLength == 0 && !s.ledger.isRecalling() {
			link.retransmitInterval = pollRetransmitInterval
		}
		link.queueGrant(Grant{s.Record.Key, account.grant})
	}
	if !account.isSettled() {
		link.scheduleRetransmit(now)
	}
}
