package dispatch

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"syscall"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	// minRedialInterval limits the dials that requests trigger for an unreachable host.
	minRedialInterval = 100 * time.Millisecond
	// extraSessionIdleTimeout closes a session that was opened beyond Config.SessionBudget.
	extraSessionIdleTimeout = time.Minute
)

// hostState is what one loop knows about one host.
type hostState struct {
	session *hostSession // takes new requests; nil if there is none
	// redialTime is zero unless the last session failed and no later one has connected.
	redialTime   time.Duration
	hasConnected bool
}

// hostSession is a session with the exchanges that have a stream on it.
type hostSession struct {
	dispatcher *Dispatcher
	host       *routing.Host
	record     *clusterv1.NodeRecord // as it was when the session was dialed
	client     *session.Client
	exchanges  []*Exchange // indexed by Exchange.sessionIndex
	// unconfirmedResets holds service keys, oldest first.
	unconfirmedResets []string

	lastOpenTime time.Duration
	// optimisticDeadline is the time until which request bytes accompany an ACQUIRE.
	optimisticDeadline time.Duration
	isDraining         bool
	isProbed           bool // a ping of pingProbedHosts is unanswered
}

// getHostState also forgets a session that leads to an earlier incarnation of
// host: after a power loss, nothing else shows at once that it is dead.
func (d *Dispatcher) getHostState(host *routing.Host) *hostState {
	for len(d.hostStates) <= host.Index {
		d.hostStates = append(d.hostStates, hostState{})
	}
	state := &d.hostStates[host.Index]
	if state.session != nil && state.session.record.GetIncarnation() != host.GetRecord().GetIncarnation() {
		*state = hostState{}
	}
	return state
}

// ensureSession returns the session to host, which may still be connecting.
func (d *Dispatcher) ensureSession(host *routing.Host) *hostSession {
	state := d.getHostState(host)
	if state.session == nil {
		dialed := &hostSession{dispatcher: d, host: host, record: host.GetRecord(), lastOpenTime: d.loop.Now()}
		dialed.client = session.Dial(d.loop, session.ClientConfig{
			Address:  dialed.record.GetSessionAddress(),
			TLS:      d.config.GetHostTLS(host.Name),
			Hello:    d.config.Hello,
			Timeouts: d.config.SessionTimeouts,
		}, dialed)
		state.session, d.sessions[dialed] = dialed, struct{}{}
	}
	return state.session
}

func (d *Dispatcher) maintainSessions() {
	for _, host := range d.config.Table.ListHosts() {
		if d.keepsSession(host) {
			d.ensureSession(host)
		}
	}
	for open := range d.sessions {
		isReplaced := d.getHostState(open.host).session != open
		isSurplus := !d.keepsSession(open.host) && d.loop.Now()-open.lastOpenTime > extraSessionIdleTimeout
		if len(open.exchanges)+len(open.unconfirmedResets) == 0 && (isReplaced || isSurplus) {
			d.removeSession(open, 0)
			open.client.Close()
		}
	}
}

// removeSession reports whether the host was reachable through removed until now.
func (d *Dispatcher) removeSession(removed *hostSession, redialTime time.Duration) (wasReachable bool) {
	delete(d.sessions, removed)
	state := d.getHostState(removed.host)
	if state.session != removed {
		return false
	}
	wasReachable = state.redialTime == 0
	*state = hostState{redialTime: redialTime}
	return wasReachable
}

func (s *hostSession) addExchange(exchange *Exchange) {
	exchange.session, exchange.sessionIndex = s, int32(len(s.exchanges))
	s.exchanges = append(s.exchanges, exchange)
	s.lastOpenTime = s.dispatcher.loop.Now()
}

func (s *hostSession) removeExchange(exchange *Exchange) {
	lastIndex := len(s.exchanges) - 1
	last := s.exchanges[lastIndex]
	s.exchanges[exchange.sessionIndex], last.sessionIndex = last, exchange.sessionIndex
	s.exchanges[lastIndex] = nil
	s.exchanges, exchange.session = s.exchanges[:lastIndex], nil
}

// trackReset counts a request that was just reset until the host is known to
// have processed the reset. On a paused host it keeps running, and keeps its slot.
func (s *hostSession) trackReset(service string) {
	s.unconfirmedResets = append(s.unconfirmedResets, service)
	s.client.Ping(func() { s.unconfirmedResets = s.unconfirmedResets[1:] })
}

// WaitForResets returns when hosts have confirmed all resets, and so have the bytes of the
// answered uploads that precede them. A session whose host does not answer ends by its timeouts.
func (g *Group) WaitForResets(ctx context.Context) error {
	const pollInterval = 10 * time.Millisecond
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		resetCount := 0
		err := g.visitDispatchers(ctx, func(dispatcher *Dispatcher) {
			for open := range dispatcher.sessions {
				resetCount += len(open.unconfirmedResets)
			}
		})
		if err != nil || resetCount == 0 {
			return err
		}
	}
	return ctx.Err()
}

func (s *hostSession) OnConnected(session.Hello) {
	if state := s.dispatcher.getHostState(s.host); state.session == s {
		state.redialTime, state.hasConnected = 0, true
	}
	s.dispatcher.group.monitor.recordAnswer(s.host)
	s.dispatcher.updateStartup()
}

func (s *hostSession) OnSilent() {
	s.dispatcher.counters.silences++
	s.dispatcher.scheduler.HandleSilenceStart(s.host)
}

func (s *hostSession) OnResponsive() { s.dispatcher.scheduler.HandleSilenceEnd(s.host) }

func (s *hostSession) OnDrain() { s.isDraining = true }

func (s *hostSession) OnClosed(err error) {
	d := s.dispatcher
	if errors.Is(err, reactor.ErrStopped) {
		return
	}
	if d.removeSession(s, d.loop.Now()+minRedialInterval) && (len(s.exchanges) > 0 || d.getSessionOwnerLoop(s.host) == d) {
		slog.Info("session ended", "host", s.host.Name, "open_requests", len(s.exchanges), "error", err)
	}
	if isClosedByHost := errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE); !isClosedByHost {
		for _, exchange := range s.exchanges {
			if exchange.mayBeDelivered() {
				d.config.RecordLostRequest(s.host.Name, exchange.service)
			}
		}
		for _, service := range s.unconfirmedResets {
			d.config.RecordLostRequest(s.host.Name, service)
		}
	}
}
