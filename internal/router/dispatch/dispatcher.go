// Package dispatch is the request path that every client protocol shares. An
// Exchange holds one request in the activator buffer, asks the hosts that package
// policy chooses for a lease, and relays it over a session, at most once.
//
// Each event loop has one Dispatcher with its own sessions, so a request runs
// on one loop from start to end. Methods must be called on that loop unless
// they say otherwise.
package dispatch

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/router/accesslog"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/refusals"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

const maintenanceInterval = time.Second

// Config is shared by the dispatchers of one router.
type Config struct {
	Table  *routing.Table
	Buffer *activator.Buffer
	// AccessLog and Refusals may be nil.
	AccessLog *accesslog.Log
	Refusals  *refusals.Collector
	Hello     session.Hello
	// GetHostTLS returns the client configuration that verifies the named host.
	GetHostTLS func(hostName string) *tls.Config
	// RecordLostRequest is told of each sent request whose session timed out,
	// and which may therefore still run on its host.
	RecordLostRequest func(hostName, service string)
	// SessionBudget is how many sessions stay open ahead of need. Every host gets
	// at least one, and at most one per loop.
	SessionBudget int
	// WaitTimeout is the time from a request's arrival to its refusal, unless its service sets another.
	WaitTimeout     time.Duration
	SessionTimeouts session.Timeouts
}

// Group has one Dispatcher per event loop. It is safe for concurrent use.
type Group struct {
	config      Config
	dispatchers []*Dispatcher
	monitor     hostMonitor
}

// NewGroup starts a dispatcher on each of loops. They stop with their loops.
func NewGroup(loops []*reactor.Loop, config Config) *Group {
	group := &Group{config: config, monitor: hostMonitor{answerTimes: map[int]time.Time{}}}
	for _, loop := range loops {
		dispatcher := &Dispatcher{group: group, config: &group.config, loop: loop, sessions: map[*hostSession]struct{}{}}
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		dispatcher.scheduler = policy.NewScheduler((*environment)(dispatcher), config.Table, random, config.WaitTimeout)
		group.dispatchers = append(group.dispatchers, dispatcher)
	}
	for _, dispatcher := range group.dispatchers {
		dispatcher.loop.Post(dispatcher.runMaintenance)
	}
	return group
}

// GetDispatcher returns the dispatcher of loop.
func (g *Group) GetDispatcher(loop *reactor.Loop) *Dispatcher { return g.dispatchers[loop.Index()] }

// OpenSessions dials the hosts among changed nodes now, and not at the next periodic check.
func (g *Group) OpenSessions(changed []*clusterv1.NodeRecord) {
	for _, dispatcher := range g.dispatchers {
		dispatcher.loop.Post(func() {
			for _, record := range changed {
				if host := g.config.Table.GetHost(record.GetName()); host != nil && dispatcher.keepsSession(host) {
					dispatcher.ensureSession(host)
				}
			}
			dispatcher.updateStartup()
		})
	}
}

// CountRequests returns, by host name and service, the requests that hold or await a lease on hostNames.
func (g *Group) CountRequests(ctx context.Context, hostNames []string) (map[string]map[string]uint32, error) {
	countsByHost := make(map[string]map[string]uint32, len(hostNames))
	for _, name := range hostNames {
		countsByHost[name] = map[string]uint32{}
	}
	err := g.visitDispatchers(ctx, func(dispatcher *Dispatcher) {
		for open := range dispatcher.sessions {
			counts := countsByHost[open.host.Name]
			if counts == nil {
				continue
			}
			for _, exchange := range open.exchanges {
				counts[exchange.service]++
			}
			for _, service := range open.unconfirmedResets {
				counts[service]++
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return countsByHost, nil
}

// visitDispatchers runs visit on each loop in turn. It must not be called on a loop.
func (g *Group) visitDispatchers(ctx context.Context, visit func(*Dispatcher)) error {
	for _, dispatcher := range g.dispatchers {
		done := make(chan struct{})
		if !dispatcher.loop.Post(func() { visit(dispatcher); close(done) }) {
			return reactor.ErrStopped
		}
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Dispatcher holds one loop's sessions, scheduler and counters.
type Dispatcher struct {
	group  *Group
	config *Config
	loop   *reactor.Loop
	timer  reactor.Timer

	scheduler *policy.Scheduler
	tickTimer reactor.Timer

	hostStates []hostState               // by routing.Host.Index
	sessions   map[*hostSession]struct{} // includes replaced sessions that still carry streams
	counters   counters
	load       loopLoad
	hasStarted atomic.Bool
	headBuffer []byte // the response head being relayed
}

// GetLoop returns the dispatcher's loop. It is safe for concurrent use.
func (d *Dispatcher) GetLoop() *reactor.Loop { return d.loop }

// Resolve returns the route of a normalized host name. It is safe for concurrent use.
func (d *Dispatcher) Resolve(hostName string) routing.Route { return d.config.Table.Resolve(hostName) }

// RecordInvalidRequest counts and logs a request that is answered without an
// Exchange, and returns an ID for it. request is nil if it could not be parsed.
func (d *Dispatcher) RecordInvalidRequest(request *http1.Request, peer *rewrite.Peer, refusal *rewrite.Refusal) session.RequestID {
	id := newRequestID()
	d.counters.recordResponse(refusal.Status)
	d.counters.invalidRequests++
	if d.config.AccessLog != nil {
		entry := accesslog.NewEntry(request, peer)
		entry.RequestID, entry.Status, entry.Outcome = id, refusal.Status, refusal.Name
		d.config.AccessLog.Record(entry)
	}
	return id
}

func (d *Dispatcher) runMaintenance() {
	d.maintainSessions()
	d.updateStartup()
	d.pingProbedHosts()
	d.scheduler.RemoveIdleState()
	d.loop.StartTimer(&d.timer, maintenanceInterval, reactor.TimerFunc(d.runMaintenance))
}
