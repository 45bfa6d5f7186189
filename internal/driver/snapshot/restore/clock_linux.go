package restore

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// getOwnOffsets returns the monotonic and boottime offsets of this process's
// time namespace. The offsets of a new one are relative to the initial one.
var getOwnOffsets = sync.OnceValues(func() (offsets [2]unix.Timespec, err error) {
	content, err := os.ReadFile("/proc/self/timens_offsets")
	if err == nil {
		var name string
		_, err = fmt.Sscan(string(content), &name, &offsets[0].Sec, &offsets[0].Nsec, &name, &offsets[1].Sec, &offsets[1].Nsec)
	}
	return offsets, err
})

// formatTimeOffsets returns the content of timens_offsets with which the app's
// monotonic clocks have advanced by the time asleep. Only the wall clock can measure
// that across hosts. If this host's is behind, they continue from the checkpoint,
// because runtimes abort when a monotonic clock goes backwards.
func formatTimeOffsets(summary *image.Summary) ([]byte, error) {
	// The coarse clock lags by up to a tick, and must not go backwards either.
	var monotonic, boottime unix.Timespec
	own, err := getOwnOffsets()
	if err := errors.Join(err, unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &monotonic), unix.ClockGettime(unix.CLOCK_BOOTTIME, &boottime)); err != nil {
		return nil, fmt.Errorf("read clocks: %w", err)
	}
	timeAsleep := max(time.Now().UnixNano()-summary.Realtime, 0)
	monotonic = unix.NsecToTimespec(summary.Monotonic + timeAsleep - monotonic.Nano() + own[0].Nano())
	boottime = unix.NsecToTimespec(summary.Boottime + timeAsleep - boottime.Nano() + own[1].Nano())
	return fmt.Appendf(nil, "monotonic %d %d\nboottime %d %d\n", monotonic.Sec, monotonic.Nsec, boottime.Sec, boottime.Nsec), nil
}
