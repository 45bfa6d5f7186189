//go:build linux

package sandbox

import (
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// blockedWrapperSampleCount consecutive samples prove that a wrapper is blocked, because one is not read atomically.
const blockedWrapperSampleCount = 3

// signalDelivery gives each wrapper and server SIGTERM once, whether or not a wrapper forwards it:
// many servers exit at once on a second one. Each stays stopped until the wrappers above
// it have reacted, so a forwarded signal is visible, and the kernel merges it with an equal one.
type signalDelivery struct {
	processPauser
	workers       workerObservation
	initDirectory string // in the sandbox's procfs
	port          int
	stopped       processTree // the processes that are still to be released
	// signaled has the stopped processes on which a shutdown signal has been seen.
	signaled      map[int]bool
	initialShells map[int]shellState // see recordShellStates
	killTime      time.Time
	// deadline ends the wait for a wrapper that handles SIGTERM, and neither forwards it nor exits.
	// A signal that it forwards later is the server's second.
	deadline time.Time
}

func (d *signalDelivery) renewDeadline() { d.deadline = time.Now().Add(time.Until(d.killTime) / 2) }

func (d *signalDelivery) terminateServers(servers, wrappers, workers processTree) {
	if len(wrappers) == 0 {
		servers.sendSignal(unix.SIGTERM)
		return
	}
	d.waitForSystemCalls(wrappers)
	d.stopped, d.signaled = maps.Clone(wrappers), map[int]bool{}
	maps.Copy(d.stopped, servers)
	d.pauseProcesses(d.stopped)
	d.recordShellStates(wrappers)
	d.startWorkerObservation(workers, wrappers)
	defer d.finishWorkerObservation()
	released := processTree{}
	for _, pid := range d.sortByDepth(wrappers) {
		wereAllSignaled := len(d.stopped) > 0 && d.areAllSignaled()
		d.releaseProcess(pid)
		d.renewDeadline()
		wrapper := processTree{pid: wrappers[pid]}
		d.waitForWrapper(wrapper, wereAllSignaled)
		if !wrapper.hasThreadOutside("Z", "X") {
			d.waitUntilIdle(released)
		}
		released[pid] = wrappers[pid]
	}
	for pid := range servers {
		d.releaseProcess(pid)
	}
}

// waitForSystemCalls waits until the main thread of each wrapper is blocked in a call of its own, or has proved busy.
// A wrapper can still be in the restorer when its server answers. A signal that is pending then arrives before the saved call
// is repeated and causes no EINTR, so a runtime that defers its handlers, such as CPython, blocks without running them.
func (d *signalDelivery) waitForSystemCalls(wrappers processTree) {
	const busyTickCount = 3
	d.deadline = time.Now().Add(time.Until(d.killTime) / 8)
	for _, wrapper := range wrappers {
		initialTickCount := math.MaxInt
		d.pollUntil(time.Millisecond, func() bool {
			stat, err := readTaskStat(wrapper.directory)
			if err != nil || !slices.Contains([]string{"R", "S", "D"}, stat[0]) {
				return true
			}
			tickCount := stat.getInteger(userTimeField) + stat.getInteger(systemTimeField)
			initialTickCount = min(initialTickCount, tickCount)
			call, err := readBlockedCall(wrapper.directory)
			isInRestorer := call.programCounter >= syscallvm.ReservedStart && call.programCounter < syscallvm.ReservedEnd
			return err != nil || call.number >= 0 && !isInRestorer || tickCount-initialTickCount >= busyTickCount
		})
	}
}

func (d *signalDelivery) pollUntil(interval time.Duration, condition func() bool) {
	for !condition() && time.Now().Before(d.deadline) {
		time.Sleep(interval)
		d.observeWorkers()
	}
}

func (d *signalDelivery) releaseProcess(pid int) {
	if process, isStopped := d.stopped[pid]; isStopped {
		if !d.isSignaled(pid) {
			processTree{pid: process}.sendSignal(unix.SIGTERM)
		}
		delete(d.stopped, pid)
		d.resumeProcess(pid)
	}
}

// shutdownSignals are those with which wrappers end a server. pm2 sends SIGINT, and nginx -s quit SIGQUIT.
var shutdownSignals = []unix.Signal{unix.SIGTERM, unix.SIGINT, unix.SIGQUIT}

// waitForWrapper takes wereAllSignaled from before the release of wrapper. After a signal
// to the process group, a pending signal does not show that wrapper has sent its own copy.
func (d *signalDelivery) waitForWrapper(wrapper processTree, wereAllSignaled bool) {
	blockedCount, nextSampleTime := 0, time.Now()
	d.pollUntil(time.Millisecond, func() bool {
		if !wereAllSignaled && d.areAllSignaled() { // tsx kills a server that does not confirm its signal within 30 ms.
			return true
		}
		if time.Now().Before(nextSampleTime) {
			return false
		}
		nextSampleTime = time.Now().Add(shutdownPollInterval)
		hasExited, isSleeping := !wrapper.hasThreadOutside("Z", "X"), wrapper.isIdle()
		isForwarded := d.detectForwarding()
		if !hasExited && !isForwarded && (d.countQueuedConnections() > 0 || isSleeping && d.hasRequestFrom(wrapper)) {
			d.waitForServerCall(wrapper)
			return true
		}
		blockedCount++
		if !isSleeping || !isForwarded && !d.isBlockedByStoppedChild(wrapper) {
			blockedCount = 0
		}
		return hasExited || blockedCount == blockedWrapperSampleCount
	})
}

// waitUntilIdle lets wrappers react to the exit of one below them. npm then
// exits too, and dumb-init signals its process group again when its child exits.
func (d *signalDelivery) waitUntilIdle(wrappers processTree) {
	blockedCount := 0
	d.pollUntil(shutdownPollInterval, func() bool {
		blockedCount++
		if !wrappers.isIdle() {
			blockedCount = 0
		}
		return blockedCount == blockedWrapperSampleCount || !wrappers.hasThreadOutside("Z", "X")
	})
}

// areAllSignaled reports whether no stopped process still needs a signal.
func (d *signalDelivery) areAllSignaled() bool {
	for pid := range d.stopped {
		if !d.isSignaled(pid) {
			return false
		}
	}
	return true
}

func (d *signalDelivery) isSignaled(pid int) bool {
	d.signaled[pid] = d.signaled[pid] || d.stopped[pid].hasPendingSignal(shutdownSignals...)
	return d.signaled[pid]
}

// detectForwarding reports whether a wrapper has signalled a stopped process. It
// removes those that the wrapper has killed.
func (d *signalDelivery) detectForwarding() (isForwarded bool) {
	for pid, process := range d.stopped {
		hasExited := process.hasExited()
		if hasExited {
			d.releaseProcess(pid)
		}
		isForwarded = isForwarded || hasExited || d.isSignaled(pid)
	}
	return isForwarded || len(d.stopped) == 0
}

// waitForServerCall lets the server answer a request that wrapper sends instead of the signal, or before it forwards the
// signal. The only evidence of that signal is then that the server no longer listens, or that its one-shot handler is gone.
func (d *signalDelivery) waitForServerCall(wrapper processTree) {
	handlers := d.stopped.selectHandlers()
	for pid := range d.stopped {
		d.resumeProcess(pid)
	}
	d.shortenWorkerPause()
	d.pollUntil(shutdownPollInterval, func() bool { return !wrapper.hasThreadOutside("Z", "X") })
	if len(listListeners(d.initDirectory, d.port)) == 0 {
		clear(d.stopped)
	}
	d.pauseProcesses(d.stopped)
	for pid, process := range handlers {
		d.signaled[pid] = d.signaled[pid] || !process.catchesSIGTERM()
	}
}

func (d *signalDelivery) countQueuedConnections() (count uint64) {
	for _, listener := range listListeners(d.initDirectory, d.port) {
		count += listener.RxQueue
	}
	return count
}

// isIdle reports whether every thread of t sleeps or has exited. One that waits
// for the host to answer a guarded call also sleeps, but is in the middle of its work.
func (t processTree) isIdle() bool {
	for _, process := range t {
		for _, directory := range process.listEntries("/task/*") {
			function, _ := os.ReadFile(directory + "/wchan") // the name depends on the kernel's build
			if strings.Contains(string(function), "seccomp") || readSystemCall(directory) == unix.SYS_MADVISE {
				return false
			}
		}
	}
	return !t.hasThreadOutside("S", "Z", "X")
}

// isBlockedByStoppedChild reports whether every thread of wrapper waits for a child, and either all children or
// its foreground command are still to be released. A shell runs its trap only after that command.
func (d *signalDelivery) isBlockedByStoppedChild(wrapper processTree) bool {
	for wrapperPID, process := range wrapper {
		for _, directory := range process.listEntries("/task/*") {
			isWaiting := isWaitingForChild(directory)
			childPIDs, err := readChildPIDs(directory)
			if err != nil || !isWaiting {
				return false
			}
			if slices.ContainsFunc(childPIDs, func(pid int) bool { return !d.isHeld(pid) }) && !d.isForegroundJobHeld(wrapperPID, process, childPIDs) {
				return false
			}
		}
	}
	return true
}

// isHeld reports whether pid is still to be released.
func (d *signalDelivery) isHeld(pid int) bool { return d.stopped.hasProcess(pid) }

func isWaitingForChild(taskDirectory string) bool {
	return slices.Contains([]int{unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND}, readSystemCall(taskDirectory))
}

func readChildPIDs(taskDirectory string) (pids []int, err error) {
	list, err := os.ReadFile(taskDirectory + "/children")
	for field := range strings.FieldsSeq(string(list)) {
		pid, _ := strconv.Atoi(field) // the kernel writes only numbers
		pids = append(pids, pid)
	}
	return pids, err
}

// blockedCall has the number -1 outside a system call, and no addresses for a task that runs.
type blockedCall struct {
	number                       int
	stackPointer, programCounter int64
}

func readBlockedCall(taskDirectory string) (blockedCall, error) {
	text, err := os.ReadFile(taskDirectory + "/syscall")
	call := blockedCall{number: -1}
	if fields := strings.Fields(string(text)); len(fields) >= 3 { // The kernel then writes only numbers.
		call.number, _ = strconv.Atoi(fields[0])
		call.stackPointer, _ = strconv.ParseInt(fields[len(fields)-2], 0, 64)
		call.programCounter, _ = strconv.ParseInt(fields[len(fields)-1], 0, 64)
	}
	return call, err
}

// readSystemCall returns the number of the call in which the task is blocked, or -1.
func readSystemCall(taskDirectory string) int {
	call, _ := readBlockedCall(taskDirectory) // an unreadable call is no wait
	return call.number
}

func (p appProcess) catchesSIGTERM() bool {
	return hasAnySignal(p.readStatus().GetNumber("SigCgt", 16), unix.SIGTERM)
}

// hasPendingSignal omits the signals that p ignores, which the kernel also queues for a paused process.
func (p appProcess) hasPendingSignal(signals ...unix.Signal) bool {
	status := p.readStatus()
	return hasAnySignal(status.GetNumber("ShdPnd", 16)&^status.GetNumber("SigIgn", 16), signals...)
}

// selectHandlers returns the processes of t that catch SIGTERM.
func (t processTree) selectHandlers() processTree {
	handlers := maps.Clone(t)
	maps.DeleteFunc(handlers, func(_ int, process appProcess) bool { return !process.catchesSIGTERM() })
	return handlers
}

// readStatus returns the fields of proc_pid_status(5).
func (p appProcess) readStatus() *procfs.Fields {
	var status []byte
	_ = retryWhileExhausted(func() (err error) { // a process that has exited has no status
		status, err = os.ReadFile(p.directory + "/status")
		return err
	})
	return procfs.ParseFields(string(status))
}

func hasAnySignal(mask uint64, signals ...unix.Signal) bool {
	return slices.ContainsFunc(signals, func(signal unix.Signal) bool { return mask&(1<<(signal-1)) != 0 })
}
