package guard

import (
	"bytes"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// threadStopTimeout kills an exiting process with a thread that cannot stop.
const threadStopTimeout = 10 * time.Second

// FailureObserver is called for a process that is about to exit with a non-zero status, while it still
// has its descriptors. Once stopOtherThreads has succeeded, no thread of that process runs again.
type FailureObserver func(threadID int, stopOtherThreads func() error)

// SetFailureObserver replaces the observer, which may be nil.
func (g *Guard) SetFailureObserver(observe FailureObserver) { g.failureObserver.Store(&observe) }

func (g *Guard) reportFailure(call *blockedCall) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var stopped []*tracee.Thread
	if observe := g.failureObserver.Load(); observe != nil && *observe != nil {
		(*observe)(int(call.threadID), func() (err error) {
			stopped, err = call.stopOtherThreads()
			return err
		})
	}
	isExiting := call.sendResponse(response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) == nil // fails if the thread was killed
	for _, thread := range slices.Backward(stopped) {
		if isExiting {
			thread.Reap()
		} else {
			thread.Detach()
		}
	}
}

func (c *blockedCall) stopOtherThreads() ([]*tracee.Thread, error) {
	ids, err := readCallerIDs(int(c.threadID))
	if err != nil || !c.isBlocked() {
		return nil, unix.ESRCH
	}
	defer time.AfterFunc(threadStopTimeout, func() { _ = unix.Kill(ids.hostPID, unix.SIGKILL) }).Stop() // fails only after the exit
	caller := &tracee.Thread{ID: int(c.threadID)}
	stopped, err := tracee.StopExitingProcess(ids.hostPID, []*tracee.Thread{caller})
	return slices.DeleteFunc(stopped, func(thread *tracee.Thread) bool { return thread == caller }), err
}

// handleThreadExit ends the whole process if the call is the fallback of _exit. A signal can interrupt exit_group
// until the guard has received it. glibc 2.36 then calls exit, which leaves the other threads running.
func (c *blockedCall) handleThreadExit() {
	const searchedBytes = 64
	code, exitGroupImmediate := make([]byte, searchedBytes), []byte{unix.SYS_EXIT_GROUP, 0, 0, 0}
	if !transferValues(c, unix.SYS_PROCESS_VM_READV, c.instructionAddress-searchedBytes, code) || !bytes.Contains(code, exitGroupImmediate) {
		_ = c.sendResponse(response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) // fails if the thread was killed
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread, err := tracee.Attach(int(c.threadID))
	if err != nil {
		if c.isBlocked() && !procfs.IsGone(err) {
			_ = unix.Kill(int(c.threadID), unix.SIGKILL) // fails only after the exit
		}
		return
	}
	defer thread.Detach()
	// The thread stops on its return from the call, before it sees this errno.
	isAnswered := c.sendResponse(response{errno: -int32(unix.EINTR)}) == nil
	if thread.WaitForStop() == nil && isAnswered {
		thread.ReplaceCall(unix.SYS_EXIT_GROUP)
	}
}
