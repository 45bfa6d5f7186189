package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/membership"
)

// controller models the I/O around the production detector and placement. Every
// controller acts as the leader at once, which safety must tolerate.
type controller struct {
	*machine
	// view is the controller's mirror of the store, which lags.
	view     *storeState
	detector *membership.Detector
	// plannedView is the input of the last placement that needed no write.
	plannedView *storeState
}

func (c *cluster) addController(index int) {
	added := &controller{machine: c.addMachine(fmt.Sprintf("controller-%d", index))}
	c.controllers = append(c.controllers, added)
	added.start()
}

func (c *controller) start() {
	c.startProcess()
	c.view, c.detector = newEmptyState(c.cluster.shardCount), membership.NewDetector(c.cluster.timing)
	c.repeat(c.cluster.timing.InspectInterval+time.Millisecond, c.runLeaderDuties)
}

func (c *controller) hasQuorum() bool { return c.isConnectedTo(c.cluster.store.machine) }

// accessStore runs operation on the store after a delay, unless the quorum is lost by then.
func (c *controller) accessStore(operation func(*store)) {
	c.schedule(c.cluster.drawDuration(2*c.cluster.network.maxDelay), func() {
		if c.hasQuorum() {
			operation(c.cluster.store)
		}
	})
}

// followStore advances the mirror and feeds it to the nodes.
func (c *controller) followStore() {
	view := c.cluster.store.current
	if !c.hasQuorum() || c.view == view {
		return
	}
	c.view = view
	for _, record := range view.nodes {
		c.detector.ObserveNode(*record, c.readTime())
	}
	c.detector.ObserveWitnesses(view.witnesses)
	for _, router := range c.cluster.routers {
		c.sendFeed(&router.member)
	}
	for _, host := range c.cluster.hosts {
		c.sendFeed(&host.member)
	}
}

func (c *controller) sendFeed(node *member) {
	if view := c.view; node.isRunning() && node.view.revision < view.revision {
		c.sendDatagram(node.machine, func() { node.receiveFeed(view) })
	}
}

func (c *controller) runLeaderDuties() {
	if !c.hasQuorum() {
		return
	}
	c.followStore()
	actions := c.detector.Tick(c.readTime())
	for _, record := range actions.Writes {
		c.accessStore(func(s *store) { s.swapNode(record) })
	}
	if record := actions.WitnessWrite; record != nil {
		c.accessStore(func(s *store) {
			if s.current.witnesses.Revision == record.Revision {
				s.commit(func(next *storeState) {
					next.witnesses = *record
					next.witnesses.Revision = next.revision
					c.cluster.logf("store %d: witnesses %v", next.revision, next.witnesses)
				})
			}
		})
	}
	for _, inspection := range actions.Inspections {
		router, processID := c.cluster.findRouter(inspection.Router.Address), c.processID
		c.sendDatagram(router.machine, func() {
			reply := router.witness.Inspect(inspection.Request, router.countOpenRequests(inspection.Request), router.readTime())
			router.sendReply(c.machine, processID, func() { c.detector.ApplyInspection(inspection, reply, c.readTime()) })
		})
	}
	c.updatePlacement()
}

func (c *controller) handleRenewal(request membership.RenewRequest, respond func(membership.RenewReply)) {
	for _, leader := range c.cluster.controllers {
		if leader == c || leader.isRunning() && !leader.isPaused() && c.canReach(leader.machine) {
			leader.detector.ObserveHeartbeat(request.BuildHeartbeat(), leader.readTime())
		}
	}
	c.decideRenewal(request, respond)
}

func (c *controller) decideRenewal(request membership.RenewRequest, respond func(membership.RenewReply)) {
	c.accessStore(func(s *store) {
		reply, write := membership.DecideRenewal(request, *s.current.findNode(request.Name), s.current.witnesses.Current)
		if write == nil {
			respond(reply)
			return
		}
		c.accessStore(func(s *store) {
			s.swapNode(*write)
			c.decideRenewal(request, respond)
		})
	})
}

func describeHost(record *membership.Record, mayReturn bool) placement.Host {
	host := placement.Host{Name: record.Name, Machine: record.Machine, Zone: record.Zone, MayReturn: mayReturn && !record.DrainRequested}
	switch {
	case record.State >= membership.Dead:
		host.Condition = placement.Dead
	case record.State == membership.Fenced:
		host.Condition = placement.Fenced
	case record.IsDraining():
		host.Condition = placement.Draining
	case record.State == membership.Suspect:
		host.Condition = placement.Suspect
	}
	return host
}

func (c *controller) updatePlacement() {
	view := c.view
	if c.plannedView == view {
		return
	}
	var hosts []placement.Host
	for _, record := range view.nodes {
		if record.Role == membership.RoleHost {
			// Production waits a minute before it replaces a replica. Half of the runs do so at once.
			hosts = append(hosts, describeHost(record, c.cluster.seed%2 == 0))
		}
	}
	slices.SortFunc(hosts, func(a, b placement.Host) int { return cmp.Compare(a.Name, b.Name) })
	shards := make([]placement.Shard, len(view.shards))
	for index := range shards {
		shards[index] = view.shards[index].Shard
	}
	changes := placement.Plan(hosts, shards)
	if len(changes) == 0 {
		c.plannedView = view
	}
	for _, shard := range changes {
		previous, next := &view.shards[shard.Index], shardRecord{Shard: shard}
		c.accessStore(func(s *store) {
			hasDroppedHostChanged := slices.ContainsFunc(previous.listMembers(), func(name string) bool {
				return !next.hasMember(name) && s.current.findNode(name) != view.findNode(name)
			})
			if !hasDroppedHostChanged {
				s.swapShard(shard, previous.spreads, previous.revision)
			}
		})
	}
}

func removeNames(names []string, removed ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}

func (s *store) updateHolders(caller string, update escrow.HolderUpdate) {
	record := s.current.shards[update.Shard]
	if s.current.findNode(caller).Incarnation != update.Incarnation || record.revision != update.ShardVersion {
		return
	}
	record.Holders = append(removeNames(record.Holders, update.Remove...), removeNames(update.Add, record.listMembers()...)...)
	s.cluster.statistics[HolderUpdateCount]++
	s.swapShard(record.Shard, update.Spreads, update.ShardVersion)
}

func (s *store) confirmReplica(name string, shardIndex uint32) {
	if record := s.current.shards[shardIndex]; slices.Contains(record.Joining, name) {
		record.Joining = removeNames(record.Joining, name)
		s.swapShard(record.Shard, record.spreads, record.revision)
	}
}
