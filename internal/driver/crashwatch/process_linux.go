package crashwatch

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// Field numbers of proc_pid_stat(5).
const (
	flagsField    = 9
	exitCodeField = 52
)

// process is what a Tracker knows of one process. Tracker.mutex guards it.
type process struct {
	pid           int
	discoveryTime time.Time
	// isForkObserved means that the process was created shortly before discoveryTime.
	isForkObserved bool
	// sockets were read after inspectionTime, which is zero if they are unknown.
	sockets        appSockets
	inspectionTime time.Time
}

// mayHaveTruncated reports whether the death of p with status counts against the response of watch.
// It does unless p is known not to have held the connection, or the app seems to have stopped a helper.
func (p *process) mayHaveTruncated(watch *Watch, status unix.WaitStatus) bool {
	isNew := p.discoveryTime.After(watch.startTime)
	if status == unknownStatus && isNew {
		return false // Every worker that is forked for one request ends with it.
	}
	_, isHolder := p.sockets.descriptors[watch.client.Port()]
	if !watch.bodyTime.IsZero() && p.inspectionTime.After(watch.bodyTime) {
		return isHolder
	}
	if isNew && p.isForkObserved && !p.inspectionTime.IsZero() && !isHolder && !p.sockets.hasListener {
		return false
	}
	return !slices.Contains([]unix.Signal{unix.SIGTERM, unix.SIGPIPE}, status.Signal())
}

// isExiting is true from before a process closes its descriptors, and for one that no longer exists.
func isExiting(pid int) bool {
	const exitingFlag = 0x4 // PF_EXITING
	stat, err := procfs.ReadStat(pid)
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
