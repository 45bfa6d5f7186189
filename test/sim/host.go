package sim

import (
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// maxServiceCount bounds the services of a run.
const maxServiceCount = 8

// reachabilityTimeout repeats the constant of package peers.
const reachabilityTimeout = 150 * time.Millisecond

// host models the I/O around the production core.Core and membership.Lease.
type host struct {
	member
	hostProcess
	// restoreFailureProbability and isFull are faults of the machine, so they outlive a process.
	restoreFailureProbability float64
	isFull                    bool
	cpu                       cpuScheduler
	// segmentLossProbability applies to the host's sessions, in both directions.
	segmentLossProbability float64
	// downloadDelay is added to each restore.
	downloadDelay time.Duration
	// A retired machine has a successor with its name. A decommissioned one never starts again.
	isRetired, isDecommissioned bool
}

// hostProcess is the state that a crash loses.
type hostProcess struct {
	core        *core.Core
	suspender   *suspender // nil without options.hasSuspension
	output      core.Output
	nextTick    time.Duration
	incarnation int64
	isStopping  bool
	// heldGenerations has, for each shard that the core holds, the newest generation of its services.
	heldGenerations  map[uint32]int64
	hasSurvivalTimer bool

	sessions  []*session
	streams   map[gate.LeaseID]*stream
	instances []*instance
	// grantedSlots and openCounts are indexed like cluster.services. openCounts is measured in the instances.
	grantedSlots, openCounts [maxServiceCount]int
}

func (c *cluster) addHost(name string) *host {
	added := &host{member: c.newMember(name), cpu: cpuScheduler{events: &c.scheduler, coreCount: float64(max(1, c.coreCount)), speed: 1}}
	added.handleStatus, added.handleView = added.applyStatus, added.applyView
	c.hosts = append(c.hosts, added)
	added.start()
	return added
}

func (c *cluster) findHost(address string) *host {
	for _, host := range c.hosts {
		if host.address == address {
			return host
		}
	}
	return nil
}

func (h *host) start() {
	if h.isDecommissioned {
		return
	}
	config := core.NewDefaultConfig(h.name)
	config.Escrow, config.Gate.MaxParallelRestores = h.cluster.escrow, 4
	if h.cluster.coreCount > 0 {
		config.Gate.ScaleToMachine(h.cluster.coreCount)
	}
	core, err := core.New(config)
	if err != nil {
		panic(err)
	}
	h.hostProcess = hostProcess{core: core, streams: map[gate.LeaseID]*stream{}, heldGenerations: map[uint32]int64{}}
	h.startMembership(membership.RoleHost)
	if h.cluster.hasSuspension {
		h.suspender = newSuspender(h)
	}
	h.repeat(time.Second, func() {
		monitorSessions(&h.sessions, hostEnd)
		h.confirmReplicas()
		h.continueShutdown()
	})
}

// crash ends the process, and with it the instances.
func (h *host) crash() {
	h.killInstances()
	if h.suspender != nil {
		h.suspender.boots = nil
	}
	h.processID = 0
	h.cluster.checkHost(h)
}

// startShutdown is SIGTERM. The process restarts once it has drained and deregistered.
func (h *host) startShutdown() {
	h.schedule(0, func() {
		h.isStopping = true
		h.lease.AdvancePhase(membership.Stopping)
		h.suspender.update((*suspension.State).StartDrain)
		h.core.StartDrain(h.readClock())
		h.executeOutput()
	})
}

func (h *host) continueShutdown() {
	totals := h.core.GetTotals()
	switch {
	case !h.isStopping:
	case h.lease.BuildRenewRequest().Phase == membership.Stopped:
		h.crash()
		h.start()
	case totals.InstanceCount+totals.LeaseCount+totals.WaiterCount == 0 && h.suspender.isReadyToExit():
		h.lease.AdvancePhase(membership.Stopped)
		h.renewLease()
	}
}

func (h *host) applyStatus() {
	status := h.lease.Status()
	h.suspender.update(func(state *suspension.State, now time.Duration) {
		state.SetAdmissionDeadline(status.AdmissionDeadline.Sub(clockOrigin), status.Incarnation != h.incarnation, now)
	})
	h.incarnation = status.Incarnation
	h.core.SetIncarnation(status.Incarnation, h.readClock())
	h.core.SetAdmissionDeadline(status.AdmissionDeadline.Sub(clockOrigin))
	if !h.hasSurvivalTimer {
		h.runSurvivalTimer(h.lease)
	}
	h.executeOutput()
}

// runSurvivalTimer is the kernel's timer, so a pause of the process does not delay it.
func (h *host) runSurvivalTimer(lease *membership.Lease) {
	if h.lease != lease {
		return
	}
	deadline := lease.Status().SurvivalDeadline.Sub(clockOrigin)
	if h.hasSurvivalTimer = h.readClock() < deadline; h.hasSurvivalTimer {
		h.cluster.schedule(h.computeDelay(deadline), func() { h.runSurvivalTimer(lease) })
	} else {
		h.killInstances()
	}
}

// applyView follows the rules of clusterclient.Follower: a shard that leaves the
// scope is dropped only when the feed has passed the records that were pushed to it.
func (h *host) applyView(previous *storeState) {
	view := h.view
	update := core.Update{Layout: view.layout}
	var suspensionUpdate suspension.Update
	for index := previous.layout.Count; index < view.layout.Count; index++ {
		if generation, isHeld := h.heldGenerations[previous.layout.FindAncestor(index)]; isHeld {
			h.heldGenerations[index] = generation
		}
	}
	for _, record := range view.nodes {
		if record.Role == membership.RoleHost && record.Revision > previous.revision {
			encoded := wire.EncodeRecord(*record)
			update.Hosts, suspensionUpdate.Nodes = append(update.Hosts, core.ConvertHost(encoded)), append(suspensionUpdate.Nodes, encoded)
		}
	}
	for index := range view.shards {
		shard := &view.shards[index]
		heldGeneration, isHeld := h.heldGenerations[shard.Index]
		isInScope, wasInScope := shard.hasMember(h.name), index < len(previous.shards) && previous.shards[index].hasMember(h.name)
		if (isInScope || wasInScope) && shard.revision > previous.revision {
			update.Shards = append(update.Shards, shard.convert())
		}
		if !isInScope {
			if isHeld && heldGeneration <= view.revision {
				delete(h.heldGenerations, shard.Index)
				update.DroppedShards = append(update.DroppedShards, shard.Index)
			}
			continue
		}
		for _, record := range view.services {
			if view.findShard(record.Key) == shard && (!wasInScope || record.Generation > previous.revision) {
				update.Services = append(update.Services, core.ConvertService(record))
				suspensionUpdate.ServiceKeys = append(suspensionUpdate.ServiceKeys, record.Key)
				heldGeneration = max(heldGeneration, record.Generation)
			}
		}
		h.heldGenerations[shard.Index] = heldGeneration
	}
	h.cluster.logf("%s loads revision %d", h.address, view.revision)
	suspensionUpdate.Shards, suspensionUpdate.HasDroppedShards = update.Shards, len(update.DroppedShards) > 0
	h.suspender.update(func(state *suspension.State, now time.Duration) { state.ApplyUpdate(suspensionUpdate, now) })
	h.core.Apply(update, h.readClock())
	h.executeOutput()
}

// confirmReplicas reports the shards for which the host has caught up.
func (h *host) confirmReplicas() {
	for index := range h.view.shards {
		if slices.Contains(h.view.shards[index].Joining, h.name) {
			h.callStore(func(s *store) { s.confirmReplica(h.name, uint32(index)) })
		}
	}
}

// applyPush reports whether the host may confirm record.
func (h *host) applyPush(service *serviceHistory, record *clusterv1.ServiceRecord) bool {
	shard := h.view.findShard(service.key)
	if !shard.hasMember(h.name) {
		return h.view.revision >= record.Generation
	}
	h.heldGenerations[shard.Index] = max(h.heldGenerations[shard.Index], record.Generation)
	h.core.Apply(core.Update{Services: []gate.Record{core.ConvertService(record)}}, h.readClock())
	h.executeOutput()
	return h.core.IsRolloutComplete(service.key, h.readClock())
}

// executeOutput follows every call to the core.
func (h *host) executeOutput() {
	c := h.cluster
	for h.core.HasOutput() {
		h.core.TakeOutput(&h.output, h.readClock())
		for _, decision := range h.output.Decisions {
			h.handleDecision(h.streams[decision.Lease], decision)
		}
		for _, action := range h.output.Restores {
			h.restoreInstance(action)
		}
		for _, id := range h.output.Continuations {
			h.suspender.continueWake(h.findInstance(id))
		}
		for _, action := range h.output.Stops {
			h.stopInstance(action)
		}
		for _, request := range h.output.Samples {
			h.sampleInstance(request)
		}
		for _, envelope := range h.output.Messages {
			h.sendMessage(envelope)
		}
		for _, update := range h.output.HolderUpdates {
			c.logf("%s requests %+v", h.address, update)
			h.callStore(func(s *store) { s.updateHolders(h.name, update) })
		}
		if nextTick := h.output.NextTick; h.nextTick == 0 || nextTick < h.nextTick {
			h.nextTick = nextTick
			h.schedule(h.computeDelay(nextTick), func() {
				if h.nextTick == nextTick {
					h.nextTick = 0
					c.statistics[TickCount]++
					h.core.Tick(h.readClock())
					h.executeOutput()
				}
			})
		}
	}
	c.checkHost(h)
}

func (h *host) sendMessage(envelope escrow.Envelope) {
	c := h.cluster
	isForSuspension := suspension.IsOwnKind(envelope.Message.Kind)
	if isForSuspension {
		c.statistics[SuspensionMessageCount]++
	} else {
		c.statistics[MessageCount]++
	}
	target := c.findHost(h.view.findNode(envelope.To).ClusterAddress)
	if target == nil {
		return
	}
	if envelope.ChecksReachability && (!target.isRunning() || !h.isConnectedTo(target.machine)) {
		h.schedule(reachabilityTimeout, func() { h.core.Receive(envelope.To, escrow.Message{Kind: escrow.KindUnreachable}, h.readClock()) })
	}
	deliver := func() {
		if c.trace != nil {
			c.logf("%s receives from %s: %+v", target.address, h.address, envelope.Message)
		}
		if isForSuspension {
			target.suspender.receiveMessage(h.name, envelope.Message)
		}
		target.core.Receive(h.name, envelope.Message, target.readClock())
		target.executeOutput()
	}
	if c.interceptMessage == nil || !c.interceptMessage(envelope, deliver) {
		h.sendDatagram(target.machine, deliver)
	}
}
