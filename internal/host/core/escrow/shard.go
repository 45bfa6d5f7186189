package escrow

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// shard is this host's state for one shard. It outlives the host's membership
// in the shard, so that the promise is never forgotten.
type shard struct {
	escrow   *Escrow
	record   Shard
	isLoaded bool
	services []*service
	timer    timerheap.Timer

	// promise is the highest ballot seen, and homeName its home. Messages of lower ballots are ignored.
	promise  Ballot
	homeName string
	isHome   bool

	// The state of a holder.
	needsInventory bool
	pendingReports []Report
	// isHomeOverdue is the Envelope.ChecksReachability of pendingReports.
	isHomeOverdue bool
	// sequenceFloor is the highest grant applied to a row that has been unloaded.
	// New rows start from it, so that a duplicate is not applied a second time.
	sequenceFloor uint64

	// The state of a home. links follows the order of ListMembers.
	links              []*link
	linkedVersion      int64 // the version of record that links reflects
	nextHolderUpdateAt time.Duration
	// earlySenders has the hosts whose messages arrived before the record that lists them, and were dropped.
	earlySenders []string
}

// ListMembers returns the hosts that may have grants, in order of preference.
func (s *Shard) ListMembers() []string {
	var names []string
	for _, name := range slices.Concat([]string{s.Home, s.Standby}, s.Replicas, s.Holders) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (s *shard) isReplica(name string) bool { return slices.Contains(s.record.Replicas, name) }

func (s *shard) setRecord(record Shard, now time.Duration) {
	if record.Version < s.record.Version || record.Version == s.record.Version && s.isLoaded {
		return
	}
	s.record = record
	s.nextHolderUpdateAt = 0
	for _, service := range s.services {
		if service.lacksRecord {
			service.lacksRecord = false
			service.MarkDirty()
		}
	}
	if !slices.Contains(record.ListMembers(), s.escrow.name) {
		s.leaveShard(now)
	} else if !s.isLoaded {
		s.isLoaded, s.needsInventory = true, true
	}
}

// leaveShard stops admission, because deploys no longer wait for this host.
func (s *shard) leaveShard(now time.Duration) {
	s.stepDown(now)
	s.isLoaded = false
	for _, service := range s.services {
		s.escrow.gate.SetGrant(&service.Service, gate.Grant{}, now)
	}
}

func (s *shard) unload(now time.Duration) {
	s.leaveShard(now)
	for _, service := range s.services {
		s.sequenceFloor = max(s.sequenceFloor, service.appliedSequence)
		service.stopMonitor()
		s.escrow.gate.RemoveService(&service.Service, now)
		delete(s.escrow.services, service.Record.Key)
	}
	s.services = nil
}

// updateRole makes this host the home or a holder, as the records and the promise require.
func (s *shard) updateRole(now time.Duration) {
	escrow := s.escrow
	if !s.isLoaded {
		return
	}
	s.raisePromise(Ballot{s.record.Epoch, escrow.getOrCreateHost(s.record.Home).Incarnation}, s.record.Home, now)
	switch {
	case !escrow.IsMember():
		s.stepDown(now)
	case s.homeName == escrow.name:
		isTakeover := !s.isHome
		if isTakeover {
			s.takeOver(now)
		}
		s.updateLinks(isTakeover, now)
	case s.needsInventory:
		// The home's collect may have arrived before the record, so do not wait for its retransmission.
		s.sendInventory(now)
	}
}

func (s *shard) raisePromise(ballot Ballot, homeName string, now time.Duration) {
	if !ballot.IsAfter(s.promise) {
		return
	}
	s.stepDown(now)
	s.promise, s.homeName = ballot, homeName
	s.needsInventory, s.sequenceFloor = true, 0
	for _, service := range s.services {
		service.appliedSequence, service.lacksRecord = 0, false
		service.clearSignals(now)
	}
}

// takeOver starts a ledger for each service. The host's own grant is the first recovered slots.
func (s *shard) takeOver(now time.Duration) {
	s.isHome = true
	for _, service := range s.services {
		service.ledger = &ledger{}
		service.ledger.recoverSlots(service.GetGrant().Slots, service.Record.CapVersion)
		service.stopMonitor()
		service.inheritSpread(now)
		service.MarkDirty()
	}
}

// stepDown discards the ledgers. The gate keeps the slots that were not granted
// to others, and serves from them until the next home lowers its grant.
func (s *shard) stepDown(now time.Duration) {
	if !s.isHome {
		return
	}
	s.isHome = false
	for _, link := range s.links {
		link.close()
	}
	s.links = nil
	for _, service := range s.services {
		service.stopRounds()
		service.ledger = nil
		service.clearSignals(now)
	}
	s.escrow.timers.Cancel(&s.timer)
}

// clearSignals keeps only the slots of the grant, because the next home knows nothing else of it.
func (s *service) clearSignals(now time.Duration) {
	s.shard.escrow.gate.SetGrant(&s.Service, gate.Grant{Slots: s.GetGrant().Slots}, now)
}

// resolveService returns the row of a key that a peer names, or nil if the key belongs to another shard.
func (s *shard) resolveService(key string) *service {
	if s.escrow.layout.FindShard(key) != s.record.Index {
		return nil
	}
	return s.escrow.getOrCreateService(key)
}
