package dispatch

import (
	"sync/atomic"

	"cirrus.example/cirrus/internal/reactor"
	"cirrus.example/cirrus/internal/router/routing"
)

// A session per loop and host would take 16,000 descriptors with 8 loops and
// 2,000 hosts. So only some loops keep a session to a given host, and a client
// connection moves to one of them, which is far cheaper than a TLS handshake.

// maxRequestsForMove is the number of requests awaiting a response at which a
// loop takes no more connections from other loops. They then dial sessions of
// their own, so that one hot service can use every core.
const maxRequestsForMove = 256

// loopLoad is written by its own loop and read by the others.
type loopLoad struct {
	unansweredRequests atomic.Int32
}

// getSessionRank returns this loop's position in the order in which loops keep a session to host.
func (d *Dispatcher) getSessionRank(host *routing.Host) int {
	loopCount := len(d.group.dispatchers)
	return (d.loop.Index() + loopCount - host.Index%loopCount) % loopCount
}

// keepsSession reports whether this loop keeps a session to host ahead of need.
func (d *Dispatcher) keepsSession(host *routing.Host) bool {
	sessionsPerHost := max(1, d.config.SessionBudget/len(d.config.Table.ListHosts()))
	return host.IsAdmitting() && d.getSessionRank(host) < sessionsPerHost
}

// SelectDispatcher returns the dispatcher that should serve a request for
// service: d itself, or one that already has a session to the service's home.
// It is safe for concurrent use.
func (d *Dispatcher) SelectDispatcher(service string) *Dispatcher {
	replicas := d.config.Table.ListReplicas(service)
	if len(replicas) == 0 || d.keepsSession(replicas[0]) {
		return d
	}
	keeper := d.group.dispatchers[replicas[0].Index%len(d.group.dispatchers)]
	if keeper.load.unansweredRequests.Load() >= maxRequestsForMove {
		return d
	}
	return keeper
}

// SelectLoop returns the loop for a new client connection.
func (g *Group) SelectLoop() *reactor.Loop {
	return g.dispatchers[g.connectionCount.Add(1)%uint64(len(g.dispatchers))].loop
}
