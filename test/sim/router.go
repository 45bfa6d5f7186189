package sim

import (
	"fmt"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/routing"
)

// router models the I/O around the production policy.Scheduler, routing.Table and
// membership.Witness. It implements policy.Environment.
type router struct {
	member
	witness   *membership.Witness
	table     *routing.Table
	scheduler *policy.Scheduler
	sessions  []*session
	// tickNumber identifies the latest call of ScheduleTick.
	tickNumber int
	// savedView is an old copy of the routing table on the router's disk.
	savedView *storeState
}

func (c *cluster) addRouter(index int) {
	added := &router{member: c.newMember(fmt.Sprintf("router-%d", index))}
	added.handleView = func(previous *storeState) {
		if added.savedView == nil || c.drawBool(0.2) {
			added.savedView = previous
		}
		added.updateTable(previous.revision)
	}
	c.routers = append(c.routers, added)
	added.start()
}

func (c *cluster) findRouter(address string) *router {
	return c.routers[slices.IndexFunc(c.routers, func(r *router) bool { return r.address == address })]
}

func (r *router) start() {
	r.startMembership(membership.RoleRouter)
	if r.mustRegisterFirst = r.savedView == nil; !r.mustRegisterFirst {
		r.view = r.savedView
	}
	r.witness = membership.NewWitness(r.cluster.timing, r.processID, r.readTime())
	r.sessions, r.table = nil, &routing.Table{}
	r.scheduler = policy.NewScheduler(r, r.table, r.cluster.random, policy.DefaultWaitTimeout)
	r.updateTable(0)
	r.repeat(time.Second, func() {
		monitorSessions(&r.sessions, routerEnd)
		r.scheduler.RemoveIdleState()
	})
}

// updateTable applies the records of the view that are newer than revision.
func (r *router) updateTable(revision int64) {
	update := &clusterclient.Update{Cluster: &clusterv1.ClusterRecord{InitialShardCount: r.view.layout.InitialCount, ShardCount: r.view.layout.Count}}
	for _, record := range r.view.nodes {
		if record.Revision > revision {
			update.Nodes = append(update.Nodes, wire.EncodeRecord(*record))
		}
	}
	for _, shard := range r.view.shards {
		if shard.revision <= revision {
			continue
		}
		record := &clusterv1.ShardRecord{Index: shard.Index, Home: shard.Home, Standby: shard.Standby, Replicas: shard.Replicas}
		for _, spread := range shard.spreads {
			record.Spreads = append(record.Spreads, &clusterv1.Spread{ServiceKey: spread.Service, ReadyHosts: spread.ReadyHosts})
		}
		update.Shards = append(update.Shards, record)
	}
	r.table.Apply(update)
}

func (r *router) Now() time.Duration { return r.readClock() }
func (r *router) Defer(task func())  { r.schedule(0, task) }

func (r *router) ScheduleTick(delay time.Duration) {
	r.tickNumber++
	tickNumber := r.tickNumber
	r.schedule(r.computeDelay(r.readClock()+delay), func() {
		if r.tickNumber == tickNumber {
			r.scheduler.Tick()
		}
	})
}

func (r *router) CheckHost(host *routing.Host) policy.HostState {
	switch found := r.getSession(host); {
	case found == nil:
		return policy.HostUnusable
	case found.isSilent:
		return policy.HostSilent
	}
	return policy.HostReady
}

func (r *router) crash() {
	r.processID = 0
	for _, service := range r.cluster.services {
		for _, request := range slices.Clone(service.requests) {
			if request.router == r {
				request.isAbandoned = true
				r.finishRequest(request, failure.HostLost)
			}
		}
	}
}

// getSession returns nil if the host is fenced or does not accept a connection.
func (r *router) getSession(target *routing.Host) *session {
	if !target.IsAdmitting() {
		return nil
	}
	address := target.GetRecord().GetClusterAddress()
	for _, session := range r.sessions {
		if session.host.address == address {
			return session
		}
	}
	host := r.cluster.findHost(address)
	if host == nil || !host.isRunning() || host.isPaused() || !r.isConnectedTo(host.machine) {
		return nil
	}
	return newSession(r, host)
}

func (r *router) countOpenRequests(inspection membership.InspectRequest) map[string]map[string]uint32 {
	counts := map[string]map[string]uint32{}
	for _, query := range inspection.Hosts {
		if !query.CountRequests {
			continue
		}
		counts[query.Host] = map[string]uint32{}
		for _, session := range r.sessions {
			for _, stream := range session.ends[routerEnd].streams {
				if session.host.name == query.Host {
					counts[query.Host][stream.request.service.key]++
				}
			}
		}
	}
	return counts
}
