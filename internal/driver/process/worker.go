//go:build linux

package process

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// forkTimeout bounds the delay of a request for which FindWorker waits.
	forkTimeout         = time.Second
	minForkPollInterval = 100 * time.Microsecond
	// A worker that was forked for a connection is among the newest processes, and has few descriptors.
	maxSearchedProcesses   = 64
	maxSearchedDescriptors = 64
)

// detectForkingServer reports whether the app can reap a worker before the host has seen its
// exit status: it starts a process for a test connection, or it ignores SIGCHLD.
func (i *instance) detectForkingServer(ctx context.Context) (isFound bool) {
	const childSignalBit = 1 << (unix.SIGCHLD - 1)
	var earlierPIDs []int
	visitProcesses(i.sandbox, func(process appProcess) bool {
		earlierPIDs = append(earlierPIDs, process.pid)
		stat, err := procfs.ReadStat(process.pid)
		isFound = err == nil && stat.Numbers[ignoredSignalsField]&childSignalBit != 0
		return !isFound
	})
	ctx, cancel := context.WithTimeout(ctx, forkTimeout)
	defer cancel()
	i.newClient().probeListener(ctx, func(clientPort int) {
		// The connection closes when ctx ends, so the wait for a busy app must end earlier.
		deadline := time.Now().Add(forkTimeout * 3 / 4)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		pollUntil(ctx, func() bool { return !i.IsBusy() })
		if holder := i.waitForHolder(clientPort, deadline, i.isSettled); holder != nil {
			isFound = isFound || !slices.Contains(earlierPIDs, holder.pid)
			holder.Close()
		}
	})
	return isFound
}

// workerHistory corrects detectForkingServer for one instance.
type workerHistory struct {
	lastPID atomic.Int64
	// hasLongLivedWorker means that one process has held two connections in a row.
	hasLongLivedWorker atomic.Bool
}

// ForksPerConnection implements driver.Inspector.
func (i *instance) ForksPerConnection() bool {
	return i.snapshot.manifest.IsForkingServer && !i.workers.hasLongLivedWorker.Load()
}

// FindWorker implements driver.Inspector.
func (i *instance) FindWorker(clientPort int, waitsForFork bool) driver.Worker {
	var deadline time.Time
	if waitsForFork {
		deadline = time.Now().Add(forkTimeout)
	}
	holder := i.waitForHolder(clientPort, deadline, func() bool { return isClosed(i.restored) && i.isSettled() })
	if holder == nil {
		return nil
	}
	if i.workers.lastPID.Swap(int64(holder.pid)) == int64(holder.pid) {
		i.workers.hasLongLivedWorker.Store(true)
	}
	return holder
}

// waitForHolder is findHolder once the app can make no further progress with the connection from clientPort.
func (i *instance) waitForHolder(clientPort int, deadline time.Time, isAppSettled func() bool) *worker {
	// One search misses a connection that a parent passes to a new child during it.
	wasSettled := false
	for interval := minForkPollInterval; ; interval += interval / 2 {
		isLast := !time.Now().Before(deadline) || isClosed(i.exited)
		holder := i.findHolder(clientPort)
		if isLast || holder != nil && holder.sleepsWithConnection(clientPort) {
			return holder
		}
		isSettled := holder == nil && isAppSettled()
		if isSettled && wasSettled {
			return nil
		}
		if wasSettled = isSettled; holder != nil {
			holder.Close()
		}
		time.Sleep(interval)
	}
}

// isSettled reports whether the app is idle and has accepted every connection. IsBusy alone
// reads the threads in turn, and misses one that is woken by another which then sleeps or exits.
func (i *instance) isSettled() bool {
	if i.IsBusy() {
		return false
	}
	counts, _ := i.CountConnections() // fails if the instance has exited
	return counts.QueuedCount == 0
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// findHolder returns the newest process that holds the connection from clientPort, or nil.
func (i *instance) findHolder(clientPort int) (holder *worker) {
	searchedCount := 0
	visitProcesses(i.sandbox, func(process appProcess) bool {
		if candidate := openWorker(process); candidate != nil && candidate.holdsConnection(clientPort) {
			holder = candidate
		} else if candidate != nil {
			candidate.Close()
		}
		searchedCount++
		return holder == nil && searchedCount < maxSearchedProcesses
	})
	return holder
}

// worker implements driver.Worker.
type worker struct {
	appProcess
	pidfd int
}

func openWorker(process appProcess) *worker {
	pidfd, err := unix.PidfdOpen(process.pid, 0)
	if err != nil {
		return nil
	}
	return &worker{appProcess: process, pidfd: pidfd}
}

// sleepsWithConnection follows holdsConnection, and repeats it because a
// parent sleeps both before it accepts a connection and after it closes it.
func (w *worker) sleepsWithConnection(clientPort int) bool {
	if stat, err := procfs.ReadStat(w.pid); err != nil || stat.State != 'S' {
		return false
	}
	// A process that runs wait4 has that state too, even with WNOHANG. In a page fault, the call's number is -1.
	call, err := procfs.ReadText(w.pid, "syscall")
	return err == nil && !strings.HasPrefix(call, "running") && !strings.HasPrefix(call, "-1") && w.holdsConnection(clientPort)
}

func (w *worker) holdsConnection(clientPort int) bool {
	descriptors, _ := procfs.ListNumbers(w.pid, "fd") // fails if the process has ended
	return len(descriptors) <= maxSearchedDescriptors && slices.ContainsFunc(descriptors, func(descriptor int) bool {
		return w.isSocket(descriptor) && w.readPeerPort(descriptor) == clientPort
	})
}

// readPeerPort returns -1 unless descriptor is a connected IP socket.
func (w *worker) readPeerPort(descriptor int) int {
	socket, err := unix.PidfdGetfd(w.pidfd, descriptor, 0)
	if err != nil {
		return -1
	}
	defer unix.Close(socket)
	peer, _ := unix.Getpeername(socket)
	return getPort(peer)
}

// getPort returns -1 unless address is an IP address.
func getPort(address unix.Sockaddr) int {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port
	case *unix.SockaddrInet6:
		return address.Port
	}
	return -1
}

// HasCrashed reads /proc first, since the pidfd has the status only after the process
// is reaped. Before Linux 6.15 it has none, and a reaped process counts as successful.
func (w *worker) HasCrashed() bool {
	const exitingFlag = 0x4 // PF_EXITING
	stat, err := procfs.ReadStat(w.pid)
	info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
	if unix.IoctlPidfdInfo(w.pidfd, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
		return info.Exit_code != 0
	}
	return err == nil && stat.Numbers[flagsField]&exitingFlag != 0 && stat.Numbers[exitCodeField] != 0
}

func (w *worker) Close() { unix.Close(w.pidfd) }
