//go:build linux

package egress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// dialTimeout frees the host's socket. An app that still waits repeats its SYN, which dials again.
	dialTimeout      = 30 * time.Second
	relayBufferBytes = 16 << 10
	// stallTimeout is how long a write blocks before its connection is charged to Config.SocketMemory.
	stallTimeout = time.Second
)

// serveConnection connects to the destination of pending, and then accepts or refuses pending.
func (e *Endpoint) serveConnection(owner *assignment, pending *handshake) {
	destination := pending.syn.destination
	transfer := e.activity.addTransfer(destination)
	defer transfer.recordEnd()
	if owner.IsIsolated {
		e.discardUploads(pending)
		return
	}
	if destination == proxyAddress {
		if app := pending.accept(); app != nil {
			e.proxy.serveStreamQueries(owner.dialContext, app)
		}
		return
	}
	remote, err := e.proxy.dialDestination(owner.dialContext, destination)
	if errors.Is(err, errDenied) {
		owner.writeNotice("the connection to %s was %v", destination, err)
	}
	if os.IsTimeout(err) {
		pending.discard()
		return
	} else if err != nil {
		pending.refuse()
		return
	}
	(&relay{endpoint: e, owner: owner, transfer: transfer, remote: remote}).serveHandshake(pending, greetingTimeout)
}

// discardUploads accepts pending, and reads from it until the app or the endpoint closes.
func (e *Endpoint) discardUploads(pending *handshake) {
	if app := pending.accept(); app != nil {
		defer app.Close()
		defer context.AfterFunc(e.context, func() { resetConnection(app) })()
		_, _ = io.Copy(io.Discard, app) // a reset also ends the connection
	}
}

// serveHandshake accepts pending and relays its data. greetingTimeout is as for recordConnected.
func (r *relay) serveHandshake(pending *handshake, greetingTimeout time.Duration) {
	r.done = make(chan struct{})
	defer close(r.done)
	r.endpoint.proxy.relayedTag.applyTo(r.remote)
	r.app = pending.accept()
	if r.app != nil {
		defer r.app.Close()
		if len(r.unreadData) > 0 {
			_, _ = r.app.Write(r.unreadData) // copyStreams finds a failed socket.
		}
		r.endpoint.relays.Store(pending.syn.flow, r)
		defer r.endpoint.relays.CompareAndDelete(pending.syn.flow, r)
		r.transfer.recordConnected(greetingTimeout)
		r.copyStreams()
	}
	if !r.isDetached.Load() {
		r.remote.Close()
	}
}

func (p *Proxy) dialDestination(ctx context.Context, destination netip.AddrPort) (*net.TCPConn, error) {
	if p.config.Policy.AllowsHostAccess && destination.Addr() == hostAddress {
		destination = netip.AddrPortFrom(netip.AddrFrom4([4]byte{loopbackOctet, 0, 0, 1}), destination.Port())
	} else if err := p.checkDestination(destination); err != nil {
		return nil, err
	}
	dialer := net.Dialer{Timeout: dialTimeout}
	return dialer.DialTCP(ctx, "tcp", netip.AddrPort{}, destination)
}

// checkDestination asks the routing table for every connection, because the host can gain addresses at any time.
func (p *Proxy) checkDestination(destination netip.AddrPort) error {
	routes, err := netlink.RouteGet(destination.Addr().AsSlice())
	isLocal := err == nil && (len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST)
	if denial := p.config.Policy.checkDestination(destination, p.cluster.Load(), isLocal); denial != nil {
		return denial
	}
	return err
}

// relay owns both sockets of an established connection.
type relay struct {
	endpoint    *Endpoint
	owner       *assignment
	transfer    *trackedTransfer
	app, remote *net.TCPConn
	unreadData  []byte        // of a resumed connection: what the app's socket held at the suspension
	done        chan struct{} // closed when serveHandshake returns

	// pauseMutex is held for reading from each read until the end of its write, and for writing by a Pause.
	pauseMutex             sync.RWMutex
	uploadEnd, downloadEnd streamEnd   // each is written only by the goroutine of its direction
	isDetached             atomic.Bool // remote belongs to KeptConnections
}

