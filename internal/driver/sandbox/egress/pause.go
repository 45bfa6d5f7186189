//go:build linux

package egress

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// ErrBusy means that outbound traffic is in progress, so a later Pause may succeed.
var ErrBusy = errors.New("an outbound connection or DNS query is opening, closing or transferring data")

// Pause holds the relays of a stopped app between two reads. Cancel or Detach
// ends it. The zero value has no connection.
type Pause struct {
	endpoint      *Endpoint
	relays        map[flow]*relay
	verifiedCount int
}

// Pause requires that every thread of the app is stopped. It does not block.
func (e *Endpoint) Pause() (*Pause, error) {
	pause, isBusy := &Pause{endpoint: e, relays: map[flow]*relay{}}, e.hasUnhandledPacket()
	for key, value := range e.relays.Range {
		if r := value.(*relay); r.pauseMutex.TryLock() {
			pause.relays[key.(flow)] = r
			isBusy = isBusy || r.hasEnded.Load()
		}
	}
	if isBusy || e.transferCount.Load() != int64(len(pause.relays)) {
		pause.Cancel()
		return nil, ErrBusy
	}
	return pause, nil
}

// VerifyConnection is called once for each socket of the app. It fails unless the relay has
// forwarded all that it has received, and the app has acknowledged all that the relay has sent.
func (p *Pause) VerifyConnection(source, destination netip.AddrPort) error {
	r := p.relays[flow{source, destination}]
	if r == nil {
		return fmt.Errorf("the TCP connection to %s is inside the sandbox, and cannot be kept", destination)
	}
	socket, err := r.app.SyscallConn()
	isDrained := false
	if err == nil {
		err = socket.Control(func(descriptor uintptr) {
			unacknowledgedBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			isDrained = err == nil && unacknowledgedBytes == 0 && !isReadable(descriptor)
		})
	}
	if err != nil || !isDrained {
		return ErrBusy
	}
	p.verifiedCount++
	return nil
}

// isReadable also reports the end of the stream and an error, without consuming either.
func isReadable(descriptor uintptr) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return readyCount != 0
		}
	}
}

// CountConnections returns ErrBusy if a relay was not verified, because the app has closed its socket.
func (p *Pause) CountConnections() (int, error) {
	if p.verifiedCount != len(p.relays) {
		return 0, ErrBusy
	}
	return len(p.relays), nil
}

// Cancel lets the relays continue. It does nothing after Cancel or Detach.
func (p *Pause) Cancel() {
	for _, r := range p.relays {
		r.pauseMutex.Unlock()
	}
	p.relays = nil
}

// Detach resets the app's side of each connection and returns the remote sides.
func (p *Pause) Detach() *KeptConnections {
	kept := &KeptConnections{connections: map[flow]*net.TCPConn{}}
	for key, r := range p.relays {
		kept.addConnection(key, r)
		r.isDetached.Store(true)
		interruptRead(r.app)
		interruptRead(r.remote)
		r.pauseMutex.Unlock()
	}
	for _, r := range p.relays {
		<-r.done
		_ = r.remote.SetDeadline(time.Time{}) // the next read reports a closed socket
	}
	p.relays = nil
	return kept
}

func interruptRead(connection *net.TCPConn) {
	_ = connection.SetReadDeadline(time.Unix(1, 0)) // fails only after Close, which also interrupts
}
