package procfs

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// ReadLimits returns the resource limits of a process. Unlike prlimit, it needs
// no CAP_SYS_RESOURCE for a process of another user.
func ReadLimits(pid int) ([]image.Limit, error) {
	text, err := ReadText(pid, "limits")
	if err != nil {
		return nil, err
	}
	return ParseLimits(text)
}

// ParseLimits parses the content of a limits file.
func ParseLimits(text string) ([]image.Limit, error) {
	const nameWidth = 26
	_, rows, _ := strings.Cut(strings.ReplaceAll(text, "unlimited", strconv.FormatUint(unix.RLIM_INFINITY, 10)), "\n")
	var limits []image.Limit
	for row := range strings.Lines(rows) {
		limit := image.Limit{Resource: len(limits)}
		if _, err := fmt.Sscan(row[min(nameWidth, len(row)):], &limit.Soft, &limit.Hard); err != nil {
			return nil, fmt.Errorf("parse /proc limits line %q: %w", row, err)
		}
		limits = append(limits, limit)
	}
	return limits, nil
}

// ParseTimers returns the POSIX timers in a timers file, sorted by ID and
// without Setting. ThreadID is in the reader's pid namespace.
func ParseTimers(fields *Fields) ([]image.Timer, error) {
	ids, signals, targets, clocks := fields.GetAll("ID"), fields.GetAll("signal"), fields.GetAll("notify"), fields.GetAll("ClockID")
	if len(signals) != len(ids) || len(targets) != len(ids) || len(clocks) != len(ids) {
		return nil, fmt.Errorf("parse /proc timers: one of %d timers is incomplete", len(ids))
	}
	timers := make([]image.Timer, len(ids))
	for index := range timers {
		timer := &timers[index]
		var method, scope string
		line := strings.NewReplacer("/", " ", ".", " ").Replace(strings.Join([]string{ids[index], signals[index], targets[index], clocks[index]}, " "))
		if _, err := fmt.Sscanf(line, "%d %d %x %s %s %d %d", &timer.ID, &timer.Signal, &timer.Value, &method, &scope, &timer.ThreadID, &timer.Clock); err != nil {
			return nil, fmt.Errorf("parse /proc timers entry %q: %w", line, err)
		}
		const notifyNone, notifyThread, notifyThreadID = 1, 2, 4 // SIGEV_*
		timer.Notify = map[string]int{"none": notifyNone, "thread": notifyThread}[method]
		if scope == "tid" {
			timer.Notify |= notifyThreadID
		}
	}
	slices.SortFunc(timers, func(first, second image.Timer) int { return cmp.Compare(first.ID, second.ID) })
	return timers, nil
}

// ParseWatch parses a "tfd" value from the fdinfo of an epoll descriptor. It
// does not set File.
func ParseWatch(value string) (watch image.Watch, err error) {
	if _, err := fmt.Sscanf(value, "%d events: %x data: %x", &watch.Number, &watch.Events, &watch.Data); err != nil {
		return watch, fmt.Errorf("parse epoll entry %q: %w", value, err)
	}
	return watch, nil
}

// ParseLock parses a "lock" value from fdinfo, such as
// "1: POSIX ADVISORY WRITE 7 00:2a:5 0 EOF". It fails for a lease.
func ParseLock(value string) (lock image.Lock, err error) {
	var ignored, kind, access, end string
	if _, err := fmt.Sscan(value, &ignored, &kind, &ignored, &access, &ignored, &ignored, &lock.Start, &end); err != nil {
		return lock, fmt.Errorf("parse file lock %q: %w", value, err)
	}
	var known bool
	lock.Kind, known = map[string]image.LockKind{"FLOCK": image.LockFlock, "POSIX": image.LockPOSIX, "OFDLCK": image.LockOpenFile}[kind]
	if !known {
		return lock, fmt.Errorf("file lock of type %q", kind)
	}
	lock.Exclusive = access == "WRITE"
	if end != "EOF" {
		var last int64
		last, err = strconv.ParseInt(end, 10, 64)
		lock.Length = last - lock.Start + 1
	}
	return lock, err
}
