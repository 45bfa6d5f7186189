package sim

import (
	"slices"
	"time"
)

// The timeouts of package session.
const (
	silenceTimeout     = 250 * time.Millisecond
	unreachableTimeout = 6 * time.Second
	pausedPeerTimeout  = 20 * time.Second
)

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
}

type sessionEnd struct {
	machine   *machine
	processID uint64
	isClosed  bool
	// inbound holds the frames on their way to this end.
	inbound []func()
	streams []*stream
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
	s.ends[target].inbound = append(s.ends[target].inbound, handle)
	s.scheduleDelivery(target)
}

func (s *session) scheduleDelivery(target int) {
	end, c := &s.ends[target], s.host.cluster
	end.machine.schedule(c.drawDuration(c.network.maxDelay), func() {
		if end.isOpen() && len(end.inbound) > 0 && s.ends[1-target].machine.canReach(end.machine) {
			handle := end.inbound[0]
			end.inbound = end.inbound[1:]
			handle()
		}
	})
}

func (s *session) isHostResponsive() bool {
	return s.ends[hostEnd].isOpen() && !s.host.isPaused() && s.router.isConnectedTo(s.host.machine)
}

// monitorSessions runs once a second at one end. It retransmits, and closes the sessions that have failed.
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
		if !isReset && now-end.reachableAt < unreachableTimeout && now-end.responsiveAt < pausedPeerTimeout {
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
