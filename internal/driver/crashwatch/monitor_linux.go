// Package crashwatch tells whether a process of an app died while it wrote a response.
// The kernel closes a dead process's sockets with the same FIN that ends a whole
// close-delimited body, and its parent may reap it at once.
//
// An exit with a non-zero status is reported by the sandbox before it happens. A death by
// a signal is reported by the kernel's process connector. That exists only in the initial
// namespaces; elsewhere a Tracker has a pidfd of each process that it has come across.
package crashwatch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Constants of linux/connector.h and linux/cn_proc.h.
const (
	processGroup    = 1 // CN_IDX_PROC and CN_VAL_PROC
	listenOperation = 1

	eventAcknowledgement = 0
	eventFork            = 1
	eventExec            = 2
	eventExit            = 1 << 31
)

const (
	receiveBufferSize = 16 << 20
	// batchDelay limits the wake-ups for the events of other programs.
	batchDelay = time.Millisecond
)

// connectorHeader is struct cn_msg with its netlink header.
type connectorHeader struct {
	Netlink                          unix.NlMsghdr
	Index, Value, _, Acknowledgement uint32
	Length, _                        uint16
}

// kernelEvent is a connectorHeader and the start of struct proc_event.
type kernelEvent [96]byte

func (e *kernelEvent) getAcknowledgement() uint32 { return binary.NativeEndian.Uint32(e[28:]) }
func (e *kernelEvent) getKind() uint32            { return binary.NativeEndian.Uint32(e[36:]) }
func (e *kernelEvent) getField(index int) int     { return int(binary.NativeEndian.Uint32(e[52+4*index:])) }

func (e *kernelEvent) getTime() time.Time {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an invalid clock or pointer
	return time.Now().Add(time.Duration(int64(binary.NativeEndian.Uint64(e[44:])) - now.Nano()))
}

// Monitor passes the machine's process events to the Trackers that they concern.
type Monitor struct {
	socket *os.File
	done   chan struct{}

	mutex      sync.Mutex // precedes Tracker.mutex
	descriptor int        // of socket; -1 after Close
	trackers   map[int]*Tracker
}

// StartMonitor returns an error if the kernel does not report process events to this process.
func StartMonitor() (*Monitor, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err != nil {
		return nil, fmt.Errorf("open the process connector: %w", err)
	}
	m := &Monitor{socket: os.NewFile(uintptr(descriptor), "process connector"), done: make(chan struct{}), descriptor: descriptor, trackers: map[int]*Tracker{}}
	poller, err := m.socket.SyscallConn()
	if err == nil {
		err = subscribeToEvents(descriptor)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("subscribe to process events: %w", err), m.socket.Close())
	}
	go func() {
		defer close(m.done)
		_ = poller.Read(func(uintptr) (isFinished bool) { // ends with Close
			if !m.receiveEvents() {
				time.Sleep(batchDelay)
			}
			return false
		})
	}()
	return m, nil
}

func subscribeToEvents(descriptor int) error {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, receiveBufferSize) != nil {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize) // the kernel clamps the value
	}
	request := struct {
		Header    connectorHeader
		Operation uint32
	}{connectorHeader{Index: processGroup, Value: processGroup, Acknowledgement: rand.Uint32(), Length: 4}, listenOperation}
	request.Header.Netlink = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.NLMSG_DONE}
	message, err := binary.Append(nil, binary.NativeEndian, request)
	if err == nil {
		err = unix.Bind(descriptor, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: processGroup})
	}
	if err == nil {
		_, err = unix.Write(descriptor, message)
	}
	// The kernel acknowledges during the write, unless it ignores a subscriber in another PID or user namespace.
	for err == nil {
		var event kernelEvent
		_, err = unix.Read(descriptor, event[:])
		if err == nil && event.getKind() == eventAcknowledgement && event.getAcknowledgement() == request.Header.Acknowledgement+1 && event.getField(0) == 0 {
			return nil
		}
	}
	return err
}

// Close may be called on nil.
func (m *Monitor) Close() {
	if m == nil {
		return
	}
	m.mutex.Lock()
	m.descriptor = -1
	m.mutex.Unlock()
	_ = m.socket.Close() // nothing is buffered
	<-m.done
}

// receiveEvents applies all events that the kernel has sent, and reports whether one concerned a Tracker.
func (m *Monitor) receiveEvents() (isRelevant bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for hasLostEvents := false; ; {
		var event kernelEvent
		switch _, err := unix.Read(m.descriptor, event[:]); {
		case err == nil:
			isRelevant = m.applyEventLocked(&event) || isRelevant
		case errors.Is(err, unix.ENOBUFS):
			hasLostEvents = true
		case !hasLostEvents:
			return isRelevant
		default:
			for pid, tracker := range m.trackers {
				if pid == tracker.app.InitPID {
					tracker.recordLostEvents()
				}
			}
			return true
		}
	}
}

func (m *Monitor) applyEventLocked(event *kernelEvent) (isRelevant bool) {
	threadID, pid := event.getField(0), event.getField(1) // for eventFork, of the parent
	tracker := m.trackers[pid]
	switch kind := event.getKind(); {
	case kind == eventFork && event.getField(2) == event.getField(3):
		childPID := event.getField(3)
		delete(m.trackers, childPID) // The exit of an earlier process with this ID may have been lost.
		if tracker != nil {
			m.trackers[childPID] = tracker
			tracker.recordFork(childPID, pid)
		}
	case tracker == nil:
	case kind == eventExec:
		tracker.recordExec(pid)
	case kind == eventExit:
		// The main thread also ends with status 0 in pthread_exit, and when another thread calls exec.
		if status := unix.WaitStatus(event.getField(2)); threadID == pid && status != 0 || tracker.mayHaveEnded(pid, threadID) && isExiting(pid) {
			delete(m.trackers, pid)
			tracker.recordExit(pid, status, event.getTime())
		}
	}
	return tracker != nil
}
