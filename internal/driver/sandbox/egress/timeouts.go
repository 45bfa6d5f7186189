//go:build linux

package egress

import (
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// The relay's kernel acknowledges the app's data and keep-alive probes, so the app's own
// timeouts cannot detect a silent peer. They are therefore copied to the remote socket: once
// when the app has had time to set them, and again whenever the peer misses an acknowledgment.

const (
	timeoutCopyInterval = 500 * time.Millisecond
	// timeoutCopyIdleRatio bounds the host's time in an app with many descriptors.
	timeoutCopyIdleRatio = 20
)

// hostKeepAlive applies unless the app sets a shorter timeout. It also keeps the entries of NAT gateways alive.
var hostKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 15 * time.Second, Count: 9}

// SocketVisitor passes each TCP connection of an app to selectSocket. If the result is
// not nil, it is called with a descriptor of that socket, which is valid during the call.
type SocketVisitor func(selectSocket func(source, destination netip.AddrPort) func(descriptor int))

// scheduleTimeoutCopy does nothing while a copy is scheduled.
func (e *Endpoint) scheduleTimeoutCopy() {
	if !e.isTimeoutCopyScheduled.Swap(true) {
		time.AfterFunc(timeoutCopyInterval, e.copyTimeouts)
	}
}

func (e *Endpoint) copyTimeouts() {
	startTime, selected := time.Now(), map[flow]func(int){}
	for key, value := range e.relays.Range {
		r := value.(*relay)
		r.timeoutCheckCount++
		if info := readTCPInfo(r.remote); r.timeoutCheckCount == 2 || info.Backoff > 0 || info.Probes > 0 {
			selected[key.(flow)] = r.copyTimeouts
		}
	}
	if owner := e.assignment.Load(); owner != nil && len(selected) > 0 {
		owner.visitSockets(func(source, destination netip.AddrPort) func(int) { return selected[flow{source, destination}] })
	}
	time.Sleep(min(timeoutCopyIdleRatio*time.Since(startTime), 10*timeoutCopyInterval))
	e.isTimeoutCopyScheduled.Store(false)
	for range e.relays.Range {
		e.scheduleTimeoutCopy()
		break
	}
}

func (r *relay) copyTimeouts(appSocket int) {
	readOption := func(level, option int) int {
		value, _ := unix.GetsockoptInt(appSocket, level, option) // every TCP socket has these options
		return value
	}
	keepAlive := net.KeepAliveConfig{
		Enable:   readOption(unix.SOL_SOCKET, unix.SO_KEEPALIVE) != 0,
		Idle:     time.Duration(readOption(unix.SOL_TCP, unix.TCP_KEEPIDLE)) * time.Second,
		Interval: time.Duration(readOption(unix.SOL_TCP, unix.TCP_KEEPINTVL)) * time.Second,
		Count:    readOption(unix.SOL_TCP, unix.TCP_KEEPCNT),
	}
	// With a user timeout, one lost probe of the host could end a connection that the app does not probe.
	userTimeout := readOption(unix.SOL_TCP, unix.TCP_USER_TIMEOUT)
	if userTimeout == 0 && (!keepAlive.Enable || sumKeepAlive(keepAlive) >= sumKeepAlive(hostKeepAlive)) {
		keepAlive = hostKeepAlive
	}
	r.pauseMutex.RLock()
	defer r.pauseMutex.RUnlock()
	if !r.isDetached.Load() {
		setTimeouts(r.remote, keepAlive, userTimeout)
	}
}

func sumKeepAlive(config net.KeepAliveConfig) time.Duration {
	return config.Idle + config.Interval*time.Duration(config.Count)
}

// setTimeouts does nothing to a closed connection.
func setTimeouts(connection *net.TCPConn, keepAlive net.KeepAliveConfig, userTimeoutMilliseconds int) {
	_ = connection.SetKeepAliveConfig(keepAlive)
	controlSocket(connection, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds)
	})
}
