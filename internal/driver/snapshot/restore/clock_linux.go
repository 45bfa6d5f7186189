package restore

import (
	"fmt"
	"math"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

var getOwnOffsets = sync.OnceValues(func() (procfs.TimeOffsets, error) { return procfs.ReadTimeOffsets(os.Getpid()) })

func readClock(clockID int32) int64 {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // fails only for an unknown clock
	return value.Nano()
}

// ReadClocks returns the clocks of a time namespace with offsets, as of one instant. An error
// in their differences would accumulate over the saves and restores of an instance.
func ReadClocks(offsets procfs.TimeOffsets) (clocks image.Clocks, err error) {
	const attemptCount = 3 // The thread may be preempted during an attempt.
	own, err := getOwnOffsets()
	minDuration := int64(math.MaxInt64)
	for range attemptCount {
		start := readClock(unix.CLOCK_MONOTONIC)
		realtime, boottime := readClock(unix.CLOCK_REALTIME), readClock(unix.CLOCK_BOOTTIME)
		if end := readClock(unix.CLOCK_MONOTONIC); end-start < minDuration {
			minDuration = end - start
			clocks = image.Clocks{
				Realtime:  realtime,
				Monotonic: end - own.Monotonic + offsets.Monotonic,
				Boottime:  boottime - own.Boottime + offsets.Boottime,
			}
		}
	}
	return clocks, err
}

// formatTimeOffsets returns the content of timens_offsets with which the app's
// monotonic clocks have advanced by the time asleep. Only the wall clock can measure
// that across hosts. If this host's is behind, they continue from the checkpoint,
// because runtimes abort when a monotonic clock goes backwards.
func formatTimeOffsets(saved image.Clocks) ([]byte, error) {
	coarseTime := readClock(unix.CLOCK_MONOTONIC_COARSE)
	initial, err := ReadClocks(procfs.TimeOffsets{})
	if err != nil {
		return nil, fmt.Errorf("read clocks: %w", err)
	}
	// The coarse clock lags by up to a tick, and must not go backwards either.
	coarseLag := readClock(unix.CLOCK_MONOTONIC) - coarseTime
	timeAsleep := max(initial.Realtime-saved.Realtime, coarseLag)
	monotonic := unix.NsecToTimespec(saved.Monotonic + timeAsleep - initial.Monotonic)
	boottime := unix.NsecToTimespec(saved.Boottime + timeAsleep - initial.Boottime)
	return fmt.Appendf(nil, "monotonic %d %d\nboottime %d %d\n", monotonic.Sec, monotonic.Nsec, boottime.Sec, boottime.Nsec), nil
}
