// Package http1server serves HTTP/1.0, HTTP/1.1 and upgraded connections on
// event loops. An idle connection or stream has no goroutine and no buffer.
package http1server

import (
	"time"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/httpserver"
	"cirrus.example/cirrus/internal/router/linger"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

// Config configures a Server.
type Config struct {
	httpserver.Config
	// UploadStallTimeout ends a request whose app neither reads its body nor responds.
	UploadStallTimeout time.Duration
	// MaxStalledUploads limits the stalled uploads of each project.
	MaxStalledUploads int64
	// ServeHTTP2 takes over a connection that starts with the HTTP/2 preface.
	ServeHTTP2 func(conn *reactor.Conn, peer rewrite.Peer)
}

// Server serves connections on every loop of a group. It is safe for concurrent use.
type Server struct {
	httpserver.WorkerGroup[*connection]
	config         Config
	closer         linger.Closer
	workers        []*worker
	stalledUploads quota.Counter
}

type worker struct {
	*httpserver.Worker[*connection]
	server *Server
}

// New returns a server for connections on loops.
func New(loops []*reactor.Loop, config Config) *Server {
	server := &Server{config: config, closer: linger.Closer{
		SilenceTimeout: lingerTimeout, MaxDuration: maxLingerDuration, OutputTimeout: config.IdleTimeout, OnClosed: config.OnClosed,
		MaxOutputTimeout: config.UnreadResponseTimeout,
	}}
	for _, loop := range loops {
		server.workers = append(server.workers, &worker{Worker: server.AddWorker(loop, config.Dispatchers), server: server})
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
	s.StartDrain(func(open *connection) {
		if open.state == stateNew || open.state == stateIdle {
			open.startIdleTimer()
		}
	})
}

// ReleasePins closes each connection that is pinned to a revision in expiring, once it has no open request.
// It does not wait.
func (s *Server) ReleasePins(expiring dispatch.ExpiringRevisions) {
	s.VisitConnections(func(open *connection) {
		switch {
		case len(open.pins.ListExpiring(expiring)) == 0:
		case open.exchange.IsActive():
			open.request.closesConnection = true
		case open.state == statePartialHead || open.state == stateIdle && open.conn.HasPendingInput():
			// That request gets Connection: close, since its revision is superseded.
		default:
			open.closeGracefully(open.state == stateDiscardingBody)
		}
	})
}
