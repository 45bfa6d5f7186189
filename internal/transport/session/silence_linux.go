package session

import (
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

type silenceState uint8

const (
	silenceNone     silenceState = iota
	silencePinged                // half of the timeout has passed without input
	silenceReported              // OnSilent has been called
)

// silenceMonitor runs while a stream has no ready instance. It judges the
// session and not the request: a host that queues the request answers the ping.
type silenceMonitor struct {
	client       *Client
	timer        reactor.Timer
	watchedCount int
	state        silenceState
}

func (m *silenceMonitor) getInterval() time.Duration { return m.client.liveness.timeouts.Silence / 2 }

func (m *silenceMonitor) watch(opened *stream) {
	opened.isAwaitingLease = true
	if m.watchedCount++; m.watchedCount == 1 && m.state != silenceReported {
		m.state = silenceNone
		m.client.loop.StartTimer(&m.timer, m.getInterval(), m)
	}
}

func (m *silenceMonitor) unwatch(watched *stream) {
	if watched.isAwaitingLease {
		watched.isAwaitingLease = false
		if m.watchedCount--; m.watchedCount == 0 {
			m.client.loop.StopTimer(&m.timer)
		}
	}
}

func (m *silenceMonitor) recordInput() {
	wasReported := m.state == silenceReported
	if m.state = silenceNone; !wasReported {
		return
	}
	if m.watchedCount > 0 {
		m.client.loop.StartTimer(&m.timer, m.getInterval(), m)
	}
	m.client.handler.OnResponsive()
}

func (m *silenceMonitor) OnTimer() {
	client := m.client
	remaining := client.lastInputTime + m.getInterval() - client.loop.Now()
	switch {
	case client.isClosed:
	case remaining > 0:
		client.loop.StartTimer(&m.timer, remaining, m)
	case m.state == silenceNone:
		m.state = silencePinged
		client.Ping(nil)
		client.loop.StartTimer(&m.timer, m.getInterval(), m)
	default:
		m.state = silenceReported
		client.handler.OnSilent()
	}
}
