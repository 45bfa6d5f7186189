// Package tracee stops threads with ptrace and makes them execute system calls.
//
// The kernel binds a tracee to the thread that attached it, so the caller holds
// runtime.LockOSThread from Attach until Detach or Reap.
package tracee

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// instructionSize is the length of the syscall instruction.
const instructionSize = 2

var errInVfork = errors.New("the thread waits for the child of its vfork")

// Thread is a traced thread. Once it has exited, methods return an error for
// which procfs.IsGone is true.
type Thread struct {
	ID int // in the caller's pid namespace

	// The state at the stop, which Detach reinstates.
	Registers  unix.PtraceRegs
	SignalMask uint64
	// WasStopped is set if a signal such as SIGSTOP had already stopped the thread.
	WasStopped bool

	// The exit of a leader is reported only after its other traced threads are
	// reaped, so a blocking wait for it could deadlock.
	mustPoll bool
	// skipsVfork makes a polling wait return errInVfork.
	skipsVfork bool
	modified   bool
	reaped     bool
}

// Attach starts to trace a thread and asks it to stop. WaitForStop must follow.
// If the caller dies before Detach, the kernel kills the thread's process.
func Attach(id int) (*Thread, error) {
	const options = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_EXITKILL
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(id), 0, options, 0, 0); errno != 0 {
		return nil, fmt.Errorf("attach to thread %d with ptrace: %w", id, errno)
	}
	_ = unix.PtraceInterrupt(id) // fails only if the thread is exiting, which WaitForStop reports
	return &Thread{ID: id}, nil
}

// WaitForStop waits for the stop that Attach requested, and reads Registers and
// SignalMask.
func (t *Thread) WaitForStop() error {
	for {
		status, err := t.waitForEvent()
		if err != nil {
			return err
		}
		if status>>16 == unix.PTRACE_EVENT_STOP {
			t.WasStopped = status.StopSignal() != unix.SIGTRAP
			break
		}
		// A signal arrived first and consumed the request. Deliver it.
		_ = unix.PtraceInterrupt(t.ID)
		_ = unix.PtraceCont(t.ID, int(status.StopSignal()))
	}
	_, err := t.Request(unix.PTRACE_GETSIGMASK, 8, unsafe.Pointer(&t.SignalMask))
	return errors.Join(err, unix.PtraceGetRegs(t.ID, &t.Registers))
}

func (t *Thread) waitForEvent() (unix.WaitStatus, error) {
	options := unix.WALL
	if t.mustPoll {
		options |= unix.WNOHANG
	}
	for delay := 10 * time.Microsecond; ; delay = min(2*delay, 5*time.Millisecond) {
		var status unix.WaitStatus
		id, err := unix.Wait4(t.ID, &status, options, nil)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case id == t.ID && status.Stopped():
			return status, nil
		case err != nil || id == t.ID:
			t.reaped = true
		case t.skipsVfork && delay >= time.Millisecond && isInVfork(t.ID):
			return 0, errInVfork
		case delay < time.Millisecond || !hasExited(t.ID): // reading the state costs more than a typical wait
			interval := unix.NsecToTimespec(int64(delay))
			_ = unix.Nanosleep(&interval, nil) // time.Sleep rounds up to a millisecond
			continue
		}
		return 0, fmt.Errorf("thread %d exited: %w", t.ID, unix.ESRCH)
	}
}

func hasExited(id int) bool {
	stat, err := procfs.ReadStat(id)
	return procfs.IsGone(err) || err == nil && stat.HasExited()
}

// isInVfork reports whether the thread is blocked in a call that can create a process with CLONE_VFORK.
func isInVfork(id int) bool {
	call, _ := procfs.ReadText(id, "syscall") // fails after the exit
	name, _, _ := strings.Cut(call, " ")
	number, err := strconv.Atoi(name)
	return err == nil && slices.Contains([]int{unix.SYS_VFORK, unix.SYS_CLONE, unix.SYS_CLONE3}, number)
}

// Request issues a ptrace request that package unix has no function for.
func (t *Thread) Request(request int, address uintptr, data unsafe.Pointer) (int, error) {
	result, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(t.ID), address, uintptr(data), 0, 0)
	if errno != 0 {
		return 0, fmt.Errorf("ptrace request %#x on thread %d: %w", request, t.ID, errno)
	}
	return int(result), nil
}

// Syscall makes the stopped thread execute the syscall instruction at address,
// with signals blocked.
func (t *Thread) Syscall(address uint64, number int, arguments ...uint64) (uint64, error) {
	if !t.modified {
		t.modified = true
		allSignals := ^uint64(0)
		if _, err := t.Request(unix.PTRACE_SETSIGMASK, 8, unsafe.Pointer(&allSignals)); err != nil {
			return 0, err
		}
	}
	const trapFlag = 0x100
	registers := t.Registers
	registers.Rip, registers.Rax, registers.Orig_rax = address, uint64(number), ^uint64(0)
	registers.Eflags &^= trapFlag
	var padded [6]uint64
	copy(padded[:], arguments)
	registers.Rdi, registers.Rsi, registers.Rdx = padded[0], padded[1], padded[2]
	registers.R10, registers.R8, registers.R9 = padded[3], padded[4], padded[5]
	if err := t.executeSyscall(&registers); err != nil {
		return 0, fmt.Errorf("inject system call %d into thread %d: %w", number, t.ID, err)
	}
	return registers.Rax, nil
}

