package checkpoint

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
)

const maxTimeoutSeconds = 1<<32 - 1 // A longer wait, as of `sleep infinity`, never ends.

// saveRemainingTimes finds the deadline of each interrupted sleep, select and ppoll, so that it counts the time asleep.
func (s *saver) saveRemainingTimes(p *process) error {
	const nanosecondsPerMicrosecond = 1000
	for index := range p.Threads {
		registers, wait := &p.Threads[index].Registers, &p.Threads[index].RemainingTime
		if wait.IsSleep { // saveContinuedSleep has found the deadline.
			wait.Address = locateRemainingTime(registers)
			continue
		}
		address := locateRemainingTime(registers)
		remaining, isValid := p.readDuration(address)
		if !isValid {
			address = 0
			if remaining, isValid = p.readSleepDuration(registers); !isValid {
				continue
			}
		}
		*wait = image.RemainingTime{Address: address, HasMicroseconds: registers.Orig_rax == unix.SYS_SELECT, IsSleep: isSleep(registers)}
		if wait.HasMicroseconds {
			remaining.Nsec *= nanosecondsPerMicrosecond
		}
		wait.Deadline = image.TimerSetting{0, 0, min(remaining.Sec, maxTimeoutSeconds), remaining.Nsec}
		s.relativeTimers = append(s.relativeTimers, relativeTimer{&wait.Deadline, &s.state.Monotonic, s.stopTime})
	}
	return nil
}

// isSleep reports whether an interrupted call waits only for a duration of elapsed time, or for a signal.
func isSleep(registers *image.Registers) bool {
	isRelative := classifyTimeout(registers) == timeoutRelative
	switch registers.Orig_rax {
	case unix.SYS_CLOCK_NANOSLEEP:
		return isRelative && isElapsedTimeClock(registers.Rdi)
	case unix.SYS_POLL:
		return isRelative && uint32(registers.Rsi) == 0
	}
	return isRelative && registers.Orig_rax == unix.SYS_NANOSLEEP
}

func isElapsedTimeClock(clockID uint64) bool {
	return slices.Contains([]uint64{unix.CLOCK_REALTIME, unix.CLOCK_MONOTONIC, unix.CLOCK_BOOTTIME, unix.CLOCK_TAI}, clockID)
}

// readSleepDuration returns the whole duration of an interrupted sleep. The kernel does not tell how much
// of it has passed unless the call has a remainder, and a sleep may end late but not early.
func (p *process) readSleepDuration(registers *image.Registers) (duration unix.Timespec, isValid bool) {
	switch {
	case !isSleep(registers):
		return duration, false
	case registers.Orig_rax == unix.SYS_POLL:
		return unix.NsecToTimespec(int64(int32(registers.Rdx)) * int64(time.Millisecond)), true
	case registers.Orig_rax == unix.SYS_NANOSLEEP:
		return p.readDuration(registers.Rdi)
	}
	return p.readDuration(registers.Rdx)
}

// isInContinuedSleep reports whether a thread has stopped in the wait with which the restore program continues a sleep.
func isInContinuedSleep(registers *unix.PtraceRegs) bool {
	return isReserved(registers.Rip) && isReserved(registers.R8) &&
		registers.Orig_rax == unix.SYS_RT_SIGTIMEDWAIT && unix.Errno(-registers.Rax) == unix.EINTR
}

// saveContinuedSleep replaces the state of the restore program in thread with that of the app in its interrupted sleep.
func (p *process) saveContinuedSleep(thread *image.Thread) error {
	var sleep plan.ContinuedSleep
	if err := p.readValue(thread.Registers.R8, &sleep); err != nil {
		return err
	}
	err := plan.DecodeContext(p.readValue, sleep.ContextAddress, thread)
	thread.Registers.Orig_rax, thread.Registers.Rax = sleep.Number, ^uint64(restartBlock-1)
	thread.RemainingTime = image.RemainingTime{IsSleep: true, Deadline: image.TimerSetting{0, 0, sleep.Deadline.Sec, sleep.Deadline.Nsec}}
	return err
}

