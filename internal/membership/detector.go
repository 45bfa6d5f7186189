package membership

import (
	"cmp"
	"slices"
	"time"
)

// Heartbeat says that a RenewRequest arrived at some controller.
type Heartbeat struct {
	Name           string
	ProcessID      uint64
	WitnessVersion int64
}

// BuildHeartbeat returns what a controller passes to the Detector when the request arrives.
func (r RenewRequest) BuildHeartbeat() Heartbeat {
	return Heartbeat{Name: r.Name, ProcessID: r.ProcessID, WitnessVersion: r.WitnessVersion}
}

// Actions is the output of Detector.Tick. Any action may fail or be dropped: a
// later Tick repeats it while it is needed.
type Actions struct {
	// Writes are independent compare-and-swap operations on Record.Revision.
	Writes []Record
	// WitnessWrite, unless nil, is a compare-and-swap on its Revision.
	WitnessWrite *WitnessRecord
	Inspections  []Inspection
}

// Inspection is a request to send to a router. Pass it to ApplyInspection with the reply.
type Inspection struct {
	Router  Endpoint
	Request InspectRequest
	sentAt  time.Time
}

// Detector moves silent nodes through Suspect, Fenced and Dead, and maintains
// the witness set. A controller creates a new one whenever it becomes the
// leader. Before each Tick, the observed records must equal the store's content
// at one revision, which may be old.
type Detector struct {
	timing Timing
	// hosts and routers are sorted by name, which makes Tick deterministic.
	hosts, routers []*trackedNode
	nodesByName    map[string]*trackedNode
	witnesses      WitnessRecord
	// revision is the highest store revision observed.
	revision       int64
	tickedAt       time.Time
	nextInspection time.Time
	// Before isolatedUntil, the likely cause of silence is on the controllers'
	// side. Fencing hosts that the witnesses keep in service would turn that into
	// an outage, so a host becomes Suspect only if they do not hear it either.
	isolatedUntil time.Time
	// hasUnregisteredRouter is the last value of ObserveUnregisteredRouters.
	hasUnregisteredRouter bool
}

type trackedNode struct {
	Record
	// observedAt is when the Detector first saw this revision of the record.
	observedAt time.Time
	// silentSince is the time of the last heartbeat, or a later time before which heartbeats may have been missed.
	silentSince    time.Time
	witnessVersion int64
	// hasWaitingSuccessor means that another process has asked for the name since the last heartbeat.
	hasWaitingSuccessor bool
	// witnessHeardAt is the latest time at which a witness may have answered the
	// host, and inspectedAt the send time of the last answered query about it.
	witnessHeardAt time.Time
	inspectedAt    time.Time
	// evidence is set exactly for Suspect and Fenced hosts.
	evidence *evidence
}

// NewDetector returns a Detector that has observed nothing.
func NewDetector(timing Timing) *Detector {
	return &Detector{timing: timing, nodesByName: map[string]*trackedNode{}}
}

// ObserveNode applies a record that was read from the store before now.
func (d *Detector) ObserveNode(record Record, now time.Time) {
	node := d.nodesByName[record.Name]
	if node != nil && record.Revision <= node.Revision {
		return
	}
	if node == nil || node.Role != record.Role {
		node = d.trackNode(record)
	}
	if node.ProcessID != record.ProcessID {
		node.witnessVersion = 0
	}
	if node.State != record.State || node.Incarnation != record.Incarnation {
		node.silentSince = now
		d.nextInspection = now
	}
	node.Record, node.observedAt = record, now
	d.revision = max(d.revision, record.Revision)

	suspectRevision := record.getSuspectRevision()
	if record.Role != RoleHost || suspectRevision == 0 {
		node.evidence = nil
	} else if node.evidence == nil || node.evidence.suspectRevision != suspectRevision {
		node.evidence = newEvidence(suspectRevision, now)
	}
}

func (d *Detector) trackNode(record Record) *trackedNode {
	list, otherList := &d.hosts, &d.routers
	if record.Role != RoleHost {
		list, otherList = otherList, list
	}
	if previous := d.nodesByName[record.Name]; previous != nil {
		*otherList = slices.DeleteFunc(*otherList, func(node *trackedNode) bool { return node == previous })
	}
	node := &trackedNode{}
	index, _ := slices.BinarySearchFunc(*list, record.Name, func(node *trackedNode, name string) int { return cmp.Compare(node.Name, name) })
	*list = slices.Insert(*list, index, node)
	d.nodesByName[record.Name] = node
	return node
}

// ObserveWitnesses applies the witness record that was read from the store.
func (d *Detector) ObserveWitnesses(record WitnessRecord) {
	if record.Revision > d.witnesses.Revision {
		d.witnesses = record
		d.revision = max(d.revision, record.Revision)
	}
}

// ObserveUnregisteredRouters notes whether a router without a Record may send requests
// to hosts, as one from before a restore can. No report covers those requests.
func (d *Detector) ObserveUnregisteredRouters(hasAny bool) { d.hasUnregisteredRouter = hasAny }

