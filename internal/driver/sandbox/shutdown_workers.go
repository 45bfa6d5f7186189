//go:build linux

package sandbox

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"
)

// traceWorkers must run before the first SIGTERM. It traces those of handlers that are not below a
// server, if a wrapper can forward the signal. They cannot be stopped instead, since a wrapper may need them.
func (d *signalDelivery) traceWorkers(others, handlers, servers, wrappers processTree) {
	workers := processTree{}
	if len(wrappers.selectHandlers()) > 0 {
		workers = maps.Clone(handlers)
		maps.DeleteFunc(workers, func(pid int, _ appProcess) bool {
			return slices.ContainsFunc(others.listAncestors(pid), servers.hasProcess)
		})
	}
	d.tracer = startSignalTracer(workers, wrappers, d.hostPIDs)
}

// terminateOthers takes the handlers among others, which caught SIGTERM before the
// shutdown. A wrapper that outlives the servers may need them, or be waiting for their shutdown.
func (d *signalDelivery) terminateOthers(others, handlers, wrappers processTree) {
	d.renewDeadline()
	blockedCount := 0
	d.pollUntil(shutdownPollInterval, func() bool {
		blockedCount++
		if !wrappers.isWaitingOnlyFor(others) || d.mayHaveSignal(others, handlers) {
			blockedCount = 0
		}
		return blockedCount == blockedWrapperSampleCount || !handlers.hasThreadOutside("Z", "X") || !wrappers.hasThreadOutside("Z", "X")
	})
	for pid, process := range handlers {
		if !process.catchesSIGTERM() { // A one-shot handler has run, and a further signal would kill it.
			delete(others, pid)
		}
	}
	others.sendSignal(unix.SIGTERM)
}

// isWaitingOnlyFor reports whether each wrapper in t is idle, and either has
// only wrappers as children, or waits for a child and has none outside t and others.
func (t processTree) isWaitingOnlyFor(others processTree) bool {
	for _, wrapper := range t {
		for _, directory := range wrapper.listEntries("/task/*") {
			childPIDs, err := readChildPIDs(directory)
			isWaiting := isWaitingForChild(directory)
			if err != nil || slices.ContainsFunc(childPIDs, func(pid int) bool { return !t.hasProcess(pid) && (!isWaiting || !others.hasProcess(pid)) }) {
				return false
			}
		}
		if childPIDs, _ := readChildPIDs(wrapper.getMainThreadDirectory()); len(childPIDs) == 0 && wrapper.isAlive() {
			return false // It may wait for a timer, or for a daemon.
		}
	}
	return t.isIdle()
}

// mayHaveSignal reports whether a running process of others may be in its shutdown.
// The checks follow the way of a signal: it is pending, stops a traced thread, and is recorded.
func (d *signalDelivery) mayHaveSignal(others, handlers processTree) bool {
	for pid, process := range others {
		// The tracer does not see a signal that a process receives synchronously.
		isSynchronous := process.hasSignalInMask("SigBlk", unix.SIGTERM) || readSystemCall(process.directory) == unix.SYS_RT_SIGTIMEDWAIT
		if process.isAlive() && (isSynchronous || process.hasSignalInMask("ShdPnd", controlSignals...) || process.hasStoppedThread() ||
			handlers.hasProcess(pid) && d.tracer.getState(pid) != stateUnsignaled) {
			return true
		}
	}
	return false
}
