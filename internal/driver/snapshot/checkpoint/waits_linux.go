package checkpoint

import (
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/guard"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// The results with which the kernel marks a system call that it may restart (ERESTART*).
const restartIfFlagged, restartAlways, restartIfNoHandler, restartBlock = 512, 513, 514, 516

const futexCommandMask, futexWait = 0x7f, 0

type timeoutKind uint8

const (
	timeoutNone timeoutKind = iota
	timeoutRelative
	timeoutAbsolute
)

// wasBlocked reports whether the stop interrupted a system call.
func wasBlocked(registers *image.Registers) bool {
	return int64(registers.Orig_rax) >= 0 &&
		slices.Contains([]unix.Errno{unix.EINTR, restartIfFlagged, restartAlways, restartIfNoHandler, restartBlock}, unix.Errno(-registers.Rax))
}

// classifyTimeout returns the kind of timeout of an interrupted system call.
func classifyTimeout(registers *image.Registers) timeoutKind {
	kind, hasTimeout := timeoutRelative, false
	switch registers.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT:
		hasTimeout = int32(registers.R10) > 0
	case unix.SYS_EPOLL_PWAIT2:
		hasTimeout = registers.R10 != 0
	case unix.SYS_POLL:
		hasTimeout = int32(registers.Rdx) > 0
	case unix.SYS_PPOLL, unix.SYS_RT_SIGTIMEDWAIT:
		hasTimeout = registers.Rdx != 0
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		hasTimeout = registers.R8 != 0
	case unix.SYS_NANOSLEEP, unix.SYS_RESTART_SYSCALL:
		hasTimeout = true
	case unix.SYS_CLOCK_NANOSLEEP:
		hasTimeout = true
		if registers.Rsi&unix.TIMER_ABSTIME != 0 {
			kind = timeoutAbsolute
		}
	case unix.SYS_FUTEX:
		hasTimeout = registers.R10 != 0
		if registers.Rsi&futexCommandMask != futexWait {
			kind = timeoutAbsolute
		}
	}
	if !hasTimeout || !wasBlocked(registers) {
		return timeoutNone
	}
	return kind
}

// markTimerThreads sets HasTimerThread for each process in which an expired timer
// could race with the first request.
func (s *saver) markTimerThreads() error {
	isListenerAwaited := slices.ContainsFunc(s.processes, func(p *process) bool { return p.acceptingThreadCount > 0 })
	for _, p := range s.processes {
		hasChild := slices.ContainsFunc(s.processes, func(child *process) bool { return child.ParentPID == p.PID && !child.Zombie })
		isSupervisor := hasChild && p.acceptingThreadCount == 0 && isListenerAwaited
		p.HasTimerThread = p.timerThreadCount > 0 && !isSupervisor
	}
	return nil
}

// countWaitingThreads sets p.HasGoScheduler, p.acceptingThreadCount and p.timerThreadCount. A thread that
// counts in both is an event loop, which runs its expired timers before it accepts. It
// does not count as a timer thread, unless other threads accept or run the timers.
func (s *saver) countWaitingThreads(p *process) error {
	eventLoopCount := 0
	for index := range p.Threads {
		registers := &p.Threads[index].Registers
		isAccepting, isGoScheduler := s.isWaitingForListener(p, registers), p.isInGoScheduler(registers)
		p.HasGoScheduler = p.HasGoScheduler || isGoScheduler
		if isAccepting {
			p.acceptingThreadCount++
		}
		switch {
		case !wasBlocked(registers) || guard.MayReport(registers.Orig_rax): // it may be about to wait
			p.timerThreadCount++
		case classifyTimeout(registers) == timeoutNone:
		case isGoScheduler && !isAccepting: // sysmon; the app's timers are the timeout of the network poller
		case s.isNodeTaskScheduler(p, index):
		case isAccepting && !isGoScheduler:
			eventLoopCount++
		default:
			p.timerThreadCount++
		}
	}
	if p.acceptingThreadCount > 1 {
		p.timerThreadCount += eventLoopCount
	}
	return nil
}

