package checkpoint

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/restore"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// relativeTimer is a saved timer whose expiry is still relative to readAt.
type relativeTimer struct {
	setting *image.TimerSetting
	clock   *int64 // a field of saver.state
	readAt  time.Time
}

func (s *saver) saveClocks(p *process) error {
	if p.PID != image.RootPID {
		return nil
	}
	offsets, err := procfs.ReadTimeOffsets(p.hostPID)
	if err != nil {
		return err
	}
	s.state.Clocks, err = restore.ReadClocks(offsets)
	s.clocksReadAt = time.Now()
	return err
}

// findClock returns the field of s.state for clockID, or nil for a CPU clock.
func (s *saver) findClock(clockID int) *int64 {
	return map[int]*int64{
		unix.CLOCK_REALTIME: &s.state.Realtime, unix.CLOCK_MONOTONIC: &s.state.Monotonic, unix.CLOCK_BOOTTIME: &s.state.Boottime,
	}[clockID]
}

// registerTimer takes a setting for convertTimersToDeadlines, and returns the flags with which a restore arms the timer.
// The deadline is that of the first of unreadCount expirations, so the kernel counts them again. Timers on CPU clocks stay relative.
func (s *saver) registerTimer(clockID int, setting *image.TimerSetting, readAt time.Time, unreadCount int64) (flags int) {
	clock := s.findClock(clockID)
	if clock == nil || !setting.IsArmed() {
		return 0
	}
	interval := unix.Timespec{Sec: setting[0], Nsec: setting[1]}
	s.relativeTimers = append(s.relativeTimers, relativeTimer{setting, clock, readAt.Add(-time.Duration(unreadCount * interval.Nano()))})
	return unix.TIMER_ABSTIME // equal to TFD_TIMER_ABSTIME
}

// computeDeadline returns the setting of timer with an absolute expiry. It follows saveClocks.
func (s *saver) computeDeadline(timer relativeTimer) image.TimerSetting {
	setting := *timer.setting
	start := unix.NsecToTimespec(*timer.clock + int64(timer.readAt.Sub(s.clocksReadAt)) + setting[3])
	setting[2], setting[3] = start.Sec+setting[2], start.Nsec
	if setting[2] < 0 || !setting.IsArmed() { // The app has armed it with a deadline at the clock's origin.
		setting[2], setting[3] = 0, 1
	}
	return setting
}

// convertTimersToDeadlines makes each expiry absolute, so that the time asleep counts.
func (s *saver) convertTimersToDeadlines() error {
	for _, timer := range s.relativeTimers {
		*timer.setting = s.computeDeadline(timer)
	}
	return nil
}

func (p *process) readCPUTime(thread *tracee.Thread, who int, output *image.CPUTime) error {
	var usage struct{ User, System unix.Timeval }
	err := p.queryKernel(thread, &usage, unix.SYS_GETRUSAGE, uint64(who), outputAddress)
	*output = image.CPUTime{User: usage.User.Nano(), System: usage.System.Nano()}
	return err
}

func (s *saver) saveCPUTimes(p *process) error {
	err := errors.Join(p.readCPUTime(p.threads[0], unix.RUSAGE_SELF, &p.CPUTime), p.readCPUTime(p.threads[0], unix.RUSAGE_CHILDREN, &p.ChildrenCPUTime))
	for index, thread := range p.threads {
		err = errors.Join(err, p.readCPUTime(thread, unix.RUSAGE_THREAD, &p.Threads[index].CPUTime))
	}
	s.addRestoredCPUTimes(p)
	return err
}
