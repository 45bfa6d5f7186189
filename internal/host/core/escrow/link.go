package escrow

import (
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/timerheap"
)

const (
	minimumRetransmitInterval = 50 * time.Millisecond
	maximumRetransmitInterval = time.Second
	// pollRetransmitInterval applies while no request waits for the answer. A slow home
	// would otherwise multiply its messages to the hosts of a spread.
	pollRetransmitInterval = 300 * time.Millisecond
	// maxPromptedHolders is the number of holders up to which the home sends each a collect at once.
	maxPromptedHolders = 8
)

// link is the home's state for one holder of one shard.
type link struct {
	shard *shard
	host  *Host
	// incarnation and hostVersion are those of the host record that the link has processed.
	incarnation int64
	hostVersion int64
	// shardVersion is a version of the shard record since which the holder has been listed without a gap.
	shardVersion int64

	// isBounded means that the accounts cover every request that the holder may have open.
	isBounded bool
	// isCollected means that this incarnation has promised the ballot and sent its inventory.
	isCollected bool
	// removalVersion is the shard version of a HolderUpdate that may still remove the holder, or zero.
	removalVersion int64

	pendingGrants      []Grant
	timer              timerheap.Timer
	retransmitInterval time.Duration
	// silentAt is RecallTimeout after the oldest unanswered message, or zero.
	silentAt   time.Duration
	lastUsedAt time.Duration
	load       loadState
}

func (s *shard) findLink(name string) *link {
	for _, link := range s.links {
		if link.host.Name == name {
			return link
		}
	}
	return nil
}

// updateLinks matches the links to the records. A host that joins after the
// takeover loads this home's ballot with the shard, so no earlier home can grant to it.
func (s *shard) updateLinks(isTakeover bool, now time.Duration) {
	var links []*link
	hasChanged := false
	for _, name := range s.record.listMembers() {
		if name == s.escrow.name {
			continue
		}
		current := s.findLink(name)
		if current == nil {
			current = &link{
				shard: s, host: s.escrow.getOrCreateHost(name), shardVersion: s.record.Version,
				isBounded: !isTakeover, lastUsedAt: now,
			}
			current.timer.Fire = current.retransmit
		}
		if current.removalVersion != 0 && current.removalVersion < s.record.Version {
			// The removal failed, or succeeded and the host was listed again.
			current.removalVersion, current.shardVersion = 0, s.record.Version
		}
		if current.hostVersion != current.host.Version {
			current.applyHostRecord(now)
			hasChanged = true
		}
		links = append(links, current)
	}
	for _, previous := range s.links {
		if !slices.Contains(links, previous) {
			previous.close()
		}
	}
	s.links = links
	if hasChanged || s.linkedVersion != s.record.Version {
		s.linkedVersion, s.earlySenders = s.record.Version, nil
		s.balanceAll()
	}
	if len(s.record.Holders) > 0 {
		s.escrow.timers.ScheduleBy(&s.timer, now+holderUpdateInterval)
	}
}

func (s *shard) balanceAll() {
	for _, service := range s.services {
		service.NoteUsage()
	}
}

func (l *link) applyHostRecord(now time.Duration) {
	l.hostVersion = l.host.Version
	if l.incarnation != l.host.Incarnation {
		// The old charges stay until the inventory arrives: the process may be the same, with its streams.
		l.incarnation, l.isCollected, l.pendingGrants = l.host.Incarnation, false, nil
		l.retransmitInterval, l.silentAt = 0, 0
		l.startCollection(now)
	}
	switch {
	case l.host.State == Dead:
		l.close()
		l.isBounded = true
	case l.host.State == Fenced && l.host.OpenSlotsKnown && !l.isBounded:
		for _, key := range slices.Sorted(maps.Keys(l.host.OpenSlots)) {
			if service := l.shard.resolveService(key); service != nil {
				service.ledger.getOrCreateAccount(l).report.OpenCount = int(l.host.OpenSlots[key])
			}
		}
		l.isBounded = true
	}
}

// startCollection asks for the inventory. A holder also sends it unprompted, and if both
// hosts dial, the home has two TLS handshakes. So a home with many holders first waits for them.
func (l *link) startCollection(now time.Duration) {
	shard, name := l.shard, l.host.Name
	if len(shard.record.Holders) <= maxPromptedHolders || slices.Contains(shard.record.Replicas, name) || slices.Contains(shard.earlySenders, name) {
		l.retransmit(now)
		return
	}
	recallTimeout := shard.escrow.config.RecallTimeout
	l.retransmitInterval, l.silentAt = pollRetransmitInterval/2, now+recallTimeout
	shard.escrow.timers.ScheduleBy(&l.timer, now+recallTimeout/2)
}

