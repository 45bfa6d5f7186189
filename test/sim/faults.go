package sim

import (
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/membership"
)

// maxHostMachines keeps the machines within the bits of machine.blockedTargets.
const maxHostMachines = 12

// gracefulChanges may happen in a run without faults.
var gracefulChanges = []func(*cluster){
	(*cluster).deployRandomly, (*cluster).deployRandomly, (*cluster).deployRandomly, (*cluster).moveRandomHome, (*cluster).joinHost,
	(*cluster).splitRandomShards,
}

var faults = slices.Concat(gracefulChanges, []func(*cluster){
	(*cluster).crashRandomHost, (*cluster).crashRandomHost, (*cluster).isolateRandomHost, (*cluster).isolateRandomHost,
	(*cluster).isolateRandomHost, (*cluster).pauseRandomHost, (*cluster).pauseRandomMachine, (*cluster).partitionRandomly,
	(*cluster).crashRandomRouter, (*cluster).crashRandomController, (*cluster).stopStore, (*cluster).degradeNetwork,
	(*cluster).stallRandomFeed, (*cluster).stallRandomFeed, (*cluster).fillRandomHost, (*cluster).fillRandomHost,
	(*cluster).breakRandomInstances, (*cluster).replaceRandomMachine, (*cluster).drainRandomHost, (*cluster).moveRandomHome,
})

// drawFaultDuration covers the three regimes: below the admission lease, below the survival timeout, and above it.
func (c *cluster) drawFaultDuration() time.Duration {
	return c.drawDuration(drawElement(c, time.Second, 8*time.Second, 20*time.Second, 60*time.Second))
}

// injectFault logs a fault and runs repair after a random duration, or when the cluster heals.
func (c *cluster) injectFault(description string, repair func()) {
	c.logf("fault: %s", description)
	c.statistics[FaultCount]++
	isRepaired := false
	repairOnce := func() {
		if !isRepaired {
			isRepaired = true
			c.logf("repair: %s", description)
			repair()
		}
	}
	c.repairs = append(c.repairs, repairOnce)
	c.schedule(c.drawFaultDuration(), repairOnce)
}

func (c *cluster) repairAllFaults() {
	for _, repair := range c.repairs {
		repair()
	}
	c.network = networkConditions{maxDelay: time.Millisecond}
}

func (c *cluster) findHome(service *serviceHistory) *host {
	return c.findRegisteredHost(c.store.current.findShard(service.key).Home)
}

func (c *cluster) findRegisteredHost(name string) *host {
	return c.findHost(c.store.current.findNode(name).ClusterAddress)
}

// drawHost prefers homes, where a fault has most effect.
func (c *cluster) drawHost() *host {
	if home := c.findHome(drawElement(c, c.services...)); home != nil && c.drawBool(0.5) {
		return home
	}
	return drawElement(c, c.hosts...)
}

func (c *cluster) crashProcess(m *machine, crash, start func()) {
	if m.isRunning() {
		crash()
		m.hasPower = c.drawBool(0.5)
		c.injectFault(fmt.Sprintf("%s crashes, power=%v", m.address, m.hasPower), start)
	}
}

// crashRandomHost restarts with the same or an empty disk. A host stores no protocol state, so an old disk is the same disk.
func (c *cluster) crashRandomHost() {
	h := c.drawHost()
	c.crashProcess(h.machine, h.crash, func() {
		if c.drawBool(0.3) {
			h.eraseDisk()
		}
		h.start()
	})
}

func (c *cluster) crashRandomRouter() {
	r := drawElement(c, c.routers...)
	c.crashProcess(r.machine, r.crash, func() {
		if c.drawBool(0.3) {
			r.eraseDisk()
			r.savedView = nil
		}
		r.start()
	})
}

func (c *cluster) crashRandomController() {
	controller := drawElement(c, c.controllers...)
	c.crashProcess(controller.machine, func() { controller.processID = 0 }, controller.start)
}

func (c *cluster) stopStore() {
	c.store.hasPower = false
	c.injectFault("the store loses its quorum", func() { c.store.hasPower = true })
}

func (c *cluster) pauseMachine(m *machine) {
	// Deferred events are already scheduled for pausedUntil, so a pause cannot end early.
	m.pausedUntil = max(m.pausedUntil, min(c.now+c.drawFaultDuration(), c.faultsEndAt))
	c.injectFault(fmt.Sprintf("%s is paused until %v", m.address, m.pausedUntil), func() {})
}

func (c *cluster) pauseRandomHost()    { c.pauseMachine(c.drawHost().machine) }
func (c *cluster) pauseRandomMachine() { c.pauseMachine(drawElement(c, c.machines[1:]...)) }

// blockPaths drops packets from sources to targets, and back unless isOneWay. It returns the repair.
func blockPaths(sources, targets []*machine, isOneWay bool) (unblock func()) {
	forEachPath := func(change func(source, target *machine)) {
		for _, source := range sources {
			for _, target := range targets {
				change(source, target)
				if !isOneWay {
					change(target, source)
				}
			}
		}
	}
	forEachPath((*machine).blockTarget)
	return func() {
		forEachPath(func(source, target *machine) { source.blockedTargets &^= 1 << target.index })
	}
}