// identifyRestartedCall replaces the number of restart_syscall, in which a thread waits
// after an earlier stop, with that of the original call, if the arguments tell it.
func (p *process) identifyRestartedCall(r *image.Registers) {
	const futexWaitBitset, futexFlags, minAddress = 9, 0x180, 1 << 16
	if r.Orig_rax != unix.SYS_RESTART_SYSCALL {
		return
	}
	isDuration := func(address uint64) bool { _, isValid := p.readDuration(address); return isValid }
	isFutexCommand := r.Rsi&^futexFlags == futexWait || r.Rsi&^futexFlags == futexWaitBitset
	var futexWord uint32
	switch {
	case isElapsedTimeClock(r.Rdi) && r.Rsi == 0 && isDuration(r.Rdx):
		r.Orig_rax = unix.SYS_CLOCK_NANOSLEEP
	case isDuration(r.Rdi) && isDuration(r.Rsi):
		r.Orig_rax = unix.SYS_NANOSLEEP
	case isFutexCommand && isDuration(r.R10) && p.readValue(r.Rdi, &futexWord) == nil && futexWord == uint32(r.Rdx):
		r.Orig_rax = unix.SYS_FUTEX
	case r.Rdi == 0 && r.Rsi == 0, !isFutexCommand && r.Rsi < minAddress:
		r.Orig_rax = unix.SYS_POLL
	}
}

func (p *process) readDuration(address uint64) (duration unix.Timespec, isValid bool) {
	isRead := address != 0 && p.readValue(address, &duration) == nil
	return duration, isRead && duration.Sec >= 0 && duration.Nsec >= 0 && duration.Nsec < 1e9
}

// locateRemainingTime returns the address of the remaining time of an interrupted call, or 0.
func locateRemainingTime(registers *image.Registers) uint64 {
	if classifyTimeout(registers) != timeoutRelative {
		return 0
	}
	switch registers.Orig_rax {
	case unix.SYS_NANOSLEEP:
		return registers.Rsi
	case unix.SYS_CLOCK_NANOSLEEP:
		if isElapsedTimeClock(registers.Rdi) {
			return registers.R10
		}
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		return registers.R8
	case unix.SYS_PPOLL:
		return registers.Rdx
	}
	return 0
}

// dropConstantTimeouts follows saveMappings. The kernel accepts a read-only timeout for select and ppoll.
func (p *process) dropConstantTimeouts() {
	for index := range p.Threads {
		if output := &p.Threads[index].RemainingTime; output.Address != 0 && !p.IsWritable(image.Range{Start: output.Address, End: output.Address + 16}) {
			output.Address = 0
		}
	}
}

// shortenTimeouts subtracts pause from the timeout of each interrupted select and ppoll of a process that continues.
// The kernel restarts these calls with the time that remained at the stop, whereas other waits keep their deadlines or fail.
func (p *process) shortenTimeouts(pause time.Duration) {
	for _, thread := range p.threads {
		registers := image.Registers(thread.Registers)
		if -registers.Rax != restartIfNoHandler || registers.Orig_rax == unix.SYS_RESTART_SYSCALL {
			continue
		}
		unit := time.Nanosecond
		if registers.Orig_rax == unix.SYS_SELECT {
			unit = time.Microsecond
		}
		// Unlike p.memory, these calls leave a read-only timeout unchanged.
		var timeout unix.Timespec
		local := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&timeout)), Len: uint64(unsafe.Sizeof(timeout))}}
		remote := []unix.RemoteIovec{{Base: uintptr(locateRemainingTime(&registers)), Len: int(local[0].Len)}}
		if _, err := unix.ProcessVMReadv(p.hostPID, local, remote, 0); err != nil || timeout.Sec > maxTimeoutSeconds {
			continue
		}
		remaining := max(time.Duration(timeout.Sec)*time.Second+time.Duration(timeout.Nsec)*unit-pause, 0)
		timeout = unix.Timespec{Sec: int64(remaining / time.Second), Nsec: int64(remaining % time.Second / unit)}
		_, _ = unix.ProcessVMWritev(p.hostPID, local, remote, 0)
	}
}