// close forgets the holder's accounts.
func (l *link) close() {
	l.shard.escrow.timers.Cancel(&l.timer)
	l.pendingGrants = nil
	for _, service := range l.shard.services {
		service.ledger.accounts = slices.DeleteFunc(service.ledger.accounts, func(a *account) bool { return a.link == l })
	}
}

func (l *link) isSilent(now time.Duration) bool {
	return l.host.State >= Fenced || l.silentAt != 0 && now >= l.silentAt
}

// canReceiveSlots is false for a holder whose removal may commit, because the next home would not collect it.
func (l *link) canReceiveSlots(now time.Duration) bool {
	return l.isCollected && l.removalVersion == 0 && !l.isSilent(now)
}

func (l *link) isResponsive(now time.Duration) bool {
	return l.host.isAvailable() && l.canReceiveSlots(now)
}

func (l *link) receiveReports(message Message, now time.Duration) {
	isInventory := message.Kind == KindInventory && !l.isCollected
	if l.host.State == Dead || !l.isCollected && !isInventory {
		return
	}
	if isInventory || l.silentAt != 0 && now >= l.silentAt {
		l.shard.balanceAll()
	}
	l.silentAt, l.load.isBusy = 0, message.IsBusy && now >= l.load.warmUpUntil
	// If the host record already bounds the holder, an earlier home may have reused its slots.
	canRecover := isInventory && !l.isBounded
	if isInventory {
		l.close()
		l.isCollected, l.isBounded = true, true
	}
	for _, report := range message.Reports {
		service := l.shard.resolveService(report.Service)
		if service == nil {
			continue
		}
		if canRecover {
			service.ledger.recoverSlots(report.Slots, report.CapVersion)
		}
		account := service.ledger.getOrCreateAccount(l)
		if spread := message.Spreads[report.Service]; isInventory && len(spread) > 0 {
			account.grant.Spread, account.spreadReserve = spread, report.Slots
			service.inheritSpread(spread, now)
		}
		service.acceptReport(account, report, message.ReportSequence, now)
	}
	if isInventory {
		l.shard.fillSpreads(now)
	}
}

func (l *link) queueGrant(grant Grant) {
	if len(l.pendingGrants) == 0 {
		l.shard.escrow.sendingLinks = append(l.shard.escrow.sendingLinks, l)
	}
	l.pendingGrants = append(l.pendingGrants, grant)
}

func (l *link) sendGrants(now time.Duration) {
	if len(l.pendingGrants) > 0 {
		l.sendMessage(KindGrant, l.pendingGrants, now)
		l.pendingGrants = nil
	}
}

func (l *link) sendMessage(kind Kind, grants []Grant, now time.Duration) {
	escrow := l.shard.escrow
	escrow.actions.Messages = append(escrow.actions.Messages, Envelope{To: l.host.Name, Message: Message{
		Kind: kind, Shard: l.shard.record.Index, Ballot: l.shard.promise, HolderIncarnation: l.incarnation,
		ShardVersion: l.shardVersion, Grants: grants,
	}})
	if l.silentAt == 0 {
		l.silentAt = now + escrow.config.RecallTimeout
	}
	l.scheduleRetransmit(now)
}

func (l *link) scheduleRetransmit(now time.Duration) {
	l.shard.escrow.timers.ScheduleBy(&l.timer, now+max(l.retransmitInterval, minimumRetransmitInterval))
}

// retransmit repeats the collect, or the last grant of each unsettled account,
// which also polls for a lost report. A settled link has no timer.
func (l *link) retransmit(now time.Duration) {
	if l.host.State == Dead {
		return
	}
	l.retransmitInterval = min(max(2*l.retransmitInterval, minimumRetransmitInterval), maximumRetransmitInterval)
	if !l.isCollected {
		l.sendMessage(KindCollect, nil, now)
		return
	}
	for _, service := range l.shard.services {
		if account := service.ledger.findAccount(l); account != nil && !account.isSettled() {
			l.queueGrant(Grant{service.Record.Key, account.grant})
		}
	}
}
