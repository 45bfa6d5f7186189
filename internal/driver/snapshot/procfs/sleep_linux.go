package procfs

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"golang.org/x/sys/unix"
)

// SleepCall describes a system call that waits for nothing but its timeout.
type SleepCall struct {
	TimeoutAddress              uint64 // of a struct timespec or timeval
	isAbsolute, hasMicroseconds bool
}

// DecodeSleepCall recognizes the calls behind sleep(3) of glibc and time.sleep of
// CPython. It omits nanosleep, with which Go's scheduler polls after any activity.
func DecodeSleepCall(number uint64, arguments [5]uint64) (call SleepCall, isSleep bool) {
	switch number {
	case unix.SYS_CLOCK_NANOSLEEP:
		call = SleepCall{TimeoutAddress: arguments[2], isAbsolute: arguments[1]&unix.TIMER_ABSTIME != 0}
		return call, arguments[0] == unix.CLOCK_MONOTONIC || arguments[0] == unix.CLOCK_REALTIME && !call.isAbsolute
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		return SleepCall{TimeoutAddress: arguments[4], hasMicroseconds: number == unix.SYS_SELECT}, arguments[0] == 0 && arguments[4] != 0
	}
	return call, false
}

// ParseSleepCall is DecodeSleepCall for the content of proc_pid_syscall(5).
func ParseSleepCall(text string) (call SleepCall, isSleep bool) {
	var number uint64
	var arguments [5]uint64
	if _, err := fmt.Sscan(text, &number, &arguments[0], &arguments[1], &arguments[2], &arguments[3], &arguments[4]); err != nil {
		return call, false
	}
	return DecodeSleepCall(number, arguments)
}

// ReadTimeout returns the timeout in memory. An absolute one is converted with monotonicTime, the clock of the sleeping process.
func (c SleepCall) ReadTimeout(memory io.ReaderAt, monotonicTime time.Duration) (time.Duration, error) {
	const maxSeconds = 1 << 32 // The timeout of `sleep infinity` overflows a Duration.
	var timeout unix.Timespec
	if err := binary.Read(io.NewSectionReader(memory, int64(c.TimeoutAddress), int64(binary.Size(timeout))), binary.NativeEndian, &timeout); err != nil {
		return 0, err
	}
	timeout.Sec = min(timeout.Sec, maxSeconds)
	if c.hasMicroseconds {
		timeout.Nsec *= int64(time.Microsecond)
	}
	if c.isAbsolute {
		return max(time.Duration(timeout.Nano())-monotonicTime, 0), nil
	}
	return time.Duration(timeout.Nano()), nil
}