// ObserveHeartbeat notes that a controller received a renewal at heardAt.
func (d *Detector) ObserveHeartbeat(heartbeat Heartbeat, heardAt time.Time) {
	node := d.nodesByName[heartbeat.Name]
	if node == nil {
		return
	}
	// A process that waits for the name must not keep its predecessor Active.
	node.hasWaitingSuccessor = node.ProcessID != heartbeat.ProcessID
	if !node.hasWaitingSuccessor {
		node.silentSince = maxTime(node.silentSince, heardAt)
		node.witnessVersion = max(node.witnessVersion, heartbeat.WitnessVersion)
	}
}

// Tick returns the actions that are due. Call it about every InspectInterval / 2.
func (d *Detector) Tick(now time.Time) Actions {
	if now.Sub(d.tickedAt) > d.timing.SuspectTimeout-d.timing.RenewInterval {
		// The Detector is new or was stalled, so the silence proves nothing.
		for _, node := range d.nodesByName {
			node.silentSince = now
		}
		d.isolatedUntil = maxTime(d.isolatedUntil, now.Add(d.timing.AdmissionLease))
	}
	d.tickedAt = now

	var actions Actions
	if d.isMajorityOverdue(now) {
		d.isolatedUntil = now.Add(2 * d.timing.AdmissionLease)
	}
	isIsolated := now.Before(d.isolatedUntil) && len(d.witnesses.Current.Members) > 0
	for _, host := range d.hosts {
		if state := d.computeHostState(host, isIsolated, now); state != host.State {
			actions.Writes = append(actions.Writes, host.withState(state))
		} else if openRequests, changed := d.sumOpenRequests(host, now); changed {
			write := host.Record
			write.OpenRequestsKnown, write.OpenRequests = true, openRequests
			actions.Writes = append(actions.Writes, write)
		}
	}
	for _, router := range d.routers {
		if state := d.computeRouterState(router, now); state != router.State {
			actions.Writes = append(actions.Writes, router.withState(state))
		} else if state == Removed && !router.OpenRequestsKnown && now.Sub(router.observedAt) >= d.timing.lostRequestLifetime() {
			write := router.Record
			write.OpenRequestsKnown = true
			actions.Writes = append(actions.Writes, write)
		}
	}
	actions.WitnessWrite = d.updateWitnesses(now)
	if !now.Before(d.nextInspection) {
		d.nextInspection = now.Add(d.timing.InspectInterval)
		actions.Inspections = d.buildInspections(isIsolated, now)
	}
	return actions
}

func (d *Detector) isOverdue(host *trackedNode, now time.Time) bool {
	return host.State == Active && now.Sub(host.silentSince) >= d.timing.SuspectTimeout-d.timing.RenewInterval
}

// isMajorityOverdue reports whether most Active hosts have missed a renewal.
func (d *Detector) isMajorityOverdue(now time.Time) bool {
	activeCount, overdueCount := 0, 0
	for _, host := range d.hosts {
		if host.State == Active {
			activeCount++
		}
		if d.isOverdue(host, now) {
			overdueCount++
		}
	}
	return 2*overdueCount > activeCount
}

func (d *Detector) computeHostState(host *trackedNode, isIsolated bool, now time.Time) State {
	switch host.State {
	case Active:
		silence := now.Sub(host.silentSince)
		if isIsolated && !host.DeclaredGone && !host.hasWaitingSuccessor {
			silence = host.inspectedAt.Sub(maxTime(host.silentSince, host.witnessHeardAt))
		}
		if silence >= d.timing.SuspectTimeout {
			return Suspect
		}
	case Suspect:
		if d.hasCommonInterval(host, host.evidence.withheld, d.timing.FenceDelay(), now) {
			return Fenced
		}
		if d.isRemovalDue(host, now) {
			return Removed
		}
	case Fenced:
		if d.hasCommonInterval(host, host.evidence.silent, d.timing.DeathDelay(), now) {
			return Dead
		}
		if d.isRemovalDue(host, now) {
			return Removed
		}
	case Dead:
		if host.RemovalRequested {
			return Removed
		}
	}
	return host.State
}

// isRemovalDue takes the operator's word in place of the witnesses that do not answer. It still
// waits for the survival deadline, because the instances of a paused host run until then.
func (d *Detector) isRemovalDue(host *trackedNode, now time.Time) bool {
	return host.DeclaredGone && now.Sub(maxTime(host.evidence.since, host.witnessHeardAt)) >= d.timing.DeathDelay()
}

func (d *Detector) computeRouterState(router *trackedNode, now time.Time) State {
	switch {
	case router.State == Active && now.Sub(router.silentSince) >= d.timing.SuspectTimeout:
		return Suspect
	case router.State == Suspect && d.isRouterRemovalDue(router, now), router.State == Dead && router.RemovalRequested:
		return Removed
	}
	return router.State
}

// isRouterRemovalDue needs DeclaredGone: a silent router may still have streams, and hosts close the sessions of a
// Removed one. A router that has begun its drain also gets DeathDelay to end them.
func (d *Detector) isRouterRemovalDue(router *trackedNode, now time.Time) bool {
	return router.DeclaredGone && (router.Phase != Stopping || now.Sub(router.silentSince) >= d.timing.DeathDelay())
}
