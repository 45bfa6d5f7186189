//go:build linux

package process

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/crashwatch"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/sockdiag"
)

const (
	// forkTimeout bounds the delay of a request for which WaitForWorker waits.
	forkTimeout         = time.Second
	minForkPollInterval = 100 * time.Microsecond
	// A worker that was forked for a connection is among the newest processes.
	maxSearchedProcesses = 64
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

// IsForkingServer implements driver.Inspector.
func (i *instance) IsForkingServer() bool { return i.snapshot.manifest.IsForkingServer }

// ForksPerConnection implements driver.Inspector.
func (i *instance) ForksPerConnection() bool {
	return i.snapshot.manifest.IsForkingServer && !i.crashes.SeesEveryProcess() && !i.workers.hasLongLivedWorker.Load()
}

// WaitForWorker implements driver.Inspector.
func (i *instance) WaitForWorker(client netip.AddrPort) {
	holder := i.waitForHolder(int(client.Port()), time.Now().Add(forkTimeout), func() bool { return isClosed(i.restored) && i.isSettled() })
	if holder != nil && i.workers.lastPID.Swap(int64(holder.pid)) == int64(holder.pid) {
		i.workers.hasLongLivedWorker.Store(true)
	}
	i.crashes.DiscoverProcesses()
}

// WatchForCrash implements driver.Inspector.
func (i *instance) WatchForCrash(client netip.AddrPort) driver.CrashWatch {
	return i.crashes.StartWatch(client)
}

// trackCrashes must precede the start of the app.
func (i *instance) trackCrashes(monitor *crashwatch.Monitor) {
	initPID, err := i.sandbox.ReadInitPID()
	if err != nil {
		monitor = nil // The sandbox has ended, so the start fails.
	}
	i.sockets = i.sandbox.NewSocketInspector()
	i.crashes = crashwatch.NewTracker(monitor, crashwatch.App{InitPID: initPID, Port: i.getPort(), ReadSocketState: i.readSocketState})
	i.sandbox.SetFailureObserver(i.crashes.RecordFailure)
}

func (i *instance) readSocketState(client netip.AddrPort) (sockdiag.State, error) {
	return i.sockets.ReadState(i.address, client)
}

// CountUnreadBytes implements driver.Inspector.
func (i *instance) CountUnreadBytes(client netip.AddrPort) (int, error) {
	state, err := i.readSocketState(client)
	if errors.Is(err, sockdiag.ErrNotFound) {
		return 0, nil
	}
	return state.UnreadBytes, err
}

// CountUnsentBytes implements driver.Inspector.
func (i *instance) CountUnsentBytes(client netip.AddrPort) int {
	state, _ := i.readSocketState(client)
	return state.UnsentBytes
}

// WatchReads implements driver.Inspector.
func (i *instance) WatchReads(client netip.AddrPort) (driver.ReadWatch, error) {
	watch, err := i.sockets.WatchReads(i.address, client)
	if err != nil {
		return nil, err
	}
	return watch, nil
}

// waitForHolder is findHolder once the app can make no further progress with the connection from clientPort.
func (i *instance) waitForHolder(clientPort int, deadline time.Time, isAppSettled func() bool) *appProcess {
	// One search misses a connection that a parent passes to a new child during it.
	wasSettled := false
	for interval := minForkPollInterval; ; interval += interval / 2 {
		isLast := !time.Now().Before(deadline) || isClosed(i.exited)
		holder := i.findHolder(clientPort)
		if isLast || holder != nil && holder.sleepsWithConnection(i.getPort(), clientPort) {
			return holder
		}
		isSettled := holder == nil && isAppSettled()
		if isSettled && wasSettled {
			return nil
		}
		wasSettled = isSettled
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
func (i *instance) findHolder(clientPort int) (holder *appProcess) {
	searchedCount := 0
	visitProcesses(i.sandbox, func(process appProcess) bool {
		if crashwatch.HoldsConnection(process.pid, i.getPort(), clientPort) {
			holder = &process
		}
		searchedCount++
		return holder == nil && searchedCount < maxSearchedProcesses
	})
	return holder
}

// sleepsWithConnection follows holdsConnection, and repeats it because a
// parent sleeps both before it accepts a connection and after it closes it.
func (p appProcess) sleepsWithConnection(port, clientPort int) bool {
	if stat, err := procfs.ReadStat(p.pid); err != nil || stat.State != 'S' {
		return false
	}
	// A process that runs wait4 has that state too, even with WNOHANG. In a page fault, the call's number is -1.
	call, err := procfs.ReadText(p.pid, "syscall")
	return err == nil && !strings.HasPrefix(call, "running") && !strings.HasPrefix(call, "-1") && crashwatch.HoldsConnection(p.pid, port, clientPort)
}
