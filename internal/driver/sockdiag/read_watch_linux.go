package sockdiag

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// destroyGroups has the bits of SKNLGRP_INET_TCP_DESTROY and SKNLGRP_INET6_TCP_DESTROY.
	destroyGroups = 1<<0 | 1<<2
	// reportQueueBytes holds the reports of several thousand sockets that are closed at once.
	reportQueueBytes = 4 << 20
	// maxReportsPerCall keeps a process that closes sockets in a loop from stalling the caller.
	maxReportsPerCall = 1024
	// localPortOffset is the position of socketID.LocalPort in a report.
	localPortOffset = unix.SizeofNlMsghdr + 4

	minPollInterval = 50 * time.Microsecond
	maxPollInterval = 20 * time.Millisecond
)

// Monitor receives the kernel's report of each TCP socket that is destroyed in one network namespace.
// A report has the socket's final counters, so it proves how many bytes any process ever read from it,
// except with MSG_PEEK. The queue is read only on demand, and a lost report proves nothing.
type Monitor struct {
	mutex      sync.Mutex
	descriptor int                   // -1 after Close
	watches    map[uint64]*ReadWatch // by State.Cookie
	buffer     [2048]byte
}

// ReadWatch tells how much has been read from one socket. It is safe for concurrent use.
type ReadWatch struct {
	monitor   *Monitor
	readState func() (State, error)
	cookie    uint64
	peerPort  uint16
	report    *State // guarded by Monitor.mutex
}

// NewMonitor takes ownership of the non-blocking diagnosticSocket, even on error, and watches sockets with localPort.
func NewMonitor(diagnosticSocket int, localPort uint16) (*Monitor, error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: localPortOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(localPort), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	if unix.SetsockoptInt(diagnosticSocket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, reportQueueBytes) != nil {
		_ = unix.SetsockoptInt(diagnosticSocket, unix.SOL_SOCKET, unix.SO_RCVBUF, reportQueueBytes) // up to net.core.rmem_max
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	err := unix.SetsockoptSockFprog(diagnosticSocket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	if err == nil {
		err = unix.Bind(diagnosticSocket, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: destroyGroups})
	}
	if err != nil {
		unix.Close(diagnosticSocket)
		return nil, fmt.Errorf("subscribe to destroyed TCP sockets: %w", err)
	}
	return &Monitor{descriptor: diagnosticSocket, watches: map[uint64]*ReadWatch{}}, nil
}

// StartWatch watches the socket whose peer is peer, and which readState describes. It does not block.
// The peer's end must be established, or readState could find an earlier socket with the same addresses.
func (m *Monitor) StartWatch(peer netip.AddrPort, readState func() (State, error)) (*ReadWatch, error) {
	m.mutex.Lock() // The report must not be read between the lookup and the insertion.
	defer m.mutex.Unlock()
	m.receiveReportsLocked()
	state, err := readState()
	if err != nil {
		return nil, err
	}
	watch := &ReadWatch{monitor: m, readState: readState, cookie: state.Cookie, peerPort: peer.Port()}
	m.watches[state.Cookie] = watch
	return watch, nil
}

func (m *Monitor) receiveReportsLocked() {
	for count := 0; m.descriptor >= 0 && count < maxReportsPerCall; count++ {
		size, err := unix.Read(m.descriptor, m.buffer[:])
		if errors.Is(err, unix.ENOBUFS) { // Later reports have been dropped.
			continue
		} else if err != nil || size < unix.SizeofNlMsghdr {
			return
		}
		if state, err := parseReply(m.buffer[:size]); err == nil && m.watches[state.Cookie] != nil {
			m.watches[state.Cookie].report = &state
		}
	}
}

// Close keeps the reports that have arrived.
func (m *Monitor) Close() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.receiveReportsLocked()
	unix.Close(m.descriptor)
	m.descriptor = -1
}

// HasReadBeyond reports whether the socket exists, and more than offset bytes have been read from it. It does not block.
func (w *ReadWatch) HasReadBeyond(offset int64) bool {
	state, err := w.readState()
	return err == nil && state.countReadBytes() > offset
}

// ProveUnread waits up to timeout for the end of the socket. It returns
// true only if at most offset bytes were read from it, and no more can be.
func (w *ReadWatch) ProveUnread(offset int64, timeout time.Duration) bool {
	// Summing the intervals keeps a pause of this process from using up the timeout.
	for waited, interval := time.Duration(0), minPollInterval; ; waited, interval = waited+interval, min(2*interval, maxPollInterval) {
		w.monitor.mutex.Lock()
		w.monitor.receiveReportsLocked()
		report, isMonitorClosed := w.report, w.monitor.descriptor < 0
		w.monitor.mutex.Unlock()
		if report != nil {
			// A close with a zero linger time clears the counters, and with them the peer's port.
			return report.PeerPort == w.peerPort && report.countReadBytes() <= offset
		} else if isMonitorClosed || waited >= timeout {
			return false
		}
		time.Sleep(interval)
	}
}

// Close ends the watch. It also empties the monitor's queue, so that a series of closes does not overflow it.
func (w *ReadWatch) Close() {
	w.monitor.mutex.Lock()
	defer w.monitor.mutex.Unlock()
	delete(w.monitor.watches, w.cookie)
	w.monitor.receiveReportsLocked()
}

func (s State) countReadBytes() int64 { return s.ReceivedBytes - int64(s.UnreadBytes) }
