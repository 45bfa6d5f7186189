// Package http2server serves HTTP/2 (RFC 9113), with and without TLS, on event loops.
// golang.org/x/net parses and writes frames and HPACK. This package holds the stream
// states and flow control, and drives a dispatch.Exchange for each stream.
package http2server

import (
	"bytes"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/httpserver"
	"cirrus.example/cirrus/internal/router/linger"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

// The protocol's initial values.
const (
	maxFrameSize    = 16 << 10
	headerTableSize = 4 << 10
	defaultWindow   = 1<<16 - 1
)

const (
	maxConcurrentStreams = 250
	// A stream has defaultWindow until its lease. The connection's window covers every
	// stream's, or queued uploads would block the one whose slot they wait for.
	leasedStreamWindow = 256 << 10
	// A stream gets largeStreamWindow, if a uploads.Charge is free, once its app has read leasedStreamWindow
	// within fastUploadInterval. A slower stream is not limited by its window.
	largeStreamWindow  = 3 << 20
	fastUploadInterval = time.Second
	connectionWindow   = maxConcurrentStreams*largeStreamWindow + minWindowUpdate
	// maxFieldListSize lets a head just above the parser's limit get a 431, not a connection error.
	maxFieldListSize = 2 * http1.MaxHeadSize
	// lingerTimeout is how long a client that has received everything may be silent before the close.
	lingerTimeout = 10 * time.Second
)

// Config configures a Server.
type Config struct {
	httpserver.Config
	// MaxBacklogSize is the memory that projects share for the unread parts of ended responses.
	MaxBacklogSize int64
	// BacklogInterval is the period over which a connection with such a response is checked for progress.
	BacklogInterval time.Duration
}

// Server serves connections on which HTTP/2 is already chosen. It is safe for concurrent use.
type Server struct {
	httpserver.WorkerGroup[*connection]
	config   Config
	backlogs *quota.Pool
	closer   linger.Closer
	workers  []*worker
}

type worker struct {
	*httpserver.Worker[*connection]
	server *Server

	// The connections share one framer with its buffers. It reads from input and writes to output.
	framer *http2.Framer
	input  bytes.Reader
	output *reactor.Conn
}

func (w *worker) Write(frame []byte) (int, error) {
	w.output.Write(frame)
	return len(frame), nil
}

func (w *worker) resetFramer() {
	w.framer = http2.NewFramer(w, &w.input)
	w.framer.MaxHeaderListSize = maxFieldListSize
	w.framer.SetReuseFrames()
}

// New returns a server for connections on loops.
func New(loops []*reactor.Loop, config Config) *Server {
	server := &Server{config: config, backlogs: quota.NewPool(config.MaxBacklogSize), closer: linger.Closer{
		SilenceTimeout: lingerTimeout, MaxDuration: config.IdleTimeout, OutputTimeout: config.IdleTimeout, OnClosed: config.OnClosed,
		MaxOutputTimeout: config.UnreadResponseTimeout,
	}}
	for _, loop := range loops {
		added := &worker{Worker: server.AddWorker(loop, config.Dispatchers), server: server}
		added.resetFramer()
		server.workers = append(server.workers, added)
	}
	return server
}

// Serve takes over conn, whose input starts at the preface. It must be called on the loop of conn.
func (s *Server) Serve(conn *reactor.Conn, peer rewrite.Peer) {
	peer.IsHTTP2 = true
	served := &connection{
		peer:              peer,
		streams:           map[uint32]*stream{},
		decoder:           hpack.NewDecoder(headerTableSize, nil),
		receiveWindow:     receiveWindow{available: connectionWindow},
		sendWindow:        defaultWindow,
		initialSendWindow: defaultWindow,
	}
	served.encoder = hpack.NewEncoder(&served.fieldBlock)
	conn.SetHandler(served)
	conn.ResumeRead()
	served.worker, served.conn = s.workers[conn.Loop().Index()], conn
	_ = served.getFramer().WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxConcurrentStreams},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxFieldListSize})
	_ = served.getFramer().WriteWindowUpdate(0, connectionWindow-defaultWindow)
	served.attach()
}

// Drain sends GOAWAY on every connection, which closes after its last stream. It does not wait.
func (s *Server) Drain() { s.StartDrain((*connection).announceGoAway) }

// ReleasePins asks each client that is pinned to a revision in expiring to use a new connection. It does not wait.
func (s *Server) ReleasePins(expiring dispatch.ExpiringRevisions) {
	s.VisitConnections(func(open *connection) {
		for _, service := range open.pins.ListExpiring(expiring) {
			open.expirePin(service)
		}
	})
}
