package escrow

import (
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

const (
	// A message is repeated after roundInterval, and then with exponential back-off up to maxRetransmitInterval.
	maxRetransmitInterval = time.Second
	// silenceTimeout is how long a home or holder waits for a message before it stops counting on its peer.
	silenceTimeout = gate.StalledSlotTimeout
	// FailureTimeout is the silence after which all slots of a holder count as used.
	FailureTimeout = 3 * time.Second
)

// link is the home's state for one holder of one shard.
type link struct {
	shard *shard
	host  *Host
	// incarnation and hostVersion are those of the host record that the link has processed.
	incarnation int64
	hostVersion int64
	// shardVersion is a version of the shard record since which the holder has been listed for all of scope without a gap.
	shardVersion int64
	// scope omits the services from which a HolderUpdate in flight may remove the holder.
	scope scope

	// isBounded means that the accounts cover every request that the holder may have open.
	isBounded bool
	// isCollected means that this incarnation has promised the ballot and sent its inventory.
	isCollected bool

	pendingGrants      []Grant
	timer              timerheap.Timer
	retransmitInterval time.Duration
	// overdueSequence is the escrow's lastSequence when timer last fired. Later grants are too recent to repeat.
	overdueSequence uint64
	// silentAt is silenceTimeout after the oldest unanswered message, or zero.
	silentAt time.Duration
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
	for _, name := range s.record.ListMembers() {
		if name == s.escrow.name {
			continue
		}
		current := s.findLink(name)
		if current == nil {
			current = &link{shard: s, host: s.escrow.getOrCreateHost(name), isBounded: !isTakeover}
			current.timer.Fire = current.retransmit
		}
		if isTakeover || s.linkedVersion != s.record.Version {
			current.updateScope()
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
	if hasChanged || isTakeover || s.linkedVersion != s.record.Version {
		s.linkedVersion, s.earlySenders = s.record.Version, nil
		s.balanceAll()
		s.escrow.timers.ScheduleBy(&s.timer, now)
	}
}

// updateScope follows a new shard record, which has ended every HolderUpdate in flight.
func (l *link) updateScope() {
	record := &l.shard.record
	listed := record.findScope(l.host.Name)
	if listed.isUnrestricted != l.scope.isUnrestricted || !slices.Equal(listed.keys, l.scope.keys) {
		l.scope, l.shardVersion = listed, record.Version
	}
}

func (s *shard) balanceAll() {
	for _, service := range s.services {
		service.MarkDirty()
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

// startCollection asks for the inventory. A holder also sends it unprompted, and if both hosts
// dial, the home has two TLS handshakes. So it first waits for the holders of a spread, which are many.
func (l *link) startCollection(now time.Duration) {
	if l.scope.isUnrestricted || slices.Contains(l.shard.earlySenders, l.host.Name) {
		l.retransmit(now)
		return
	}
	l.silentAt = now + silenceTimeout
	l.shard.escrow.timers.ScheduleBy(&l.timer, l.silentAt)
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

// hasFailed is false for a holder that may only have stalled. Requests then wait for its slots.
func (l *link) hasFailed(now time.Duration) bool {
	return l.host.State != Active || l.silentAt != 0 && now >= l.silentAt-silenceTimeout+FailureTimeout
}

// canReceiveSlots is false outside scope: deploys of the service key, and the next home, may not wait for the holder.
func (l *link) canReceiveSlots(key string, now time.Duration) bool {
	return l.isCollected && l.scope.contains(key) && !l.isSilent(now)
}

func (l *link) receiveReports(message Message, now time.Duration) {
	isInventory := message.Kind == KindInventory && !l.isCollected
	if l.host.State == Dead || !l.isCollected && !isInventory {
		return
	}
	if isInventory || l.silentAt != 0 && now >= l.silentAt {
		l.shard.balanceAll()
	}
	l.silentAt = 0
	// If the host record already bounds the holder, an earlier home may have reused its slots.
	canRecover := isInventory && !l.isBounded
	if isInventory {
		l.close()
		l.isCollected, l.isBounded = true, true
		for _, service := range l.shard.services {
			if service.findMember(l.host) != nil {
				service.ledger.rounds.isUrgent = true
			}
		}
	}
	for _, report := range message.Reports {
		service := l.shard.resolveService(report.Service)
		if service == nil {
			continue
		}
		if canRecover {
			service.ledger.recoverSlots(report.Slots, report.CapVersion)
		}
		service.acceptReport(service.ledger.getOrCreateAccount(l), report, message.ReportSequence, now)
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
		l.silentAt = now + silenceTimeout
	}
	l.scheduleRetransmit(now)
}

func (l *link) scheduleRetransmit(now time.Duration) {
	l.shard.escrow.timers.ScheduleBy(&l.timer, now+max(l.retransmitInterval, roundInterval))
}

// retransmit repeats the collect, or the last grant of each account that is not quiescent,
// which also polls for a lost report. A link without either has no timer.
func (l *link) retransmit(now time.Duration) {
	if l.host.State == Dead {
		return
	}
	l.retransmitInterval = min(max(2*l.retransmitInterval, roundInterval), maxRetransmitInterval)
	if !l.isCollected {
		l.sendMessage(KindCollect, nil, now)
		return
	}
	for _, service := range l.shard.services {
		switch account := service.ledger.findAccount(l); {
		case account == nil || account.isQuiescent():
		case account.grant.Sequence <= l.overdueSequence:
			l.queueGrant(Grant{service.Record.Key, account.grant})
		default:
			l.scheduleRetransmit(now)
		}
	}
	l.overdueSequence = l.shard.escrow.lastSequence
}
