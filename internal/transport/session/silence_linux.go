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
	// isPostponed means that the timer allows for a deferred Leased, so that a slow response costs no ping.
	isPostponed bool
}

func (m *silenceMonitor) getInterval() time.Duration { return m.client.liveness.timeouts.Silence / 2 }

func (m *silenceMonitor) watch(opened *stream, mayDeferLeased bool) {
	opened.isAwaitingLease = true
	m.watchedCount++
	if m.state == silenceReported || m.watchedCount > 1 && (mayDeferLeased || !m.isPostponed) {
		return
	}
	delay := m.getInterval()
	if mayDeferLeased {
		delay += MaxLeasedDelay
	}
	m.state, m.isPostponed = silenceNone, mayDeferLeased
	m.client.loop.StartTimer(&m.timer, delay, m)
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
	m.isPostponed = false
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
