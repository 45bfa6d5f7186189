//go:build linux

package sandbox

import (
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sockdiag"
)

// SocketInspector reads the state of a sandbox's TCP sockets. Its first use opens a descriptor.
type SocketInspector struct {
	sandbox *Sandbox

	mutex      sync.Mutex
	descriptor int
	isOpen     bool
}

// NewSocketInspector returns an inspector that must be closed after Wait.
func (s *Sandbox) NewSocketInspector() *SocketInspector { return &SocketInspector{sandbox: s} }

// selectSocketKind returns the type and protocol for namespaceAccess.openSocket.
func selectSocketKind(family int) (socketType, protocol int) {
	if family == unix.AF_NETLINK {
		return unix.SOCK_RAW | unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG
	}
	return streamSocketType, 0
}

// ReadState describes the socket with the addresses local and peer.
func (i *SocketInspector) ReadState(local, peer netip.AddrPort) (sockdiag.State, error) {
	i.sandbox.mutex.RLock()
	defer i.sandbox.mutex.RUnlock()
	if i.sandbox.hasExited {
		return sockdiag.State{}, sockdiag.ErrNotFound
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.isOpen {
		descriptor, err := i.sandbox.openSocket(unix.AF_NETLINK)
		if err != nil {
			return sockdiag.State{}, err
		}
		i.descriptor, i.isOpen = descriptor, true
	}
	return sockdiag.ReadState(i.descriptor, local, peer)
}

// Close releases the descriptor, if any.
func (i *SocketInspector) Close() {
	if i.isOpen {
		unix.Close(i.descriptor)
	}
}

// SetFailureObserver is guard.Guard.SetFailureObserver. It lasts until the next call for the sandbox's slot.
func (s *Sandbox) SetFailureObserver(observe func(threadID int, stopOtherThreads func() error)) {
	s.slot.guard.SetFailureObserver(observe)
}