func (t *Thread) executeSyscall(registers *unix.PtraceRegs) error {
	const syscallStop = unix.SIGTRAP | 0x80
	expectedAddress := registers.Rip + instructionSize
	if err := unix.PtraceSetRegs(t.ID, registers); err != nil {
		return err
	}
	for stopCount, signal := 0, 0; stopCount < 2; { // entry and exit
		if err := unix.PtraceSyscall(t.ID, signal); err != nil {
			return err
		}
		status, err := t.waitForEvent()
		signal = 0
		switch {
		case err != nil:
			return err
		case status>>16 == unix.PTRACE_EVENT_STOP: // a group stop, which resumes at Detach
		case status.StopSignal() == syscallStop:
			stopCount++
		case status.StopSignal() == unix.SIGSTOP: // cannot be blocked
			signal = int(unix.SIGSTOP)
		default:
			return fmt.Errorf("unexpected signal %d", status.StopSignal())
		}
	}
	if err := unix.PtraceGetRegs(t.ID, registers); err != nil {
		return err
	}
	if registers.Rip != expectedAddress {
		return fmt.Errorf("stopped at address %#x, expected %#x", registers.Rip, expectedAddress)
	}
	if errno := -registers.Rax; errno > 0 && errno < 4096 {
		return unix.Errno(errno)
	}
	return nil
}

// ReplaceCall makes a thread that has stopped on its return from a system call execute that instruction again
// after Detach, with another number. Its signals stay blocked, so the call should not return.
func (t *Thread) ReplaceCall(number uint64) {
	t.Registers.Rip, t.Registers.Rax, t.Registers.Orig_rax = t.Registers.Rip-instructionSize, number, ^uint64(0)
	t.SignalMask, t.modified = ^uint64(0), true
}

// Detach resumes the stopped thread with Registers and SignalMask. If the thread
// has been killed, Detach reaps it.
func (t *Thread) Detach() {
	if t.reaped {
		return
	}
	// Requests to a stopped thread fail only after SIGKILL.
	if t.modified {
		_, _ = t.Request(unix.PTRACE_SETSIGMASK, 8, unsafe.Pointer(&t.SignalMask))
		_ = unix.PtraceSetRegs(t.ID, &t.Registers)
	}
	if unix.PtraceDetach(t.ID) != nil {
		t.Reap()
	}
}

// Reap waits for a killed thread. Until then its pid namespace cannot end. The
// leader of a process must be reaped after the other threads.
func (t *Thread) Reap() {
	for t.mustPoll = false; !t.reaped; {
		_, _ = t.waitForEvent()
	}
}

// StopProcess stops the live threads of process pid that are not among the
// already stopped ones, and returns all of them with the leader first. Even
// after an error, the caller must detach or reap them, in reverse order.
func StopProcess(pid int, stopped []*Thread) ([]*Thread, error) {
	return stopThreads(pid, stopped, false)
}

// StopExitingProcess is StopProcess for threads that are only reaped afterwards. It does not wait for
// one in vfork, whose child may wait for the caller. Such a thread stops before it executes an instruction.
func StopExitingProcess(pid int, stopped []*Thread) ([]*Thread, error) {
	return stopThreads(pid, stopped, true)
}

func stopThreads(pid int, stopped []*Thread, skipsVfork bool) ([]*Thread, error) {
	seen := map[int]bool{}
	for _, thread := range stopped {
		seen[thread.ID], thread.mustPoll = true, thread.ID == pid
	}
	// A running thread can create another, so repeat until none is new.
	for previousCount := -1; previousCount != len(seen); {
		previousCount = len(seen)
		ids, err := procfs.ListNumbers(pid, "task")
		if err != nil {
			return stopped, err
		}
		for _, id := range ids {
			if seen[id] {
				continue
			}
			seen[id] = true
			thread, err := Attach(id)
			if err != nil && hasExited(id) {
				continue
			} else if err != nil {
				return stopped, err
			}
			thread.mustPoll, thread.skipsVfork = id == pid || skipsVfork, skipsVfork
			err = thread.WaitForStop()
			switch {
			case thread.reaped:
				continue
			case id == pid:
				stopped = slices.Insert(stopped, 0, thread)
			default:
				stopped = append(stopped, thread)
			}
			if err != nil && !errors.Is(err, errInVfork) {
				return stopped, err
			}
		}
	}
	return stopped, nil
}
