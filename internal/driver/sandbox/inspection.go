//go:build linux

package sandbox

import (
	"net/netip"
	"sync"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sockdiag"
)

// SocketInspector reads the state of a sandbox's TCP sockets. It opens up to two descriptors on demand.
type SocketInspector struct {
	sandbox *Sandbox

	mutex      sync.Mutex
	descriptor int
	isOpen     bool
	monitor    *sockdiag.Monitor
}

// NewSocketInspector returns an inspector that must be closed after Wait.
func (s *Sandbox) NewSocketInspector() *SocketInspector { return &SocketInspector{sandbox: s} }

// selectSocketKind returns the type and protocol for namespaceAccess.openSocket.
func selectSocketKind(family int) (socketType, protocol int) {
	if family == unix.AF_NETLINK {
		return sockdiag.SocketType, unix.NETLINK_SOCK_DIAG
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

// WatchReads watches the socket with the addresses local and peer. Every call must have the same local port.
func (i *SocketInspector) WatchReads(local, peer netip.AddrPort) (*sockdiag.ReadWatch, error) {
	monitor, err := i.openMonitor(local.Port())
	if err != nil {
		return nil, err
	}
	return monitor.StartWatch(peer, func() (sockdiag.State, error) { return i.ReadState(local, peer) })
}

func (i *SocketInspector) openMonitor(localPort uint16) (*sockdiag.Monitor, error) {
	i.sandbox.mutex.RLock()
	defer i.sandbox.mutex.RUnlock()
	if i.sandbox.hasExited {
		return nil, sockdiag.ErrNotFound
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.monitor != nil {
		return i.monitor, nil
	}
	descriptor, err := i.sandbox.openSocket(unix.AF_NETLINK)
	if err == nil {
		i.monitor, err = sockdiag.NewMonitor(descriptor, localPort)
	}
	return i.monitor, err
}

// Close releases the descriptors, if any.
func (i *SocketInspector) Close() {
	if i.monitor != nil {
		i.monitor.Close()
	}
	if i.isOpen {
		unix.Close(i.descriptor)
	}
}

// SetFailureObserver is guard.Guard.SetFailureObserver.
func (s *Sandbox) SetFailureObserver(observe func(threadID int, stopOtherThreads func() error)) {
	s.guard.SetFailureObserver(observe)
}
