package procfs

import (
	"fmt"
)

// TimeOffsets are the nanoseconds by which the clocks of a time namespace are ahead of those of the initial one.
type TimeOffsets struct{ Monotonic, Boottime int64 }

// ReadTimeOffsets returns the offsets of the time namespace of pid, which must also be that of its children.
func ReadTimeOffsets(pid int) (TimeOffsets, error) {
	content, err := ReadText(pid, "timens_offsets")
	if err != nil {
		return TimeOffsets{}, err
	}
	var seconds, nanoseconds [2]int64
	var name string
	if _, err := fmt.Sscan(content, &name, &seconds[0], &nanoseconds[0], &name, &seconds[1], &nanoseconds[1]); err != nil {
		return TimeOffsets{}, fmt.Errorf("parse timens_offsets %q: %w", content, err)
	}
	return TimeOffsets{Monotonic: seconds[0]*1e9 + nanoseconds[0], Boottime: seconds[1]*1e9 + nanoseconds[1]}, nil
}
