package dispatch

import (
	"os"

	"cirrus.example/cirrus/internal/router/routing"
)

// isPooled gives each request a connection of its own, as nginx does.
var isPooled = os.Getenv("CIRRUS_POOLED") != ""

// takeSession returns the most recently used idle connection to host, or dials one.
func (d *Dispatcher) takeSession(host *routing.Host) *hostSession {
	if !isPooled {
		return d.ensureSession(host)
	}
	state := d.getHostState(host)
	for len(state.idle) > 0 {
		newest := state.idle[len(state.idle)-1]
		if state.idle = state.idle[:len(state.idle)-1]; newest.isOpen() {
			newest.optimisticDeadline = d.loop.Now() + optimisticPeriod
			return newest
		}
	}
	shared := state.session
	state.session = nil
	dialed := d.ensureSession(host)
	state.session = shared
	return dialed
}

func (s *hostSession) returnToPool() {
	if isPooled {
		state := s.dispatcher.getHostState(s.host)
		state.idle = append(state.idle, s)
	}
}

func (s *hostSession) isOpen() bool {
	_, isOpen := s.dispatcher.sessions[s]
	return isOpen
}
