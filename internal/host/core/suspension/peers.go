package suspension

import (
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// A probe is a KindMarkQuery without a service. Its answer shows that the host is reachable, and carries its run clock.
// Unanswered probes are counted instead of elapsed time, so a pause of this process is no evidence against another.
const (
	probeInterval = time.Second
	// unresponsiveProbeCount includes the probe that has just been sent.
	unresponsiveProbeCount = 3
)

// maxProbeCounts has the states in which a host may admit requests. Each count leaves the controllers time to move a
// failed host to the next state: otherwise the loss of a zone would make every other host resume and stop all its
// instances at once.
var maxProbeCounts = map[clusterv1.NodeState]int{
	clusterv1.NodeState_NODE_STATE_ACTIVE: 5, clusterv1.NodeState_NODE_STATE_SUSPECT: 15,
}

// peer is what this host knows about another. All but name and record describe the process of record.
type peer struct {
	name   string
	record *clusterv1.NodeRecord // nil until the feed has it
	// runClock is the highest run clock that has arrived.
	runClock             uint64
	unansweredProbeCount int
	// needsProbe asks for probes until the next answer, even if no proof depends on the host.
	needsProbe bool
	// needsFinalMarks means that the host has sent a query, and has not acknowledged this process's KindFinalMarks.
	needsFinalMarks bool
	// finalMarks is the content of the KindFinalMarks of the process finalProcessID, which may have been replaced.
	finalMarks     map[string]uint64
	finalProcessID uint64
}

func (p *peer) isDead() bool { return p.record.GetState() >= clusterv1.NodeState_NODE_STATE_DEAD }

func (p *peer) mayAdmit() bool { return maxProbeCounts[p.record.GetState()] > 0 }

// isUnresponsive is also true for a host whose release has no run marks.
func (p *peer) isUnresponsive() bool { return p.unansweredProbeCount >= unresponsiveProbeCount }

// isPartitioned reports whether the host may start the service although its notices cannot arrive.
func (p *peer) isPartitioned() bool {
	return p.mayAdmit() && p.unansweredProbeCount > maxProbeCounts[p.record.GetState()]
}

func (p *peer) isSender(message escrow.Message) bool {
	return message.ProcessID != 0 && message.ProcessID == p.record.GetProcessId()
}

func (p *peer) recordMessage(message escrow.Message) {
	if !p.isSender(message) {
		return
	}
	p.runClock = max(p.runClock, message.RunClock)
	if message.Kind == escrow.KindMarkAnswer {
		p.unansweredProbeCount, p.needsProbe = 0, false
	}
}

// peerTable has every host that the records or a message have named, including this one.
type peerTable struct {
	state  *State
	byName map[string]*peer
	// list repeats byName in insertion order, which keeps runs reproducible.
	list       []*peer
	probeTimer timerheap.Timer
	// isDrainedWithoutSuccessor marks a drain that moves no home. In any other drain, the
	// move must precede the stops, so that their notices reach the new home.
	isDrainedWithoutSuccessor bool
}

func (t *peerTable) getOrCreatePeer(name string) *peer {
	if t.byName[name] == nil {
		t.byName[name] = &peer{name: name}
		t.list = append(t.list, t.byName[name])
	}
	return t.byName[name]
}

func (t *peerTable) applyRecords(update Update, now time.Duration) {
	for _, record := range update.Nodes {
		if record.Role != clusterv1.NodeRole_NODE_ROLE_HOST {
			continue
		}
		changed := t.getOrCreatePeer(record.Name)
		if changed.record != nil && changed.record.ProcessId != record.ProcessId {
			changed.runClock, changed.needsFinalMarks = 0, false
		}
		if changed.record.GetIncarnation() != record.Incarnation {
			changed.unansweredProbeCount = 0
		}
		changed.record = record
	}
	if len(update.Nodes) > 0 {
		isActive := func(p *peer) bool { return p.record.GetState() == clusterv1.NodeState_NODE_STATE_ACTIVE }
		hasSuccessor := slices.ContainsFunc(t.list, func(p *peer) bool {
			return isActive(p) && !p.record.Draining && p.record.Problem == ""
		})
		self := t.getOrCreatePeer(t.state.config.Name)
		t.isDrainedWithoutSuccessor = isActive(self) && self.record.Draining && !hasSuccessor
	}
	// A new home has received no notice of the earlier runs on other hosts, so it needs their run clocks before its
	// first start.
	for _, shard := range update.Shards {
		if shard.Home != t.state.config.Name {
			continue
		}
		for _, name := range shard.ListMembers() {
			if member := t.getOrCreatePeer(name); name != shard.Home && !member.isDead() {
				member.needsProbe = true
				t.state.sendMessage(name, escrow.Message{Kind: escrow.KindMarkQuery})
				t.state.timers.ScheduleBy(&t.probeTimer, now+probeInterval)
			}
		}
	}
}

// startProbes follows the addition of a dependency to a proof.
func (t *peerTable) startProbes(now time.Duration) {
	t.state.timers.ScheduleBy(&t.probeTimer, now+probeInterval)
}

// sendProbes sends one probe to each host on which a proof depends, however many services they share.
func (t *peerTable) sendProbes(now time.Duration) {
	isRequired := map[*peer]bool{}
	for _, instance := range t.state.instances {
		for _, required := range instance.proof.dependencies {
			isRequired[required.peer] = true
		}
	}
	hasPartition := false
	for _, probed := range t.list {
		probed.needsProbe = probed.needsProbe && !probed.isDead()
		if isRequired[probed] || probed.needsProbe {
			probed.unansweredProbeCount++
			probed.needsProbe = true
			hasPartition = hasPartition || isRequired[probed] && probed.isPartitioned()
			t.state.sendMessage(probed.name, escrow.Message{Kind: escrow.KindMarkQuery})
			t.startProbes(now)
		}
	}
	if hasPartition {
		t.state.advanceServices(now)
	}
}

// receiveFinalMarks leaves the marks to proof.applyRecords. Only the record of the process's end shows
// that no home has moved in the meantime, since the feed is ordered.
func (t *peerTable) receiveFinalMarks(from *peer, message escrow.Message) {
	if from.isSender(message) {
		from.finalMarks, from.finalProcessID = message.FinalMarks, message.ProcessID
		t.state.sendMessage(from.name, escrow.Message{Kind: escrow.KindFinalMarksAcknowledgement, StartSequence: message.ProcessID})
	}
}

func (t *peerTable) deleteUsedFinalMarks() {
	for _, known := range t.list {
		if known.isDead() || known.record.GetProcessId() != known.finalProcessID {
			known.finalMarks, known.finalProcessID = nil, 0
		}
	}
}

// listFinalMarkReceivers omits the hosts that have no suspended instance, because they are fenced or exit too.
func (t *peerTable) listFinalMarkReceivers() []*peer {
	return slices.DeleteFunc(slices.Clone(t.list), func(p *peer) bool {
		return !p.needsFinalMarks || !p.mayAdmit() || p.finalProcessID != 0
	})
}
