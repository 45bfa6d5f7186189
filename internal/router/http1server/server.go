// Package http1server serves HTTP/1.0, HTTP/1.1 and upgraded connections on
// event loops. An idle connection or stream has no goroutine and no buffer.
package http1server

import (
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/linger"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/uploads"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

// Config configures a Server.
type Config struct {
	Dispatchers  *dispatch.Group
	LargeUploads *uploads.LargeBuffers
	// HeaderTimeout runs from the first byte of a request head to its last.
	HeaderTimeout time.Duration
	// IdleTimeout closes a connection that has no request.
	IdleTimeout time.Duration
	// UploadStallTimeout ends a request whose app neither reads its body nor responds.
	UploadStallTimeout time.Duration
	// MaxStalledUploads limits the stalled uploads of each project.
	MaxStalledUploads int64
	// ServeHTTP2 takes over a connection that starts with the HTTP/2 preface.
	ServeHTTP2 func(conn *reactor.Conn, peer rewrite.Peer)
	// ChargeConnection counts a connection against the project of service, unless that is at its limit.
	ChargeConnection func(charge *quota.Charge, service string) bool
	// OnClosed is called once for each connection that ServeHTTP2 does not take.
	OnClosed func()
}

// Server serves connections on every loop of a group. It is safe for concurrent use.
type Server struct {
	config         Config
	closer         linger.Closer
	workers        []*worker
	isDraining     atomic.Bool
	stalledUploads quota.Counter
}

// worker is the part of a Server that belongs to one loop.
type worker struct {
	server      *Server
	loop        *reactor.Loop
	dispatcher  *dispatch.Dispatcher
	connections map[*connection]struct{}
	// request and scratch are valid during one callback.
	request http1.Request
	scratch []byte
}

// New returns a server for connections on loops.
func New(loops []*reactor.Loop, config Config) *Server {
	server := &Server{config: config, closer: linger.Closer{
		SilenceTimeout: lingerTimeout, MaxDuration: maxLingerDuration, OutputTimeout: config.IdleTimeout, OnClosed: config.OnClosed,
	}}
	for _, loop := range loops {
		server.workers = append(server.workers, &worker{
			server:      server,
			loop:        loop,
			dispatcher:  config.Dispatchers.GetDispatcher(loop),
			connections: map[*connection]struct{}{},
			scratch:     make([]byte, 0, 64),
		})
	}
	return server
}

// Serve takes over conn. It must be called on the loop of conn.
func (s *Server) Serve(conn *reactor.Conn, peer rewrite.Peer) {
	served := &connection{peer: peer, state: stateNew}
	conn.SetHandler(served)
	served.attach(s.workers[conn.Loop().Index()], conn)
}

// Drain closes each connection once it has no open request. It does not wait.
func (s *Server) Drain() {
	s.isDraining.Store(true)
	for _, worker := range s.workers {
		worker.loop.Post(func() {
			for open := range worker.connections {
				if open.state == stateNew || open.state == stateIdle {
					open.startIdleTimer()
				}
			}
		})
	}
}