// streamEnd is zero until a read returns an error or the end of its stream.
type streamEnd struct {
	time      time.Time
	isFailure bool
}

func (e streamEnd) isReached() bool { return !e.time.IsZero() }

// copyStreams passes a half-close on as one, and an error as a reset, so that a
// truncated stream never looks complete.
func (r *relay) copyStreams() {
	resetBoth := func() {
		resetConnection(r.app)
		if !r.isDetached.Load() {
			resetConnection(r.remote)
		}
	}
	defer context.AfterFunc(r.endpoint.context, resetBoth)()
	copyStream := func(destination, source *net.TCPConn, end *streamEnd) {
		writer := writerFunc(func(data []byte) (int, error) { return r.writeData(destination, source, data) })
		err := r.copyUntilEOF(r.transfer.trackWrites(writer, source == r.app), source, end)
		if err != nil || destination.CloseWrite() != nil {
			resetBoth()
		}
	}
	var upload sync.WaitGroup
	upload.Go(func() { copyStream(r.remote, r.app, &r.uploadEnd) })
	copyStream(r.app, r.remote, &r.downloadEnd)
	upload.Wait()
}

// copyUntilEOF waits for data without pauseMutex, so all bytes of a paused relay are in its sockets.
// It does not use splice, which holds two descriptors per direction.
func (r *relay) copyUntilEOF(destination io.Writer, source *net.TCPConn, end *streamEnd) error {
	socket, err := source.SyscallConn()
	buffer, length := make([]byte, relayBufferBytes), 0
	lockAndRead := func(descriptor uintptr) (isLocked bool) {
		r.pauseMutex.RLock()
		if r.isDetached.Load() {
			err = net.ErrClosed
			return true
		}
		length, err = unix.Read(int(descriptor), buffer)
		if errors.Is(err, unix.EAGAIN) {
			r.pauseMutex.RUnlock()
			return false
		}
		return true
	}
	for err == nil {
		if err := socket.Read(lockAndRead); err != nil {
			return err
		}
		if err == nil && length > 0 {
			_, err = destination.Write(buffer[:length])
		}
		if err != nil || length == 0 {
			*end = streamEnd{time.Now(), err != nil}
		}
		r.pauseMutex.RUnlock()
		if length == 0 {
			break
		}
	}
	return err
}

// writeData writes to destination. A receiver that stops reading fills the send buffer
// of destination and the receive buffer of source, for which the project is charged.
func (r *relay) writeData(destination, source *net.TCPConn, data []byte) (int, error) {
	_ = destination.SetWriteDeadline(time.Now().Add(stallTimeout)) // the write reports a closed socket
	length, err := destination.Write(data)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return length, err
	}
	memory, size := r.endpoint.proxy.config.SocketMemory, readBufferSize(destination, unix.SO_SNDBUF)+readBufferSize(source, unix.SO_RCVBUF)
	memory.AddUsage(r.owner.Project, size)
	defer memory.Release(r.owner.Project, size)
	if memory.IsExceeded(r.owner.Project) {
		err = fmt.Errorf("the stalled connection to %s was reset: the project has reached its share of the host's socket memory", r.transfer.destination)
		r.owner.writeNotice("%v", err)
		return length, err
	}
	_ = destination.SetWriteDeadline(time.Time{})
	remainingLength, err := destination.Write(data[length:])
	return length + remainingLength, err
}

// readBufferSize returns zero for a closed connection.
func readBufferSize(connection *net.TCPConn, option int) int64 {
	var size int
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { size, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, option) })
	}
	return int64(size)
}

func resetConnection(connection *net.TCPConn) {
	_ = connection.SetLinger(0) // fails only if the connection is already closed
	connection.Close()
}
