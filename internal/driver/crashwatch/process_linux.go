package crashwatch

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// Field numbers of proc_pid_stat(5).
const (
	parentField         = 4
	flagsField          = 9
	childFaultsField    = 11
	ignoredSignalsField = 33
	exitCodeField       = 52
)

// maxExitEventDelay allows for the kernel waking the parent of a process before it stamps the exit event.
const maxExitEventDelay = 250 * time.Millisecond

// process is what a Tracker knows of one process. Tracker.mutex guards it.
type process struct {
	pid, parentPID int
	discoveryTime  time.Time
	// isForkObserved means that the process was created shortly before discoveryTime.
	isForkObserved                                bool
	hasExecuted, hasLostMainThread, hasEndedChild bool
	// isCommand means that it has no socket through which to get a connection, and another process listens.
	isCommand bool
	// sockets were read after inspectionTime, which is zero if they are unknown.
	sockets        appSockets
	inspectionTime time.Time
}

// mayHaveTruncated reports whether the death of p with status counts against the response of watch.
// It does unless p is known not to have held the connection, or the app seems to have stopped a helper.
func (p *process) mayHaveTruncated(watch *Watch, status unix.WaitStatus, exitTime time.Time) bool {
	isNew := p.discoveryTime.After(watch.startTime)
	if status == unknownStatus && isNew {
		return false // Every worker that is forked for one request ends with it.
	}
	_, isHolder := p.sockets.descriptors[watch.client.Port()]
	if !watch.bodyTime.IsZero() && p.inspectionTime.After(watch.bodyTime) {
		return isHolder
	}
	isInspected := !p.inspectionTime.IsZero()
	if p.isCommand || isNew && p.isForkObserved && isInspected && !isHolder && !p.sockets.hasListener {
		return false
	}
	if status.Signal() != unix.SIGTERM && status.Signal() != unix.SIGPIPE {
		return true
	}
	// A helper that ends before the response looks like a writer that ends right after the head.
	followsHead := !watch.bodyTime.IsZero() && exitTime.Sub(watch.bodyTime) > maxExitEventDelay
	return followsHead && (isHolder || p.sockets.hasListener || !isInspected && !p.hasExecuted)
}

// isExiting is true from before a process closes its descriptors, and for one that no longer exists.
func isExiting(pid int) bool {
	if !isThreadExiting(pid) {
		return false
	}
	threadIDs, _ := procfs.ListNumbers(pid, "task") // fails if the process has been reaped
	// A thread that calls exec takes over the ID of the main one.
	return !slices.ContainsFunc(threadIDs, func(id int) bool { return !isThreadExiting(id) }) && isThreadExiting(pid)
}

func isThreadExiting(id int) bool {
	const exitingFlag = 0x4 // PF_EXITING
	stat, err := procfs.ReadStat(id)
	return procfs.IsGone(err) || err == nil && stat.Numbers[flagsField]&exitingFlag != 0
}

// readExitStatus knows the status of an exiting process that has not been reaped, unless
// it is zero: the kernel sets it shortly after the process has begun to exit.
func readExitStatus(pid int) (status unix.WaitStatus, isKnown bool) {
	stat, err := procfs.ReadStat(pid)
	if err != nil {
		return 0, false
	}
	return unix.WaitStatus(stat.Numbers[exitCodeField]), stat.Numbers[exitCodeField] != 0 || stat.HasExited()
}

// watchExit calls onExit once the process has ended. Before Linux 6.15, a reaped process has unknownStatus.
func watchExit(pid int, onExit func(pid int, status unix.WaitStatus)) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		const retryInterval = 10 * time.Millisecond
		time.AfterFunc(retryInterval, func() { watchExit(pid, onExit) })
		return
	}
	if err != nil {
		onExit(pid, unknownStatus)
		return
	}
	go func() {
		pidfd := os.NewFile(uintptr(descriptor), "pidfd")
		defer pidfd.Close()
		poller, _ := pidfd.SyscallConn() // fails only for a nil file
		_ = poller.Read(func(uintptr) (hasEnded bool) {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			return err == nil && readyCount > 0
		})
		// /proc comes first, since the pidfd has the status only after the process is reaped.
		status, isKnown := readExitStatus(pid)
		if info := (unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}); unix.IoctlPidfdInfo(descriptor, &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
			status = unix.WaitStatus(info.Exit_code)
		} else if !isKnown {
			status = unknownStatus
		}
		onExit(pid, status)
	}()
}
