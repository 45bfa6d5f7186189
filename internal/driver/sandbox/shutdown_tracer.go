//go:build linux

package sandbox

import (
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// maxTracedThreadCount bounds the system calls of one poll of a signalTracer.
const maxTracedThreadCount = 256

// controlSignals are those that may have started a worker's shutdown.
var controlSignals = append([]unix.Signal{unix.SIGHUP, unix.SIGUSR1, unix.SIGUSR2, unix.SIGWINCH}, shutdownSignals...)

type tracedState uint8

const (
	stateUntraced   tracedState = iota
	stateUnsignaled             // has received none of controlSignals
	stateSignaled
	// In these two states, the next SIGTERM from the other sender is a duplicate.
	stateSignaledByHost
	stateSignaledByWrapper
)

// signalTracer observes with ptrace which signals running processes receive. It traces the threads that exist at its
// start until they exit. The kernel gives a signal to a later thread only if the main thread cannot take it.
type signalTracer struct {
	wrappers processTree

	mutex  sync.Mutex
	states map[int]tracedState // by pids inside the sandbox
}

// startSignalTracer returns when each of processes is traced, or has been left in stateUntraced after an error.
func startSignalTracer(processes, wrappers processTree, hostPIDs map[int]int) *signalTracer {
	t := &signalTracer{wrappers: wrappers, states: map[int]tracedState{}}
	attached := make(chan struct{})
	go func() {
		runtime.LockOSThread() // The tracer is one thread.
		defer runtime.UnlockOSThread()
		pidsByThread := map[int]int{}
		for _, pid := range slices.Sorted(maps.Keys(processes)) {
			t.attachProcess(pid, hostPIDs[pid], pidsByThread)
		}
		close(attached)
		for ; len(pidsByThread) > 0; time.Sleep(time.Millisecond) {
			maps.DeleteFunc(pidsByThread, t.pollThread)
		}
	}()
	<-attached
	return t
}

func (t *signalTracer) attachProcess(pid, hostPID int, pidsByThread map[int]int) {
	threadIDs, err := procfs.ListNumbers(hostPID, "task")
	if err != nil || len(pidsByThread)+len(threadIDs) > maxTracedThreadCount {
		return
	}
	for _, threadID := range threadIDs {
		if errno := callPtrace(unix.PTRACE_SEIZE, threadID, nil); errno == 0 {
			pidsByThread[threadID] = pid
		} else if errno != unix.ESRCH {
			return
		}
	}
	t.replaceState(pid, stateUntraced, stateUnsignaled)
}

// pollThread continues the thread if it has stopped for a signal.
func (t *signalTracer) pollThread(threadID, pid int) (hasExited bool) {
	var status unix.WaitStatus
	id, err := unix.Wait4(threadID, &status, unix.WALL|unix.WNOHANG, nil)
	if id != threadID {
		return errors.Is(err, unix.ECHILD)
	}
	// Each of these requests fails only after SIGKILL, which the next poll reports.
	switch signal := status.StopSignal(); {
	case !status.Stopped():
		return true
	case status>>16 != unix.PTRACE_EVENT_STOP:
		if isDuplicate := t.recordSignal(pid, signal, readSenderPID(threadID)); isDuplicate {
			signal = 0
		}
		_ = unix.PtraceCont(threadID, int(signal))
	case signal == unix.SIGTRAP: // the end of a group stop
		_ = unix.PtraceCont(threadID, 0)
	default:
		_ = callPtrace(unix.PTRACE_LISTEN, threadID, nil)
	}
	return false
}

func (t *signalTracer) recordSignal(pid int, signal unix.Signal, senderPID int) (isDuplicate bool) {
	const hostSenderPID = 0 // The host is outside the sandbox's pid namespace.
	newState, counterpartState := stateSignaled, stateSignaled
	switch {
	case !slices.Contains(controlSignals, signal):
		return false
	case signal == unix.SIGTERM && senderPID == hostSenderPID:
		newState, counterpartState = stateSignaledByHost, stateSignaledByWrapper
	case signal == unix.SIGTERM && t.wrappers.hasProcess(senderPID):
		newState, counterpartState = stateSignaledByWrapper, stateSignaledByHost
	}
	t.replaceState(pid, stateUnsignaled, newState)
	return newState != stateSignaled && t.replaceState(pid, counterpartState, stateSignaled)
}

// readSenderPID returns a pid inside the sandbox, for a thread that has stopped for a signal from a process.
func readSenderPID(threadID int) int {
	const senderPIDIndex = 4 // in siginfo_t
	var info [32]int32
	_ = callPtrace(unix.PTRACE_GETSIGINFO, threadID, unsafe.Pointer(&info)) // fails only after SIGKILL
	return int(info[senderPIDIndex])
}

func callPtrace(request, threadID int, data unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(threadID), 0, uintptr(data), 0, 0)
	return errno
}

func (t *signalTracer) getState(pid int) tracedState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.states[pid]
}

// replaceState reports whether pid was in oldState.
func (t *signalTracer) replaceState(pid int, oldState, newState tracedState) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.states[pid] != oldState {
		return false
	}
	t.states[pid] = newState
	return true
}
