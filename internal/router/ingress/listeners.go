package ingress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// TCP keep-alive releases the lease of an idle stream about 90 s after its
// client's machine has gone. A live client's kernel always answers.
const (
	keepAliveIdleSeconds     = 30
	keepAliveIntervalSeconds = 10
	keepAliveProbeCount      = 6
)

// defaultAcknowledgementTimeout does the same for a stream with unacknowledged output, which suspends keep-alive.
const defaultAcknowledgementTimeout = (keepAliveIdleSeconds + keepAliveProbeCount*keepAliveIntervalSeconds) * time.Second

// Listeners are a router's client ports. TLS may be nil.
type Listeners struct {
	Plain, TLS net.Listener
}

// Listen binds the client ports. An empty tlsAddress disables TLS.
func Listen(plainAddress, tlsAddress string) (listeners Listeners, err error) {
	config := net.ListenConfig{Control: enableKeepAlive}
	config.SetMultipathTCP(false)
	if listeners.Plain, err = config.Listen(context.Background(), "tcp", plainAddress); err != nil {
		return Listeners{}, fmt.Errorf("--listen: %w", err)
	}
	if tlsAddress == "" {
		return listeners, nil
	}
	if listeners.TLS, err = config.Listen(context.Background(), "tcp", tlsAddress); err != nil {
		listeners.Close()
		return Listeners{}, fmt.Errorf("--tls-listen: %w", err)
	}
	return listeners, nil
}

// Reopen binds the addresses of closed listeners again.
func (l Listeners) Reopen() (Listeners, error) {
	if l.TLS == nil {
		return Listen(l.Plain.Addr().String(), "")
	}
	return Listen(l.Plain.Addr().String(), l.TLS.Addr().String())
}

// Close closes the listeners. It does nothing once Start has taken them.
func (l Listeners) Close() {
	l.Plain.Close()
	if l.TLS != nil {
		l.TLS.Close()
	}
}

// enableKeepAlive sets the options on a listener, from which accepted sockets inherit them.
func enableKeepAlive(_, _ string, listener syscall.RawConn) error {
	var optionErr error
	err := listener.Control(func(fd uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveIdleSeconds),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveIntervalSeconds),
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepAliveProbeCount))
	})
	return errors.Join(err, optionErr)
}
