package session

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// Errors of sessions that failure detection ended.
var (
	ErrPeerUnreachable  = errors.New("peer's machine acknowledges no TCP segment")
	ErrPeerUnresponsive = errors.New("peer's process answers no ping")
)

// DefaultSilenceTimeout is half of TCP's minimum retransmission timeout, so a failover is faster than a retransmission.
const DefaultSilenceTimeout = 100 * time.Millisecond

// Timeouts configures failure detection. A zero field selects its default.
type Timeouts struct {
	// Silence is the delay of ClientHandler.OnSilent. The default is DefaultSilenceTimeout.
	Silence time.Duration
	// Unreachable ends a session with open streams whose peer's kernel sends no
	// acknowledgement. The default is 6 s. A kernel answers at any CPU load.
	Unreachable time.Duration
	// Unresponsive ends a session with open streams whose peer's kernel answers
	// while its process does not. The default is 20 s.
	Unresponsive time.Duration
}

func (t Timeouts) applyDefaults() Timeouts {
	return Timeouts{
		Silence:      cmp.Or(t.Silence, DefaultSilenceTimeout),
		Unreachable:  cmp.Or(t.Unreachable, 6*time.Second),
		Unresponsive: cmp.Or(t.Unresponsive, 20*time.Second),
	}
}

const (
	ticksUntilUnreachable = 12
	ticksUntilPing        = 4
)

// livenessMonitor watches a session while it has open streams or an unanswered
// ping. It counts ticks and not elapsed time, so a pause of this process is not
// blamed on the peer.
type livenessMonitor struct {
	link            *link
	timeouts        Timeouts
	timer           reactor.Timer
	silentTickCount int // ticks since the last input
}

func (m *livenessMonitor) getTickInterval() time.Duration {
	return m.timeouts.Unreachable / ticksUntilUnreachable
}

func (m *livenessMonitor) start() {
	if !m.timer.IsActive() && m.link.conn != nil && !m.link.isClosed {
		m.link.loop.StartTimer(&m.timer, m.getTickInterval(), m)
	}
}

func (m *livenessMonitor) OnTimer() {
	if len(m.link.streams) == 0 && len(m.link.pongHandlers) == 0 {
		m.silentTickCount = 0
		return
	}
	m.silentTickCount++
	switch {
	case m.silentTickCount == ticksUntilPing:
		m.link.Ping(nil)
	case m.silentTickCount > ticksUntilUnreachable && lacksAcknowledgement(m.link.conn.FD(), m.timeouts.Unreachable):
		m.link.closeWithError(fmt.Errorf("%w for %v", ErrPeerUnreachable, m.timeouts.Unreachable))
	case time.Duration(m.silentTickCount)*m.getTickInterval() > m.timeouts.Unresponsive:
		m.link.closeWithError(fmt.Errorf("%w for %v", ErrPeerUnresponsive, m.timeouts.Unresponsive))
	}
	m.start()
}

// lacksAcknowledgement reports whether the kernel is retrying a segment or a
// window probe, and has had no acknowledgement for timeout. TCP_USER_TIMEOUT
// would also end a connection whose live peer merely keeps its window closed.
func lacksAcknowledgement(fd int, timeout time.Duration) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && (info.Retransmits > 1 || info.Probes > 1) && time.Duration(info.Last_ack_recv)*time.Millisecond >= timeout
}

// configureSocket sets options that only affect performance, so errors are ignored.
func configureSocket(fd int) {
	const (
		tcpRTOMaxMilliseconds = 44 // TCP_RTO_MAX_MS, since Linux 6.15
		maxUnsentBytes        = 128 << 10
		keepAliveIdleSeconds  = 120
	)
	// Without this bound, back-off turns a 3 s outage into 6 s without a retry.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMilliseconds, 1000)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	// Keep-alive, which package net enables, only removes a session without streams whose peer is gone.
	// A router has one to every host, so the default of 15 s would cost more packets than all pings.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveIdleSeconds)
}
