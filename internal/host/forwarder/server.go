package forwarder

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	// cpusPerLoop sets the default loop count: apps, not the forwarder, need most of a host's CPUs.
	cpusPerLoop      = 4
	acceptRetryDelay = 50 * time.Millisecond
	// closeTimeout bounds how long Close waits for routers to receive the last frames.
	closeTimeout = 5 * time.Second
)

// Config describes a Server.
type Config struct {
	TLS         *tls.Config          // must require a router's certificate
	CheckRouter func(pki.Peer) error // optional; refuses a router that TLS has accepted
	Hello       session.Hello
	Admitter    Admitter
	LoopCount   int // zero selects one loop for every four CPUs
	Timeouts    session.Timeouts
	Recorder    *telemetry.Recorder   // optional
	Quotas      *Quotas               // optional
	Logger      *slog.Logger          // optional
	Registerer  prometheus.Registerer // optional
}

// Server accepts sessions and forwards their streams. It is safe for concurrent use.
type Server struct {
	config        Config
	group         *reactor.Group
	workers       []*worker
	ctx           context.Context // canceled by Close
	cancel        context.CancelFunc
	incarnation   atomic.Uint64
	lastSessionID atomic.Uint64
	isDraining    atomic.Bool
	closeOnce     sync.Once
}

// New starts the event loops of a Server.
func New(config Config) (*Server, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	group, err := reactor.NewGroup(cmp.Or(config.LoopCount, max(reactor.CountUsableCPUs()/cpusPerLoop, 1)))
	if err != nil {
		return nil, err
	}
	server := &Server{config: config, group: group}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	keptQuota, proofError := quota.NewPool(maxKeptConnections), sockdiag.VerifyProof()
	if proofError != nil {
		config.Logger.Warn("the kernel cannot prove that a request is unread, so each request gets a new app connection", "error", proofError)
	}
	for _, loop := range group.Loops() {
		server.workers = append(server.workers, newWorker(loop, config, keptQuota, proofError == nil))
	}
	if config.Registerer != nil {
		if err := config.Registerer.Register(collector(server.workers)); err != nil {
			server.Close()
			return nil, fmt.Errorf("register forwarder metrics: %w", err)
		}
	}
	return server, nil
}

// Serve accepts sessions until the Server or listener is closed.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case err == nil:
			go s.acceptSession(conn)
		case errors.Is(err, net.ErrClosed):
			return nil
		default:
			s.config.Logger.Warn("cannot accept a session", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) acceptSession(conn net.Conn) {
	incarnation := s.incarnation.Load()
	handshake, err := session.Accept(s.ctx, conn, s.config.TLS, s.config.Hello)
	if err != nil {
		s.config.Logger.Info("refused a session", "error", err)
		return
	}
	// Leases are listed under the authenticated name, whatever the hello claims.
	handshake.Peer.Name = pki.PeerOf(handshake.Conn.ConnectionState()).Name
	owner := Owner{SessionID: s.lastSessionID.Add(1), Router: handshake.Peer, certified: pki.PeerOf(handshake.Conn.ConnectionState())}
	// A router fills its loops in order, so its busy sessions get distinct loops here.
	target := s.workers[(xxhash.Sum64String(owner.Router.Name)>>1+uint64(handshake.PeerLoopIndex))%uint64(len(s.workers))]
	isPosted := target.loop.Post(func() {
		target.startSession(handshake, owner, s.isDraining.Load() || incarnation != s.incarnation.Load())
		s.closeRefusedSessions(target) // The refusal may have begun during the handshake.
	})
	if !isPosted {
		_ = conn.Close()
	}
}

// Drain tells present and future sessions to send new requests elsewhere. The
// Admitter still decides on those that arrive.
func (s *Server) Drain() {
	s.isDraining.Store(true)
	s.drainSessions()
}

// SetIncarnation drains the sessions of any other incarnation.
func (s *Server) SetIncarnation(incarnation uint64) {
	if s.incarnation.Swap(incarnation) != incarnation {
		s.drainSessions()
	}
}

func (s *Server) drainSessions() {
	for _, target := range s.workers {
		target.loop.Post(target.drainSessions)
	}
}

// Close delivers what has been forwarded so far, then cuts the open streams and releases their leases.
func (s *Server) Close() {
	s.closeOnce.Do(func() {
		s.cancel()
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		for _, target := range s.workers {
			target.loop.Post(target.closeSessions)
		}
		for _, target := range s.workers {
			select {
			case <-target.sessionsClosed:
			case <-ctx.Done():
			}
		}
		s.group.Close()
	})
}
