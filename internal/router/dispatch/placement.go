package dispatch

import (
	"sync/atomic"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// A session per loop and host would take 16,000 descriptors with 8 loops and
// 2,000 hosts. So only some loops keep a session to a given host, and a client
// connection moves to one of them, which is far cheaper than a TLS handshake.
// The last loop keeps a session to every host and serves the spreads, so that a new
// spread does not make every router dial each of its hosts while they are busiest.

// maxRequestsForMove is the number of requests awaiting a response at which a
// loop takes no more connections from other loops. They then dial sessions of
// their own, so that one hot service can use every core.
const maxRequestsForMove = 256

// minBusyPercent is the utilization below which a loop takes connections whatever
// their number. Its requests then wait for slow hosts, to which handshakes would add work.
const minBusyPercent = 50

// loopLoad is written by its own loop and read by the others.
type loopLoad struct {
	unansweredRequests atomic.Int32
}

// countSharedOwnerLoops returns how many of the first loops, which the reactor
// fills first, keep a session to every host.
func (d *Dispatcher) countSharedOwnerLoops() int {
	sessionsPerHost := max(1, d.config.SessionBudget/max(1, len(d.config.Table.ListHosts())))
	return min(sessionsPerHost, len(d.group.dispatchers)) - 1
}

// getSessionOwnerLoop returns the one loop beyond the shared owner loops that keeps a session to host.
func (d *Dispatcher) getSessionOwnerLoop(host *routing.Host) *Dispatcher {
	candidates := d.group.dispatchers[d.countSharedOwnerLoops():]
	return candidates[host.Index%len(candidates)]
}

// keepsSession reports whether this loop keeps a session to host ahead of need.
func (d *Dispatcher) keepsSession(host *routing.Host) bool {
	return host.IsAdmitting() && (d.keepsAllSessions() || d.getSessionOwnerLoop(host) == d)
}

func (d *Dispatcher) keepsAllSessions() bool {
	return d.loop.Index() < d.countSharedOwnerLoops() || d == d.group.getSpreadLoop()
}

func (g *Group) getSpreadLoop() *Dispatcher { return g.dispatchers[len(g.dispatchers)-1] }

// SelectDispatcher returns the dispatcher that should serve a request for
// service: that of the active loop for placementKey, a random value of the
// client connection, or one that already has sessions to the service's hosts.
// It is safe for concurrent use.
func (d *Dispatcher) SelectDispatcher(service string, placementKey uint64) *Dispatcher {
	active := d.group.GetDispatcher(d.loop.SelectActiveLoop(placementKey))
	if active.keepsAllSessions() {
		return active
	}
	replicas, spread := d.config.Table.ListServiceHosts(service)
	if len(replicas) == 0 {
		return active
	}
	sessionOwnerLoop := d.getSessionOwnerLoop(replicas[0])
	if len(spread) > 0 {
		sessionOwnerLoop = d.group.getSpreadLoop()
	}
	if sessionOwnerLoop.load.unansweredRequests.Load() >= maxRequestsForMove && sessionOwnerLoop.loop.GetUtilization() >= minBusyPercent {
		return active
	}
	return sessionOwnerLoop
}

// ComputeMaxSessions returns the number of sessions if every loop dials every live host.
func (g *Group) ComputeMaxSessions() (sessionCount int) {
	for _, host := range g.config.Table.ListHosts() {
		if host.IsAdmitting() || host.GetRecord().GetState() == clusterv1.NodeState_NODE_STATE_FENCED {
			sessionCount += len(g.dispatchers)
		}
	}
	return sessionCount
}

// SelectLoop returns the loop for a new client connection.
func (g *Group) SelectLoop(placementKey uint64) *reactor.Loop {
	return g.dispatchers[0].loop.SelectActiveLoop(placementKey)
}
