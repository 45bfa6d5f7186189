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

// closeReactionTime is how long one side of a connection has to react to the other's
// close. Only then is the connection kept half-closed, and its close no longer an event.
const closeReactionTime = 200 * time.Millisecond

// ErrBusy means that outbound traffic is in progress, so a later Pause may succeed.
var ErrBusy = errors.New("an outbound connection or DNS query is opening, closing or transferring data")

// Pause holds the relays of a stopped app between two reads. Cancel or Detach
// ends it. The zero value has no connection.
type Pause struct {
	endpoint   *Endpoint
	relays     map[flow]*relay
	unreadData map[flow][]byte // has a key for each verified connection
}

// Pause requires that every thread of the app is stopped. It does not block.
func (e *Endpoint) Pause() (*Pause, error) {
	pause, isBusy := &Pause{endpoint: e, relays: map[flow]*relay{}, unreadData: map[flow][]byte{}}, e.hasUnhandledPacket()
	for key, value := range e.relays.Range {
		if r := value.(*relay); r.pauseMutex.TryLock() {
			pause.relays[key.(flow)] = r
			isBusy = isBusy || r.isClosing()
		}
	}
	if isBusy || e.transferCount.Load() != int64(len(pause.relays)) {
		pause.Cancel()
		return nil, ErrBusy
	}
	return pause, nil
}

// isClosing requires pauseMutex.
func (r *relay) isClosing() bool {
	isRecent := func(end streamEnd) bool { return end.isFailure || time.Since(end.time) < closeReactionTime }
	return isRecent(r.uploadEnd) || isRecent(r.downloadEnd) || r.uploadEnd.isReached() && r.downloadEnd.isReached()
}

// VerifyConnection is called once for each socket of the app. It fails unless the relay has
// forwarded all that it has received, and the app has acknowledged all that the relay has sent.
func (p *Pause) VerifyConnection(source, destination netip.AddrPort, unreadData []byte) error {
	r := p.relays[flow{source, destination}]
	if r == nil {
		return fmt.Errorf("the TCP connection to %s has no relay", destination)
	}
	socket, err := r.app.SyscallConn()
	isDrained := false
	if err == nil {
		err = socket.Control(func(descriptor uintptr) {
			unacknowledgedBytes, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			isDrained = err == nil && unacknowledgedBytes == 0 && (r.uploadEnd.isReached() || !isReadable(descriptor))
		})
	}
	if err != nil || !isDrained {
		return ErrBusy
	}
	p.unreadData[flow{source, destination}] = unreadData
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

// CountConnections counts the verified connections. The app has closed its
// socket of any other, and the result is ErrBusy until the relay has forwarded that.
func (p *Pause) CountConnections() (int, error) {
	for key, r := range p.relays {
		if _, isVerified := p.unreadData[key]; !isVerified && !r.uploadEnd.isReached() {
			return 0, ErrBusy
		}
	}
	return len(p.unreadData), nil
}

// Cancel lets the relays continue. It does nothing after Cancel or Detach.
func (p *Pause) Cancel() {
	for _, r := range p.relays {
		r.pauseMutex.Unlock()
	}
	p.relays = nil
}

// Detach resets the app's side of each verified connection and returns the remote sides.
func (p *Pause) Detach() *KeptConnections {
	kept := &KeptConnections{closed: make(chan struct{}), connections: map[flow]*keptConnection{}}
	for key, r := range p.relays {
		unreadData, isVerified := p.unreadData[key]
		if !isVerified {
			delete(p.relays, key)
			r.pauseMutex.Unlock()
			continue
		}
		kept.addConnection(key, r, unreadData)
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
