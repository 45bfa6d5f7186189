package checkpoint

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const maxTimeoutSeconds = 1 << 32 // A longer wait, as of `sleep infinity`, never ends.

// saveRemainingTimes finds the remaining time that the kernel has written for each interrupted
// relative wait. An app that continues with that value would not count the time asleep.
func (s *saver) saveRemainingTimes(p *process) error {
	const nanosecondsPerMicrosecond = 1000
	for index := range p.Threads {
		thread := &p.Threads[index]
		output := image.RemainingTime{Address: p.locateRemainingTime(&thread.Registers), HasMicroseconds: thread.Registers.Orig_rax == unix.SYS_SELECT}
		remaining, isValid := p.readDuration(output.Address)
		if !isValid || remaining.Sec > maxTimeoutSeconds {
			continue
		}
		if output.HasMicroseconds {
			remaining.Nsec *= nanosecondsPerMicrosecond
		}
		output.Deadline = image.TimerSetting{0, 0, remaining.Sec, remaining.Nsec}
		thread.RemainingTime = output
		s.relativeTimers = append(s.relativeTimers, relativeTimer{&thread.RemainingTime.Deadline, &s.state.Monotonic, s.stopTime})
	}
	return nil
}

func (p *process) readDuration(address uint64) (duration unix.Timespec, isValid bool) {
	isRead := address != 0 && p.readValue(address, &duration) == nil
	return duration, isRead && duration.Sec >= 0 && duration.Nsec >= 0 && duration.Nsec < 1e9
}

// locateRemainingTime returns the address of the remaining time of an interrupted call, or 0.
func (p *process) locateRemainingTime(registers *image.Registers) uint64 {
	if classifyTimeout(registers) != timeoutRelative {
		return 0
	}
	clockID := registers.Rdi
	isElapsedTimeClock := clockID == unix.CLOCK_REALTIME || clockID == unix.CLOCK_MONOTONIC || clockID == unix.CLOCK_BOOTTIME
	switch registers.Orig_rax {
	case unix.SYS_NANOSLEEP:
		return registers.Rsi
	case unix.SYS_CLOCK_NANOSLEEP:
		if isElapsedTimeClock {
			return registers.R10
		}
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		return registers.R8
	case unix.SYS_PPOLL:
		return registers.Rdx
	case unix.SYS_RESTART_SYSCALL:
		// After an earlier stop, only the arguments tell the call. Where a sleep has
		// the pointer to its request or its result, poll and futex have small integers.
		request, result := registers.Rdi, registers.Rsi
		if isElapsedTimeClock && registers.Rsi == 0 {
			request, result = registers.Rdx, registers.R10
		}
		requested, isRequestValid := p.readDuration(request)
		if remaining, isValid := p.readDuration(result); isRequestValid && isValid && remaining.Sec <= requested.Sec {
			return result
		}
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
		remote := []unix.RemoteIovec{{Base: uintptr(p.locateRemainingTime(&registers)), Len: int(local[0].Len)}}
		if _, err := unix.ProcessVMReadv(p.hostPID, local, remote, 0); err != nil || timeout.Sec > maxTimeoutSeconds {
			continue
		}
		remaining := max(time.Duration(timeout.Sec)*time.Second+time.Duration(timeout.Nsec)*unit-pause, 0)
		timeout = unix.Timespec{Sec: int64(remaining / time.Second), Nsec: int64(remaining % time.Second / unit)}
		_, _ = unix.ProcessVMWritev(p.hostPID, local, remote, 0)
	}
}
