package fakedriver

import (
	"errors"
	"net/netip"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sockdiag"
)

// LocalSockets implements the socket methods of driver.Inspector for a server in this process, with the real kernel.
type LocalSockets struct {
	// IsHidden makes every query fail, as on a kernel without tcp_diag.
	IsHidden atomic.Bool

	address netip.AddrPort
	monitor *sockdiag.Monitor
}

// NewLocalSockets inspects the connections of the server at address, until Close.
func NewLocalSockets(address netip.AddrPort) (*LocalSockets, error) {
	socket, err := sockdiag.OpenSocket()
	if err != nil {
		return nil, err
	}
	monitor, err := sockdiag.NewMonitor(socket, address.Port())
	return &LocalSockets{address: address, monitor: monitor}, err
}

// Close releases the descriptor.
func (s *LocalSockets) Close() { s.monitor.Close() }

func (s *LocalSockets) readState(client netip.AddrPort) (sockdiag.State, error) {
	if s.IsHidden.Load() {
		return sockdiag.State{}, errors.ErrUnsupported
	}
	socket, err := sockdiag.OpenSocket()
	if err != nil {
		return sockdiag.State{}, err
	}
	defer unix.Close(socket)
	return sockdiag.ReadState(socket, s.address, client)
}

// WatchReads implements driver.Inspector.
func (s *LocalSockets) WatchReads(client netip.AddrPort) (driver.ReadWatch, error) {
	watch, err := s.monitor.StartWatch(client, func() (sockdiag.State, error) { return s.readState(client) })
	if err != nil {
		return nil, err
	}
	return watch, nil
}

// CountUnsentBytes implements driver.Inspector.
func (s *LocalSockets) CountUnsentBytes(client netip.AddrPort) int {
	state, _ := s.readState(client)
	return state.UnsentBytes
}

// CountUnreadBytes implements driver.Inspector.
func (s *LocalSockets) CountUnreadBytes(client netip.AddrPort) (int, error) {
	state, err := s.readState(client)
	if errors.Is(err, sockdiag.ErrNotFound) {
		return 0, nil
	}
	return state.UnreadBytes, err
}