func (c *cluster) injectPartition(sides [2][]*machine) {
	if c.drawBool(0.5) {
		sides[0], sides[1] = sides[1], sides[0]
	}
	isOneWay := c.drawBool(0.3)
	c.injectFault(fmt.Sprintf("partition %v from %v, one_way=%v", sides[0], sides[1], isOneWay), blockPaths(sides[0], sides[1], isOneWay))
}

func (c *cluster) partitionRandomly() {
	var sides [2][]*machine
	for _, m := range c.machines {
		if side := c.random.IntN(3); side < len(sides) {
			sides[side] = append(sides[side], m)
		}
	}
	c.injectPartition(sides)
}

// listMachines returns the machines of the selected roles.
func (c *cluster) listMachines(hasControllers, hasRouters, hasHosts bool) (machines []*machine) {
	for i := 0; hasControllers && i < len(c.controllers); i++ {
		machines = append(machines, c.controllers[i].machine)
	}
	for i := 0; hasRouters && i < len(c.routers); i++ {
		machines = append(machines, c.routers[i].machine)
	}
	for i := 0; hasHosts && i < len(c.hosts); i++ {
		machines = append(machines, c.hosts[i].machine)
	}
	return machines
}

func (c *cluster) isolateRandomHost() {
	c.injectPartition([2][]*machine{{c.drawHost().machine}, c.listMachines(c.drawBool(0.75), c.drawBool(0.3), c.drawBool(0.6))})
}

func (c *cluster) degradeNetwork() {
	c.network = networkConditions{
		maxDelay:             drawElement(c, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond),
		lossProbability:      drawElement(c, 0, 0.05, 0.3),
		duplicateProbability: drawElement(c, 0, 0.05, 0.3),
		stragglerProbability: drawElement(c, 0, 0.05, 0.2),
	}
	c.logf("fault: network %+v", c.network)
	c.statistics[FaultCount]++
}

func (c *cluster) stallRandomFeed() {
	node := drawElement(c, &c.drawHost().member, &c.drawHost().member, &drawElement(c, c.routers...).member)
	node.feedStalledUntil = c.faultsEndAt
	c.injectFault("the feed of "+node.address+" stalls", func() { node.feedStalledUntil = 0 })
}

func (h *host) setFull(isFull bool) {
	h.isFull = isFull
	// The load monitor may not have noticed yet, and then the restore fails.
	h.core.SetMemoryFull(isFull && drawElement(h.cluster, true, false))
}

func (c *cluster) fillRandomHost() {
	h := c.drawHost()
	h.setFull(true)
	c.injectFault(h.address+" is full", func() { h.setFull(false) })
}

func (c *cluster) breakRandomInstances() {
	h := c.drawHost()
	h.restoreFailureProbability = drawElement(c, 0, 0.3, 1)
	for _, instance := range h.instances {
		if c.drawBool(0.5) {
			h.killInstance(instance)
		}
	}
	c.injectFault("instances and restores fail on "+h.address, func() { h.restoreFailureProbability = 0 })
}

// replaceRandomMachine starts a second machine under a name whose first machine still runs for a while.
func (c *cluster) replaceRandomMachine() {
	h := c.drawHost()
	if len(c.hosts) >= maxHostMachines || h.isRetired {
		return
	}
	h.isRetired = true
	c.addHost(h.name)
	blockPaths([]*machine{h.machine}, c.listMachines(true, c.drawBool(0.5), false), false)
	c.injectFault(h.address+" has a successor with the same name", func() {
		h.crash()
		h.isDecommissioned = true
	})
}

func (c *cluster) setDrainRequested(name string, isRequested bool) {
	if record := *c.store.current.findNode(name); record.State != membership.Unregistered {
		record.DrainRequested = isRequested
		c.store.swapNode(record)
	}
}

func (c *cluster) drainRandomHost() {
	h := c.drawHost()
	if c.drawBool(0.5) {
		c.logf("%s gets SIGTERM", h.address)
		h.startShutdown()
		return
	}
	c.setDrainRequested(h.name, true)
	c.injectFault(h.name+" is drained", func() { c.setDrainRequested(h.name, false) })
}

func (c *cluster) joinHost() {
	if len(c.hosts) < maxHostMachines {
		c.addHost(fmt.Sprintf("host-%d", len(c.hosts)))
	}
}

// moveHome makes the replica name the home, as rebalancing does.
func (c *cluster) moveHome(service *serviceHistory, name string) {
	record := *c.store.current.findShard(service.key)
	if name == record.Standby {
		record.Standby = record.Home
	}
	record.Home = name
	c.store.swapShard(record.Shard, record.spreads, record.revision)
}

func (c *cluster) moveRandomHome() {
	service := drawElement(c, c.services...)
	if shard := c.store.current.findShard(service.key); len(shard.Replicas) > 0 && c.store.hasPower {
		if name := drawElement(c, shard.Replicas...); name != shard.Leaving {
			c.moveHome(service, name)
		}
	}
}
