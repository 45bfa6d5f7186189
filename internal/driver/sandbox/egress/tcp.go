//go:build linux

package egress

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	dialTimeout      = 30 * time.Second
	errorRetryDelay  = 50 * time.Millisecond
	relayBufferBytes = 16 << 10
	// transfersPerSecond bounds the host CPU that one sandbox can consume by
	// opening connections, and separately by sending DNS queries.
	transfersPerSecond = 2000
)

func (e *Endpoint) acceptConnections() {
	limiter := rate.NewLimiter(transfersPerSecond, transfersPerSecond)
	for {
		connection, err := e.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(errorRetryDelay) // the host is out of descriptors
			continue
		}
		app := connection.(*net.TCPConn)
		if !e.startTransfer(func(ctx context.Context) { e.relayConnection(ctx, app) }) {
			resetConnection(app)
		}
		time.Sleep(limiter.Reserve().Delay())
	}
}

func dialTCP(ctx context.Context, destination netip.AddrPort, timeout time.Duration) (*net.TCPConn, error) {
	dialer := net.Dialer{Timeout: timeout}
	connection, err := dialer.DialContext(ctx, "tcp", destination.String())
	if err != nil {
		return nil, err
	}
	return connection.(*net.TCPConn), nil
}

func (p *Proxy) dialDestination(ctx context.Context, destination netip.AddrPort) (*net.TCPConn, error) {
	if destination == proxyAddress {
		return p.resolver.dialServer(ctx)
	}
	if err := p.policy.checkDestination(destination.Addr()); err != nil {
		return nil, err
	}
	return dialTCP(ctx, destination, dialTimeout)
}

// relayConnection connects app to its original destination, which tproxy keeps
// as the local address. A half-close is passed on as one, and an error as a
// reset, so that a truncated stream never looks complete.
func (e *Endpoint) relayConnection(ctx context.Context, app *net.TCPConn) {
	transfer := e.activity.addTransfer(app.LocalAddr().(*net.TCPAddr).AddrPort())
	defer transfer.recordEnd()
	remote, err := e.proxy.dialDestination(ctx, transfer.destination)
	if err != nil {
		resetConnection(app)
		return
	}
	transfer.recordConnected()
	defer app.Close()
	defer remote.Close()
	resetBoth := func() {
		resetConnection(app)
		resetConnection(remote)
	}
	defer context.AfterFunc(ctx, resetBoth)()
	copyStream := func(destination, source *net.TCPConn) {
		// The wrappers disable splice, which holds two descriptors per direction.
		_, err := io.CopyBuffer(transfer.trackWrites(ctx, destination, source == app), struct{ io.Reader }{source}, make([]byte, relayBufferBytes))
		if err != nil || destination.CloseWrite() != nil {
			resetBoth()
		}
	}
	var upload sync.WaitGroup
	upload.Go(func() { copyStream(remote, app) })
	copyStream(app, remote)
	upload.Wait()
}

func resetConnection(connection *net.TCPConn) {
	_ = connection.SetLinger(0) // fails only if the connection is already closed
	connection.Close()
}
