// Package http2server serves HTTP/2, with and without TLS, through net/http. Each
// stream's handler goroutine drives a dispatch.Exchange on an event loop.
package http2server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/http1"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/gateway"
)

const (
	maxConcurrentStreams = 250
	// The connection's window is much larger than a stream's, so that a few
	// uploads that their app does not read cannot block the other streams.
	streamWindow     = 256 << 10
	connectionWindow = 4<<20 - 1
)

// Config configures a Server.
type Config struct {
	// HeaderTimeout bounds the connection preface and each request head.
	HeaderTimeout time.Duration
	IdleTimeout   time.Duration
}

// Server serves connections on which HTTP/2 is already chosen. It is safe for concurrent use.
type Server struct {
	server   http.Server
	listener channelListener
	pending  sync.Map // net.Conn to *connection, between Serve and ConnContext
}

type connectionKey struct{}

// New starts a server. Drain or Close stops it.
func New(config Config) *Server {
	s := &Server{listener: newChannelListener()}
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	s.server = http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Context().Value(connectionKey{}).(*connection).serveStream(w, r)
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			served, _ := s.pending.LoadAndDelete(conn)
			return context.WithValue(ctx, connectionKey{}, served)
		},
		Protocols:                    protocols,
		ReadHeaderTimeout:            config.HeaderTimeout,
		IdleTimeout:                  config.IdleTimeout,
		MaxHeaderBytes:               2 * http1.MaxHeadSize, // so that a head just above the limit gets a 431, not a connection error
		DisableGeneralOptionsHandler: true,
		ErrorLog:                     slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          maxConcurrentStreams,
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerStream:     streamWindow,
			MaxReceiveBufferPerConnection: connectionWindow,
		},
	}
	go func() { _ = s.server.Serve(s.listener) }() // the listener fails only after Drain or Close
	return s
}

// Serve takes ownership of conn: a *tls.Conn that negotiated h2, or a plain
// connection from which input has already been read.
func (s *Server) Serve(conn net.Conn, input []byte, peer gateway.Peer, dispatcher *dispatch.Dispatcher) {
	conn = applyHeadTimeout(conn, input, s.server.ReadHeaderTimeout)
	peer.IsHTTP2 = true
	s.pending.Store(conn, &connection{peer: peer, dispatcher: dispatcher, firstStreams: map[string]*firstStream{}})
	select {
	case s.listener.conns <- conn:
	case <-s.listener.closed:
		s.pending.Delete(conn)
		conn.Close()
	}
}

// Drain sends GOAWAY on every connection, which closes after its last stream. It does not wait.
func (s *Server) Drain() {
	s.listener.Close()
	go func() { _ = s.server.Shutdown(context.Background()) }() // the listener's Close returns no error
}

// Close aborts every connection.
func (s *Server) Close() {
	s.listener.Close()
	s.server.Close()
}

type channelListener struct {
	conns     chan net.Conn
	closed    chan struct{}
	closeOnce func()
}

func newChannelListener() channelListener {
	closed := make(chan struct{})
	return channelListener{conns: make(chan net.Conn), closed: closed, closeOnce: sync.OnceFunc(func() { close(closed) })}
}

func (l channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l channelListener) Close() error {
	l.closeOnce()
	return nil
}

func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }
