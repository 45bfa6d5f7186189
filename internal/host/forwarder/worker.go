package forwarder

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/host/forwarder/backlog"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/internal/util/quota"
)

// worker is the forwarder's state on one loop. Only its counters are read elsewhere.
type worker struct {
	quotas   *Quotas
	loop     *reactor.Loop
	admitter Admitter
	recorder *telemetry.Recorder // may be nil
	logger   *slog.Logger
	timeouts session.Timeouts

	hasReadProof         bool // the kernel has passed sockdiag.VerifyProof
	h2cCoalescingTimeout time.Duration
	closeDelay           time.Duration
	starvationTimeout    time.Duration

	sessions       map[*routerSession]struct{}
	isClosing      bool
	sessionsClosed chan struct{} // closed when isClosing holds and no session is left
	pools          map[*Endpoint]*idlePool
	keptQuota      *quota.Pool           // shared by all workers, and keyed by service
	idleByClient   map[uint64][]*appConn // by appConn.clientConnectionID, oldest first
	backlog        *backlog.Queue

	// Every exchange on the loop reuses these within one callback.
	response http1.Response
	scratch  []byte
	h2cHead  []byte

	sessionCount  atomic.Int64
	dialCount     atomic.Int64
	resendCount   atomic.Int64
	outcomeCounts [OutcomeCount]atomic.Int64
}

// routerSession is one session from a router.
type routerSession struct {
	*worker
	session *session.Server
	owner   Owner

	hasCarriedStreams bool
	onQuiesced        func() // set by startQuiescing
}

func newWorker(loop *reactor.Loop, config Config, keptQuota *quota.Pool, hasReadProof bool) *worker {
	return &worker{
		loop:     loop,
		admitter: config.Admitter, quotas: config.Quotas,
		recorder:       config.Recorder,
		logger:         config.Logger,
		timeouts:       config.Timeouts,
		sessions:       map[*routerSession]struct{}{},
		sessionsClosed: make(chan struct{}),
		pools:          map[*Endpoint]*idlePool{},
		keptQuota:      keptQuota,
		idleByClient:   map[uint64][]*appConn{},
		backlog:        backlog.NewQueue(loop),
		scratch:        make([]byte, 0, 1024),

		hasReadProof:         hasReadProof,
		h2cCoalescingTimeout: h2cCoalescingTimeout,
		closeDelay:           closeDelay,
		starvationTimeout:    starvationTimeout,
	}
}

func (w *worker) startSession(handshake *session.Handshake, owner Owner, isDraining bool) {
	if w.isClosing {
		_ = handshake.Conn.NetConn().Close()
		return
	}
	router := &routerSession{worker: w, owner: owner}
	var err error
	if router.session, err = session.Serve(w.loop, handshake, w.timeouts, router); err != nil {
		w.logger.Warn("cannot start a session", "router", owner.Router.Name, "error", err)
		return
	}
	w.sessions[router] = struct{}{}
	w.sessionCount.Add(1)
	if isDraining {
		router.session.Drain()
	}
}

func (w *worker) drainSessions() {
	for router := range w.sessions {
		router.session.Drain()
	}
}

// closeSessions half-closes each session and lets the router close it. A full
// close could become a TCP reset that discards the ends of complete responses.
func (w *worker) closeSessions() {
	w.isClosing = true
	for router := range w.sessions {
		router.session.CloseWrite()
	}
	w.signalIfClosed()
}

func (w *worker) signalIfClosed() {
	if w.isClosing && len(w.sessions) == 0 {
		close(w.sessionsClosed)
	}
}

func (r *routerSession) NewStreamHandler(stream *session.ServerStream) session.ServerStreamHandler {
	r.hasCarriedStreams = true
	return &exchange{router: r, stream: stream}
}

func (r *routerSession) OnClientClosed(clientConnectionID uint64) {
	for _, idle := range slices.Clone(r.idleByClient[clientConnectionID]) {
		idle.pool.disownConnection(idle)
	}
}

// disownConnections follows the end of the session, which can no longer report that a client has left.
func (r *routerSession) disownConnections() {
	for clientConnectionID, connections := range r.idleByClient {
		if connections[0].sessionID == r.owner.SessionID {
			r.OnClientClosed(clientConnectionID)
		}
	}
}

func (r *routerSession) OnClosed(err error) {
	log := r.logger.Debug
	if errors.Is(err, session.ErrProtocol) || errors.Is(err, session.ErrPeerUnreachable) || errors.Is(err, session.ErrPeerUnresponsive) {
		log = r.logger.Warn
	}
	log("session ended", "router", r.owner.Router.Name, "error", err)
	if r.onQuiesced != nil {
		r.onQuiesced()
	}
	r.disownConnections()
	delete(r.sessions, r)
	r.sessionCount.Add(-1)
	r.signalIfClosed()
}
