package reactor

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxAcceptsPerIteration = 64
	// acceptRetryDelay follows an error such as EMFILE. Connections wait in the backlog meanwhile.
	acceptRetryDelay = 20 * time.Millisecond
)

// Listener accepts TCP connections on a loop.
type Listener struct {
	loop     *Loop
	fd       int
	slot     int32
	timer    Timer
	onAccept func(fd int, peer netip.AddrPort)
}

// Listen takes over listener, which it closes. onAccept owns each descriptor,
// which is non-blocking and has TCP_NODELAY, and may post it to another loop.
func (l *Loop) Listen(listener net.Listener, onAccept func(fd int, peer netip.AddrPort)) (*Listener, error) {
	defer listener.Close()
	fd, err := duplicateSocket(listener)
	if err != nil {
		return nil, err
	}
	result := &Listener{loop: l, fd: fd, onAccept: onAccept}
	// Accepted sockets inherit the option.
	if err = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1); err == nil {
		result.slot, err = l.register(fd, unix.EPOLLIN, result)
	}
	if err != nil {
		closeSocket(fd)
		return nil, err
	}
	return result, nil
}

// Close stops accepting.
func (l *Listener) Close() {
	if l.fd < 0 {
		return
	}
	l.loop.StopTimer(&l.timer)
	l.loop.unregister(l.fd, l.slot)
	closeSocket(l.fd)
	l.fd = -1
}

func (l *Listener) handleEvents(uint32) { l.acceptConnections() }

func (l *Listener) acceptConnections() {
	for range maxAcceptsPerIteration {
		fd, address, err := unix.Accept4(l.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		switch {
		case err == nil:
			if l.onAccept(fd, convertAddress(address)); l.fd < 0 {
				return
			}
		case errors.Is(err, unix.EAGAIN):
			return
		case !errors.Is(err, unix.ECONNABORTED) && !errors.Is(err, unix.EINTR):
			l.loop.StartTimer(&l.timer, acceptRetryDelay, TimerFunc(l.acceptConnections))
			return
		}
	}
	l.loop.Post(func() {
		if l.fd >= 0 {
			l.acceptConnections()
		}
	})
}

func convertAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}
