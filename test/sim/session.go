package sim

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/membership"
	frames "cirrus.example/cirrus/internal/transport/session"
)

// The timeouts of package session.
const (
	silenceTimeout     = frames.DefaultSilenceTimeout
	unreachableTimeout = 6 * time.Second
	pausedPeerTimeout  = 20 * time.Second
)

// retransmissionTimeout is TCP's minimum.
const retransmissionTimeout = 200 * time.Millisecond

// The indexes of session.ends.
const (
	routerEnd = iota
	hostEnd
)

// session models one TCP connection: frames arrive in order or not at all, and each end closes on its own.
type session struct {
	router *router
	host   *host
	ends   [2]sessionEnd
	// The router's silence monitor.
	isWatched, isPinged, isSilent bool
	lastInputAt                   time.Duration
}

type sessionEnd struct {
	machine   *machine
	processID uint64
	isClosed  bool
	// inbound holds the frames on their way to this end.
	inbound []func()
	// blockedUntil is when a lost segment arrives. It delays all later frames.
	blockedUntil time.Duration
	streams      []*stream
	// reachableAt and responsiveAt are the last times at which the peer's kernel and process answered.
	reachableAt, responsiveAt time.Duration
}

func newSession(router *router, host *host) *session {
	created := &session{router: router, host: host}
	for index, machine := range []*machine{router.machine, host.machine} {
		now := machine.cluster.now
		created.ends[index] = sessionEnd{machine: machine, processID: machine.processID, reachableAt: now, responsiveAt: now}
	}
	router.sessions, host.sessions = append(router.sessions, created), append(host.sessions, created)
	return created
}

func (e *sessionEnd) isOpen() bool { return !e.isClosed && e.machine.processID == e.processID }

func (s *session) sendFrame(target int, handle func()) {
	end, c := &s.ends[target], s.host.cluster
	end.inbound = append(end.inbound, handle)
	if c.now >= end.blockedUntil && c.drawBool(s.host.segmentLossProbability) {
		end.blockedUntil = c.now + retransmissionTimeout
	}
	s.scheduleDelivery(target)
}

func (s *session) scheduleDelivery(target int) {
	end, c := &s.ends[target], s.host.cluster
	end.machine.schedule(max(0, end.blockedUntil-c.now)+c.drawDuration(c.network.maxDelay), func() {
		if end.isOpen() && len(end.inbound) > 0 && s.ends[1-target].machine.canReach(end.machine) {
			handle := end.inbound[0]
			end.inbound = end.inbound[1:]
			if target == routerEnd {
				s.recordInput()
			}
			handle()
		}
	})
}

func (s *session) recordInput() {
	if s.isSilent {
		s.router.scheduler.HandleSilenceEnd(s.router.table.GetHost(s.host.name))
	}
	s.isPinged, s.isSilent, s.lastInputAt = false, false, s.host.cluster.now
}

// watchSilence follows the rules of session.ClientHandler.OnSilent.
func (s *session) watchSilence() {
	if s.isWatched || s.isSilent {
		return
	}
	s.isWatched = true
	s.router.schedule(silenceTimeout/2, func() {
		s.isWatched = false
		switch {
		case !slices.ContainsFunc(s.ends[routerEnd].streams, func(open *stream) bool { return !open.isLeased && !open.isEnded }):
			s.isPinged = false
			return
		case s.host.cluster.now-s.lastInputAt < silenceTimeout/2:
		case !s.isPinged:
			s.isPinged = true
			s.sendFrame(hostEnd, func() { s.sendFrame(routerEnd, func() {}) })
		default:
			s.isSilent = true
			s.router.scheduler.HandleSilenceStart(s.router.table.GetHost(s.host.name))
		}
		s.watchSilence()
	})
}

func (s *session) isHostResponsive() bool {
	return s.ends[hostEnd].isOpen() && !s.host.isPaused() && s.router.isConnectedTo(s.host.machine)
}

// monitorSessions runs once a second at one end. It retransmits, and closes the sessions that have failed.
// A host also closes those of a removed router.
func monitorSessions(sessions *[]*session, index int) {
	for _, s := range slices.Clone(*sessions) {
		end, peer, now := &s.ends[index], &s.ends[1-index], s.host.cluster.now
		isConnected := end.machine.isConnectedTo(peer.machine)
		if isConnected {
			end.reachableAt = now
			if !peer.machine.isPaused() {
				end.responsiveAt = now
			}
		}
		isReset := isConnected && !peer.isOpen()
		isRevoked := index == hostEnd && s.host.view.findNode(s.router.name).State == membership.Removed
		if !isReset && !isRevoked && now-end.reachableAt < unreachableTimeout && now-end.responsiveAt < pausedPeerTimeout {
			for i := 0; isConnected && i < len(end.inbound); i++ {
				s.scheduleDelivery(index)
			}
			continue
		}
		end.isClosed = true
		removeElement(sessions, s)
		for _, stream := range slices.Clone(end.streams) {
			if index == hostEnd {
				s.host.abortStream(stream)
			} else {
				s.router.handleLostStream(stream, isReset)
			}
		}
	}
}
