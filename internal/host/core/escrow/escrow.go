package escrow

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/naming"
)

// Update is a batch of stored records. Hosts and Shards must come from one
// ordered feed: a record of store revision V implies that every change up to V
// in this host's scope is in this Update or an earlier one. Services may run
// ahead of the feed. Duplicates are ignored. The records' slices and maps are retained.
type Update struct {
	// Layout must be set in the first Update, and together with the Shards of each split.
	Layout   naming.ShardLayout
	Hosts    []Host
	Shards   []Shard
	Services []gate.Record
	// DroppedShards lists the shards whose services are to be forgotten. It is applied last.
	DroppedShards []uint32
}

// Actions holds what the caller must send. Both kinds are best effort.
type Actions struct {
	// Messages may be lost, duplicated or reordered.
	Messages []Envelope
	// HolderUpdates go to a controller. The result arrives as a shard record.
	HolderUpdates []HolderUpdate
}

// Escrow is one host's part of the protocol, as the home of some shards and a
// holder of others. It owns the table of services and sets their grants in the gate.
type Escrow struct {
	name    string
	config  Config
	gate    *gate.Gate
	timers  *timerheap.Heap
	actions *Actions

	incarnation int64
	layout      naming.ShardLayout
	// The slices repeat the maps in insertion order, which keeps runs reproducible.
	hosts     map[string]*Host
	hostList  []*Host
	shards    map[uint32]*shard
	shardList []*shard
	services  map[string]*service

	// lastSequence numbers both grants and reports.
	lastSequence uint64
	// unreachableUntil is the expiry of each host's latest KindUnreachable.
	unreachableUntil map[string]time.Duration

	// The work that Flush does, in this order.
	dirtyServices []*service
	sendingLinks  []*link
	sendingShards []*shard
}

// New returns the escrow of the host name, which schedules on timers and appends to actions.
func New(name string, config Config, gate *gate.Gate, timers *timerheap.Heap, actions *Actions) *Escrow {
	return &Escrow{
		name: name, config: config, gate: gate, timers: timers, actions: actions,
		hosts: map[string]*Host{}, shards: map[uint32]*shard{}, services: map[string]*service{},
		unreachableUntil: map[string]time.Duration{},
	}
}

// IsMember reports whether the feed has reached this incarnation's registration and has not shown it fenced.
func (e *Escrow) IsMember() bool {
	self := e.hosts[e.name]
	return self != nil && e.incarnation != 0 && self.Incarnation == e.incarnation && self.State < Fenced
}

// IsDraining reports whether this host's record asks it to drain.
func (e *Escrow) IsDraining() bool { return e.IsMember() && e.hosts[e.name].Draining }

// SetIncarnation starts an incarnation, which has no grants and no ledgers.
func (e *Escrow) SetIncarnation(incarnation int64, now time.Duration) {
	if incarnation <= e.incarnation {
		return
	}
	e.incarnation = incarnation
	for _, shard := range e.shardList {
		shard.stepDown(now)
		for _, service := range shard.services {
			e.gate.SetGrant(&service.Service, gate.Grant{}, now)
		}
		shard.needsInventory = true
		shard.updateRole(now)
	}
}

// Apply loads the records of update.
func (e *Escrow) Apply(update Update, now time.Duration) {
	splitShards := e.splitShards(update.Layout, now)
	for _, record := range update.Hosts {
		if host := e.getOrCreateHost(record.Name); record.Version > host.Version {
			*host = record
		}
	}
	if e.layout.Count == 0 {
		return
	}
	for _, record := range update.Shards {
		e.getOrCreateShard(record.Index).setRecord(record, now)
	}
	for _, shard := range splitShards {
		if !shard.isLoaded { // This host has left the shard since the split.
			shard.leaveShard(now)
		}
	}
	for _, record := range update.Services {
		service := e.getOrCreateService(record.Key)
		e.gate.SetRecord(&service.Service, record, now)
		if ledger := service.ledger; ledger != nil && ledger.recoveredVersion < service.Record.CapVersion {
			ledger.recoverSlots(service.Record.ConvertSlots(ledger.recoveredSlots, ledger.recoveredVersion), service.Record.CapVersion)
		}
		if service.ledger != nil || service.appliedSequence != 0 {
			service.lacksRecord, service.isReportDue = false, true
			service.MarkDirty()
		}
	}
	for _, index := range update.DroppedShards {
		e.getOrCreateShard(index).unload(now)
	}
	if len(update.Hosts) > 0 {
		for _, shard := range e.shardList {
			shard.updateRole(now)
		}
		return
	}
	for _, record := range update.Shards {
		e.shards[record.Index].updateRole(now)
	}
}

