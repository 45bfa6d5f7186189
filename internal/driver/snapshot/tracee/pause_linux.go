package tracee

import (
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// signalReceiptTimeout bounds how long the other threads of a resumed process wait for its leader.
const signalReceiptTimeout = time.Second

// PauseProcess stops process pid until the same goroutine calls resume. Its signals stay pending. Unlike after SIGSTOP, SIGCONT
// does not continue it, its parent gets no SIGCHLD, and its group gets no SIGHUP when it is orphaned. If the process is killed,
// its parent sees the exit only after resume. pauseOtherTracer must keep any other tracer from attaching until its result is called.
//
// The call waits for the child of a vfork, so a parent must be paused before its children.
func PauseProcess(pid int, pauseOtherTracer func() (resume func())) (resume func(), err error) {
	runtime.LockOSThread()
	resumeOtherTracer := pauseOtherTracer()
	threads, err := stopThreads(pid, nil, true)
	resumeOtherTracer() // The child of a vfork may need it.
	for _, thread := range threads {
		if thread.isInVfork {
			thread.skipsVfork = false
			_ = thread.WaitForStop() // fails if the thread has exited
		}
	}
	resume = func() {
		defer runtime.UnlockOSThread()
		defer pauseOtherTracer()() // A call of the first thread that runs may make it attach to all of them.
		if len(threads) > 1 && threads[0].ID == pid && unix.PtraceDetach(pid) == nil {
			waitForSignalReceipt(pid)
			threads = threads[1:]
		}
		for _, thread := range slices.Backward(threads) {
			thread.Detach()
		}
	}
	if err != nil {
		resume()
		return nil, err
	}
	return resume, nil
}

// waitForSignalReceipt lets the leader take the pending signals, as it would in a running
// process. CPython runs no handler while its main thread stays blocked in a system call.
func waitForSignalReceipt(pid int) {
	for deadline := time.Now().Add(signalReceiptTimeout); time.Now().Before(deadline) && !hasExited(pid); time.Sleep(100 * time.Microsecond) {
		status, err := procfs.ReadFields(pid, "status")
		if err != nil || status.GetNumber("ShdPnd", 16)&^status.GetNumber("SigBlk", 16) == 0 {
			return
		}
	}
}
