// Package httpserver holds what the HTTP/1 and HTTP/2 servers share: their
// configuration, the connections of each event loop, and draining.
package httpserver

import (
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/eviction"
	"cirrus.example/cirrus/internal/router/uploads"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

// Config configures a server of either protocol.
type Config struct {
	Dispatchers  *dispatch.Group
	LargeUploads *uploads.LargeBuffers
	// HeaderTimeout bounds each request head from its first byte, and the HTTP/2 preface.
	HeaderTimeout time.Duration
	// IdleTimeout closes a connection that has no request.
	IdleTimeout time.Duration
	// ChargeConnection counts a connection against the project of service, unless that is at its limit.
	ChargeConnection func(charge *quota.Charge, service string) bool
	// OnClosed is called once for each connection, by the server that served it last.
	OnClosed func()
	// UnreadResponseTimeout is how long a client may show no progress on a response that has ended.
	UnreadResponseTimeout time.Duration
}

// Worker is the part of a server that belongs to one loop.
type Worker[C eviction.Connection] struct {
	Loop        *reactor.Loop
	Dispatcher  *dispatch.Dispatcher
	Connections map[C]struct{}
	// Request and Scratch are valid during one callback.
	Request http1.Request
	Scratch []byte
}

// WorkerGroup holds the workers of a server. The zero value has none.
type WorkerGroup[C eviction.Connection] struct {
	workers    []*Worker[C]
	isDraining atomic.Bool
}

// AddWorker returns a new worker for loop. Call it for each loop in the order of their indexes, before any other method.
func (g *WorkerGroup[C]) AddWorker(loop *reactor.Loop, dispatchers *dispatch.Group) *Worker[C] {
	worker := &Worker[C]{Loop: loop, Dispatcher: dispatchers.GetDispatcher(loop), Connections: map[C]struct{}{}, Scratch: make([]byte, 0, 64)}
	g.workers = append(g.workers, worker)
	return worker
}

// AppendIdleConnections appends the connections of loop that have no request. It must be called on loop.
func (g *WorkerGroup[C]) AppendIdleConnections(idle []eviction.IdleConnection, loop *reactor.Loop) []eviction.IdleConnection {
	return eviction.AppendIdle(idle, g.workers[loop.Index()].Connections, loop.Index())
}

// StartDrain calls drainConnection for each connection, on its loop. It does not wait.
func (g *WorkerGroup[C]) StartDrain(drainConnection func(C)) {
	g.isDraining.Store(true)
	g.VisitConnections(drainConnection)
}

// VisitConnections calls visit for each connection, on its loop. It does not wait.
func (g *WorkerGroup[C]) VisitConnections(visit func(C)) {
	for _, worker := range g.workers {
		worker.Loop.Post(func() {
			for connection := range worker.Connections {
				visit(connection)
			}
		})
	}
}

// IsDraining reports whether StartDrain has been called. It is safe for concurrent use.
func (g *WorkerGroup[C]) IsDraining() bool { return g.isDraining.Load() }