// Receive handles a message from the authenticated host sender.
func (e *Escrow) Receive(sender string, message Message, now time.Duration) {
	if message.Kind == KindUnreachable {
		e.unreachableUntil[sender] = now + silenceTimeout
		return
	}
	shard := e.shards[message.Shard]
	if shard == nil || !shard.isLoaded || sender == e.name {
		return
	}
	switch message.Kind {
	case KindCollect, KindGrant:
		shard.receiveFromHome(sender, message, now)
	case KindInventory, KindReport:
		link := shard.findLink(sender)
		if link == nil && !slices.Contains(shard.earlySenders, sender) {
			shard.earlySenders = append(shard.earlySenders, sender)
		}
		if link != nil && message.Ballot == shard.promise && message.HolderIncarnation == link.incarnation {
			link.receiveReports(message, now)
		}
	}
}

// NeedsFlush reports whether Flush has work to do.
func (e *Escrow) NeedsFlush() bool {
	return len(e.dirtyServices)+len(e.sendingLinks)+len(e.sendingShards) > 0
}

// Flush processes the services that changed, and emits one message per shard and peer.
func (e *Escrow) Flush(now time.Duration) {
	// Balancing a ledger may mark further services dirty.
	for i := 0; i < len(e.dirtyServices); i++ {
		service := e.dirtyServices[i]
		service.isDirty = false
		switch {
		case e.services[service.Record.Key] != service:
		case service.ledger != nil:
			service.balanceLedger(now)
		default:
			service.queueReport(now)
		}
	}
	for _, link := range e.sendingLinks {
		link.sendGrants(now)
	}
	for _, shard := range e.sendingShards {
		shard.sendReports(KindReport, shard.pendingReports)
		shard.pendingReports, shard.isHomeOverdue = nil, false
	}
	e.dirtyServices, e.sendingLinks, e.sendingShards = e.dirtyServices[:0], e.sendingLinks[:0], e.sendingShards[:0]
}

// FindService returns the row of the service key, or nil unless this host holds the service.
func (e *Escrow) FindService(key string) *gate.Service {
	if service := e.services[key]; service != nil && service.shard.isLoaded {
		return &service.Service
	}
	return nil
}

// FindHome returns the name of the home of the service key, if this host knows it,
// and whether this host is that home and has taken over.
func (e *Escrow) FindHome(key string) (name string, isThisHost bool) {
	shard := e.findShard(key)
	if shard == nil {
		return "", false
	}
	return shard.homeName, shard.isHome
}

// Promise is the highest ballot that a host has seen for a shard.
type Promise struct {
	Ballot Ballot
	// IsHome means that the ballot is the host's own, and that it has taken over.
	IsHome bool
}

// FindPromise returns the promise for the shard of the service key, also after this host has left it.
func (e *Escrow) FindPromise(key string) Promise {
	if shard := e.findShard(key); shard != nil {
		return Promise{Ballot: shard.promise, IsHome: shard.isHome}
	}
	return Promise{}
}

func (e *Escrow) findShard(key string) *shard {
	if e.layout.Count == 0 {
		return nil
	}
	return e.shards[e.layout.FindShard(key)]
}

// HasPendingGrant reports whether this host is the home of the service key and a responsive
// replica has yet to confirm its first slots. Until then, the service depends on the home alone.
func (e *Escrow) HasPendingGrant(key string, now time.Duration) bool {
	service := e.services[key]
	return service != nil && service.ledger != nil && slices.ContainsFunc(service.ledger.accounts, func(a *account) bool {
		hasRecord := a.report.CapVersion >= service.Record.CapVersion
		isPending := a.report.LacksRecord && !hasRecord || !a.isAcknowledged() && a.grant.Slots > 0 && (a.report.Slots == 0 || !hasRecord)
		return isPending && service.shard.isReplica(a.link.host.Name) && !a.link.hasFailed(now)
	})
}

// CountServices returns the number of rows in the service table.
func (e *Escrow) CountServices() int { return len(e.services) }

// CountHomes returns the number of shards whose ledger this host keeps.
func (e *Escrow) CountHomes() (homeCount int) {
	for _, shard := range e.shardList {
		if shard.isHome {
			homeCount++
		}
	}
	return homeCount
}

func (e *Escrow) getOrCreateHost(name string) *Host {
	if e.hosts[name] == nil {
		e.hosts[name] = &Host{Name: name, State: Suspect}
		e.hostList = append(e.hostList, e.hosts[name])
	}
	return e.hosts[name]
}

func (e *Escrow) getOrCreateShard(index uint32) *shard {
	if e.shards[index] == nil {
		created := &shard{escrow: e, record: Shard{Index: index}}
		created.timer.Fire = created.updateRecord
		e.shards[index] = created
		e.shardList = append(e.shardList, created)
	}
	return e.shards[index]
}

// getOrCreateService returns the row of key. A row that a peer's message creates
// before the record arrives has generation zero, no revisions and cap zero.
func (e *Escrow) getOrCreateService(key string) *service {
	if existing := e.services[key]; existing != nil {
		return existing
	}
	shard := e.getOrCreateShard(e.layout.FindShard(key))
	created := &service{shard: shard, appliedSequence: shard.sequenceFloor}
	created.Record.Key, created.Observer = key, created
	if shard.isHome {
		created.ledger = &ledger{}
	}
	e.services[key] = created
	shard.services = append(shard.services, created)
	return created
}