// isNodeTaskScheduler reports whether p.Threads[index] is the first thread that Node
// creates. It delays V8's background tasks, and runs no JavaScript.
func (s *saver) isNodeTaskScheduler(p *process, index int) bool {
	return index > 0 && p.Executable != image.NoIndex && path.Base(s.state.Inodes[p.Executable].Path) == "node" &&
		!slices.ContainsFunc(p.Threads[1:], func(other image.Thread) bool { return other.ID < p.Threads[index].ID })
}

// isInGoScheduler reports whether R14, in which Go keeps the current g, satisfies g.m.g0 == g.
func (p *process) isInGoScheduler(registers *image.Registers) bool {
	const threadOffset = 48
	var thread, scheduler uint64
	return p.readValue(registers.R14+threadOffset, &thread) == nil && p.readValue(thread, &scheduler) == nil && scheduler == registers.R14
}

func (s *saver) isWaitingForListener(p *process, registers *image.Registers) bool {
	isListener := func(index int) bool { return s.isAppListener(&s.state.Files[index].Socket) }
	numbers := p.listAwaitedDescriptors(registers)
	return len(numbers) > 0 && slices.ContainsFunc(p.Descriptors, func(descriptor image.Descriptor) bool {
		watches := s.state.Files[descriptor.File].Watches
		return slices.Contains(numbers, descriptor.Number) &&
			(isListener(descriptor.File) || slices.ContainsFunc(watches, func(watch image.Watch) bool { return isListener(watch.File) }))
	})
}

// listAwaitedDescriptors returns up to 256 descriptors for whose input a thread waits.
// Unreadable arguments yield none.
func (p *process) listAwaitedDescriptors(registers *image.Registers) (numbers []int) {
	const maxCount = 256
	if !wasBlocked(registers) {
		return nil
	}
	switch registers.Orig_rax {
	case unix.SYS_ACCEPT, unix.SYS_ACCEPT4, unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2:
		return []int{int(int32(registers.Rdi))}
	case unix.SYS_POLL, unix.SYS_PPOLL:
		entries := make([]unix.PollFd, min(registers.Rsi, maxCount))
		if p.readValue(registers.Rdi, entries) == nil {
			for _, entry := range entries {
				numbers = append(numbers, int(entry.Fd))
			}
		}
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		count := int(min(registers.Rdi, maxCount))
		if bitmap := make([]byte, (count+7)/8); p.readValue(registers.Rsi, bitmap) == nil {
			for number := range count {
				if bitmap[number/8]>>(number%8)&1 != 0 {
					numbers = append(numbers, number)
				}
			}
		}
	}
	return numbers
}

// resolveInterruptedSyscall does what the kernel would do on the return from the stop: it rewinds to the syscall
// instruction, or makes the call fail with EINTR if a handler is about to run. A wait with a relative timeout
// is repeated only if it reads the remaining time from memory. Of the others:
//
//   - A sleep gets the result 0, with which the restore program waits for its deadline.
//   - A futex wait gets a spurious wake-up, which futex(2) permits. The app then computes the timeout again.
//   - A poll of descriptors fails with EINTR for the same purpose, since the kernel does not tell its deadline.
//   - epoll_wait, sigtimedwait and calls on a socket with a timeout fail with EINTR, as they do after any stop.
func resolveInterruptedSyscall(thread *image.Thread, handler *image.SignalAction) {
	const flagRestart = 0x10000000 // SA_RESTART
	registers := &thread.Registers
	if !wasBlocked(registers) {
		return
	}
	isRelative := classifyTimeout(registers) == timeoutRelative
	restart := handler == nil && !isRelative
	switch unix.Errno(-registers.Rax) {
	case restartAlways:
		restart = true
	case restartIfFlagged:
		restart = handler == nil || handler.Flags&flagRestart != 0
	case restartIfNoHandler:
		restart = handler == nil
	case restartBlock:
		if handler == nil && isRelative && (thread.RemainingTime.IsSleep || registers.Orig_rax == unix.SYS_FUTEX) {
			registers.Rax = 0
			return
		}
	case unix.EINTR:
		// Only the stop interrupted these calls, and the app must not observe it.
		restart = restart && slices.Contains([]uint64{unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2, unix.SYS_RT_SIGTIMEDWAIT}, registers.Orig_rax)
	}
	if restart {
		registers.Rax, registers.Rip = registers.Orig_rax, registers.Rip-2
	} else {
		registers.Rax = ^uint64(unix.EINTR - 1)
	}
}
