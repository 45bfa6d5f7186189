//go:build linux

package sandbox

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// blockedWrapperSampleCount consecutive samples prove that a wrapper is blocked, because one is not read atomically.
const blockedWrapperSampleCount = 3

// signalDelivery gives each wrapper and server SIGTERM once, whether or not a wrapper forwards it:
// many servers exit at once on a second one. Each stays stopped until the wrappers above
// it have reacted, so a forwarded signal is visible, and the kernel merges it with an equal one.
type signalDelivery struct {
	initDirectory string // in the sandbox's procfs
	port          int
	stopped       processTree // the processes that are still to be released
	// signaled has those of them on which a shutdown signal has been seen. A wrapper's SIGCONT can make it disappear.
	signaled map[int]bool
	killTime time.Time
	// deadline ends the wait for a wrapper that handles SIGTERM, and neither forwards it nor exits.
	// A signal that it forwards later is the server's second.
	deadline time.Time
}

func (d *signalDelivery) renewDeadline() { d.deadline = time.Now().Add(time.Until(d.killTime) / 2) }

func (d *signalDelivery) terminateServers(servers, wrappers processTree) {
	if len(wrappers) == 0 {
		servers.sendSignal(unix.SIGTERM)
		return
	}
	byDepth := func(a, b int) int { return cmp.Compare(len(wrappers.listAncestors(a)), len(wrappers.listAncestors(b))) }
	wrapperPIDs := slices.SortedFunc(maps.Keys(wrappers), byDepth)
	d.stopped, d.signaled = maps.Clone(wrappers), map[int]bool{}
	maps.Copy(d.stopped, servers)
	// An init such as dumb-init would forward its SIGCONT, and so continue all other processes at once.
	inits := processTree{}
	if first := wrapperPIDs[0]; readSystemCall(wrappers[first].directory) == unix.SYS_RT_SIGTIMEDWAIT {
		inits[first] = wrappers[first]
		delete(d.stopped, first)
	}
	d.renewDeadline()
	d.stopProcesses()
	inits.sendSignal(unix.SIGTERM)
	for _, pid := range wrapperPIDs {
		wereAllSignaled := len(d.stopped) > 0 && d.areAllSignaled()
		d.releaseProcess(pid)
		d.renewDeadline()
		d.waitForWrapper(processTree{pid: wrappers[pid]}, wereAllSignaled)
	}
	for pid := range servers {
		d.releaseProcess(pid)
	}
}

func (d *signalDelivery) pollUntil(interval time.Duration, condition func() bool) {
	for !condition() && time.Now().Before(d.deadline) {
		time.Sleep(interval)
	}
}

func (d *signalDelivery) stopProcesses() {
	d.stopped.sendSignal(unix.SIGSTOP)
	d.pollUntil(time.Millisecond, func() bool { return !d.stopped.hasThreadOutside("T", "Z", "X") })
}

func (d *signalDelivery) releaseProcess(pid int) {
	if process, isStopped := d.stopped[pid]; isStopped {
		released := processTree{pid: process}
		if !d.isSignaled(pid) {
			released.sendSignal(unix.SIGTERM)
		}
		delete(d.stopped, pid)
		released.sendSignal(unix.SIGCONT)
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
		hasExited, isSleeping := !wrapper.hasThreadOutside("Z", "X"), !wrapper.hasThreadOutside("S", "Z", "X")
		isForwarded := d.detectForwarding()
		if !hasExited && !isForwarded && d.countQueuedConnections() > 0 {
			d.waitForServerCall(wrapper)
			return true
		}
		blockedCount++
		if !isSleeping || !isForwarded && !wrapper.isWaitingFor(d.stopped) {
			blockedCount = 0
		}
		return hasExited || blockedCount == blockedWrapperSampleCount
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
// removes those that the wrapper has also continued, as GNU timeout does.
func (d *signalDelivery) detectForwarding() (isForwarded bool) {
	for pid, process := range d.stopped {
		isContinued := !process.hasStoppedThread()
		if isContinued {
			delete(d.stopped, pid)
		}
		isForwarded = isForwarded || isContinued || d.isSignaled(pid)
	}
	return isForwarded || len(d.stopped) == 0
}

// waitForServerCall lets the server answer a request that wrapper sends before it forwards the
// signal. The only evidence of that signal is then that the server no longer listens.
func (d *signalDelivery) waitForServerCall(wrapper processTree) {
	d.stopped.sendSignal(unix.SIGCONT)
	d.pollUntil(shutdownPollInterval, func() bool { return !wrapper.hasThreadOutside("Z", "X") })
	if len(listListeners(d.initDirectory, d.port)) == 0 {
		clear(d.stopped)
	}
	d.stopProcesses()
}

func (d *signalDelivery) countQueuedConnections() (count uint64) {
	for _, listener := range listListeners(d.initDirectory, d.port) {
		count += listener.RxQueue
	}
	return count
}

// isWaitingFor reports whether every thread of t waits for a child, and all children are in
// stopped. A shell does so with a trap that it runs only after its foreground command.
func (t processTree) isWaitingFor(stopped processTree) bool {
	for _, process := range t {
		for _, directory := range process.listEntries("/task/*") {
			number := readSystemCall(directory)
			children, err := os.ReadFile(directory + "/children")
			if err != nil || !slices.Contains([]int{unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_RT_SIGSUSPEND}, number) {
				return false
			}
			for child := range strings.FieldsSeq(string(children)) {
				if pid, _ := strconv.Atoi(child); stopped[pid].directory == "" {
					return false
				}
			}
		}
	}
	return true
}

// readSystemCall returns the number of the call in which the task is blocked, or -1.
func readSystemCall(taskDirectory string) int {
	call, _ := os.ReadFile(taskDirectory + "/syscall") // an unreadable call is no wait
	name, _, _ := strings.Cut(string(call), " ")
	number, err := strconv.Atoi(name)
	if err != nil {
		return -1
	}
	return number
}

func (p appProcess) hasStoppedThread() bool {
	return slices.ContainsFunc(p.listEntries("/task/*"), func(directory string) bool {
		stat, err := readTaskStat(directory)
		return err == nil && strings.EqualFold(stat[0], "T")
	})
}

func (p appProcess) hasPendingSignal(signals ...unix.Signal) bool {
	status, _ := os.ReadFile(p.directory + "/status") // a process that has exited has none
	pending := procfs.ParseFields(string(status)).GetNumber("ShdPnd", 16)
	return slices.ContainsFunc(signals, func(signal unix.Signal) bool { return pending&(1<<(signal-1)) != 0 })
}
