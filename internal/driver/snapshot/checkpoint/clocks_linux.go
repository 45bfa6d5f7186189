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

// registerTimer takes a setting that was just read, for convertTimersToDeadlines. It
// returns the flags with which a restore arms the timer. Timers on CPU clocks stay relative.
func (s *saver) registerTimer(clockID int, setting *image.TimerSetting) (flags int) {
	clock := map[int]*int64{
		unix.CLOCK_REALTIME: &s.state.Realtime, unix.CLOCK_MONOTONIC: &s.state.Monotonic, unix.CLOCK_BOOTTIME: &s.state.Boottime,
	}[clockID]
	if clock == nil || !setting.IsArmed() {
		return 0
	}
	s.relativeTimers = append(s.relativeTimers, relativeTimer{setting, clock, time.Now()})
	return unix.TIMER_ABSTIME // equal to TFD_TIMER_ABSTIME
}

// convertTimersToDeadlines makes each expiry absolute, so that the time asleep counts.
func (s *saver) convertTimersToDeadlines() error {
	for _, timer := range s.relativeTimers {
		remaining := unix.Timespec{Sec: timer.setting[2], Nsec: timer.setting[3]}
		start := unix.NsecToTimespec(*timer.clock + int64(timer.readAt.Sub(s.clocksReadAt)) + remaining.Nsec)
		timer.setting[2], timer.setting[3] = start.Sec+remaining.Sec, start.Nsec
	}
	return nil
}

func (p *process) readCPUTime(thread *tracee.Thread, who int, output *image.CPUTime) error {
	var usage struct{ User, System unix.Timeval }
	err := p.queryKernel(thread, &usage, unix.SYS_GETRUSAGE, uint64(who), outputAddress)
	*output = image.CPUTime{User: usage.User.Nano(), System: usage.System.Nano()}
	return err
}

func (p *process) saveCPUTimes() error {
	err := errors.Join(p.readCPUTime(p.threads[0], unix.RUSAGE_SELF, &p.CPUTime), p.readCPUTime(p.threads[0], unix.RUSAGE_CHILDREN, &p.ChildrenCPUTime))
	for index, thread := range p.threads {
		err = errors.Join(err, p.readCPUTime(thread, unix.RUSAGE_THREAD, &p.Threads[index].CPUTime))
	}
	p.addRestoredCPUTimes()
	return err
}
