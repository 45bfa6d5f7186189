package checkpoint

import (
	"fmt"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// saveSignals saves handlers and pending signals, and with that knowledge
// resolves each thread's interrupted system call.
func (p *process) saveSignals() (err error) {
	// The flags of SIGCHLD have an effect even with the default handler.
	changed := p.status.GetNumber("SigCgt", 16) | p.status.GetNumber("SigIgn", 16) | 1<<(unix.SIGCHLD-1)
	for signal := 1; signal <= 64; signal++ {
		if changed&(1<<(signal-1)) == 0 {
			continue
		}
		var action [4]uint64
		if err := p.queryKernel(p.threads[0], &action, unix.SYS_RT_SIGACTION, uint64(signal), 0, outputAddress, 8); err != nil {
			return err
		}
		p.SignalActions = append(p.SignalActions, image.SignalAction{Signal: signal, Handler: action[0], Flags: action[1], Restorer: action[2], Mask: action[3]})
	}
	for index, traced := range p.threads {
		if p.Threads[index].PendingSignals, err = readPendingSignals(traced.ID, 0); err != nil {
			return err
		}
		p.Threads[index].PendingSignals = slices.DeleteFunc(p.Threads[index].PendingSignals, p.isRewoundTimerSignal)
	}
	shared, err := readPendingSignals(p.hostPID, unix.PTRACE_PEEKSIGINFO_SHARED)
	if err != nil {
		return err
	}
	// The thread that receives a signal must be the one whose system call it
	// interrupts, so choose it now.
	for _, info := range slices.DeleteFunc(shared, p.isRewoundTimerSignal) {
		if index := slices.IndexFunc(p.Threads, func(thread image.Thread) bool { return !isBlocked(&thread, info.Signal()) }); index >= 0 {
			p.Threads[index].PendingSignals = append(p.Threads[index].PendingSignals, info)
		} else {
			p.PendingSignals = append(p.PendingSignals, info)
		}
	}
	for index := range p.Threads {
		p.Threads[index].InterruptingSignals = p.computeInterruptingSignals(&p.Threads[index])
		resolveInterruptedSyscall(&p.Threads[index], p.findPendingHandler(&p.Threads[index]))
	}
	return p.status.Err()
}

func isBlocked(thread *image.Thread, signal int) bool {
	return thread.SignalMask>>uint(signal-1)&1 != 0
}

func readPendingSignals(threadID int, flags uint32) ([]image.SignalInfo, error) {
	var pending []image.SignalInfo
	for len(pending) <= maxPendingSignals {
		var info image.SignalInfo
		request := struct {
			offset       uint64
			flags, count uint32
		}{uint64(len(pending)), flags, 1}
		count, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_PEEKSIGINFO, uintptr(threadID), uintptr(unsafe.Pointer(&request)), uintptr(unsafe.Pointer(&info)), 0, 0)
		if errno != 0 {
			return nil, fmt.Errorf("read pending signals: %w", errno)
		}
		if count == 0 {
			return pending, nil
		}
		if info.Signal() == int(unix.SIGSTOP) {
			return nil, newUnsupportedError("a pending SIGSTOP")
		}
		pending = append(pending, info)
	}
	return nil, newUnsupportedError("more than %d pending signals", maxPendingSignals)
}

func canRunHandler(thread *image.Thread, action *image.SignalAction) bool {
	const handlerIgnore = 1
	return action.Handler > handlerIgnore && !isBlocked(thread, action.Signal)
}

// computeInterruptingSignals must precede the resolveInterruptedSyscall of thread.
func (p *process) computeInterruptingSignals(thread *image.Thread) (signals uint64) {
	isInterrupted := func(handler *image.SignalAction) bool {
		resolved := *thread
		resolveInterruptedSyscall(&resolved, handler)
		return unix.Errno(-resolved.Registers.Rax) == unix.EINTR
	}
	if !wasBlocked(&thread.Registers) || isInterrupted(p.findPendingHandler(thread)) {
		return 0
	}
	for index := range p.SignalActions {
		if action := &p.SignalActions[index]; canRunHandler(thread, action) && isInterrupted(action) {
			signals |= 1 << (action.Signal - 1)
		}
	}
	return signals
}

// findPendingHandler returns the handler that runs as soon as thread resumes.
func (p *process) findPendingHandler(thread *image.Thread) *image.SignalAction {
	for index := range p.SignalActions {
		action := &p.SignalActions[index]
		if canRunHandler(thread, action) &&
			slices.ContainsFunc(thread.PendingSignals, func(info image.SignalInfo) bool { return info.Signal() == action.Signal }) {
			return action
		}
	}
	return nil
}
