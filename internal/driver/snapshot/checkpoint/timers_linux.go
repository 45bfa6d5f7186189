package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

func (s *saver) saveTimers(p *process) error {
	for which := range p.IntervalTimers {
		if err := p.queryKernel(p.threads[0], &p.IntervalTimers[which], unix.SYS_GETITIMER, uint64(which), outputAddress); err != nil {
			return err
		}
	}
	// It has no absolute form, so it could not count the time asleep.
	if p.IntervalTimers[unix.ITIMER_REAL] != (image.TimerSetting{}) {
		return newUnsupportedError("a pending alarm or ITIMER_REAL timer")
	}
	fields, err := procfs.ReadFields(p.hostPID, "timers")
	if err != nil {
		return err
	}
	if p.Timers, err = procfs.ParseTimers(fields); err != nil {
		return err
	}
	p.rewoundTimerIDs = map[int]bool{}
	for index := range p.Timers {
		const callingThreadClock = -2 // /proc does not tell which thread called
		timer := &p.Timers[index]
		target := slices.IndexFunc(p.threads, func(thread *tracee.Thread) bool { return thread.ID == timer.ThreadID })
		if target < 0 {
			return newUnsupportedError("POSIX timer %d, whose target thread has exited,", timer.ID)
		}
		if (timer.Clock == callingThreadClock || timer.Clock == unix.CLOCK_THREAD_CPUTIME_ID) && len(p.threads) > 1 {
			return newUnsupportedError("POSIX timer %d on CLOCK_THREAD_CPUTIME_ID (a CPU profiler)", timer.ID)
		}
		timer.ThreadID = p.Threads[target].ID
		if err := p.readTimerSetting(timer); err != nil {
			return err
		}
		p.rewoundTimerIDs[timer.ID] = timer.Setting.IsPeriodic() && s.findClock(timer.Clock) != nil
	}
	unreadCounts, err := s.dequeueTimerSignals(p)
	for index := range p.Timers {
		err = cmp.Or(err, s.saveTimerDeadline(p, &p.Timers[index], unreadCounts[p.Timers[index].ID]))
	}
	return err
}

func (p *process) readTimerSetting(timer *image.Timer) error {
	return p.queryKernel(p.threads[0], &timer.Setting, unix.SYS_TIMER_GETTIME, uint64(timer.ID), outputAddress)
}

// saveTimerDeadline also arms the app's own timer with a deadline that precedes unreadCount
// expirations. That reverts dequeueTimerSignals, for an app that continues after the save.
func (s *saver) saveTimerDeadline(p *process, timer *image.Timer, unreadCount int64) error {
	if err := p.readTimerSetting(timer); err != nil {
		return err
	}
	if timer.Flags = s.registerTimer(timer.Clock, &timer.Setting, time.Now(), unreadCount); timer.Flags == 0 || unreadCount == 0 {
		return nil
	}
	p.rewoundTimerIDs[timer.ID] = true
	if err := p.writeInput(s.computeDeadline(s.relativeTimers[len(s.relativeTimers)-1])); err != nil {
		return err
	}
	_, err := p.threads[0].Syscall(p.syscallAddress, unix.SYS_TIMER_SETTIME, uint64(timer.ID), unix.TIMER_ABSTIME, outputAddress)
	return err
}

// writeInput stores the input of an injected call at outputAddress.
func (p *process) writeInput(input any) error {
	return binary.Write(io.NewOffsetWriter(p.memory, outputAddress), binary.LittleEndian, input)
}

// isRewoundTimerSignal reports whether a restore raises info again by arming a timer.
func (p *process) isRewoundTimerSignal(info image.SignalInfo) bool {
	timerID, _, isTimer := decodeTimerSignal(&info)
	return isTimer && p.rewoundTimerIDs[timerID]
}

func decodeTimerSignal(info *image.SignalInfo) (timerID int, overrunCount int64, isTimer bool) {
	const codeOffset, idOffset, overrunOffset, codeTimer = 8, 16, 20, -2 // SI_TIMER
	readField := func(offset int) int { return int(int32(binary.LittleEndian.Uint32(info[offset:]))) }
	return readField(idOffset), int64(readField(overrunOffset)), readField(codeOffset) == codeTimer
}

// dequeueTimerSignals returns the count of expirations that each pending signal of a periodic timer stands for, by timer ID.
// The kernel tells the count only to the thread that dequeues the signal. A timer whose signal shares its number with a
// pending one of another source is removed from p.rewoundTimerIDs instead, because that one could be dequeued first.
func (s *saver) dequeueTimerSignals(p *process) (unreadCounts map[int]int64, err error) {
	const signalSetSize, timeoutOffset = 8, 8
	unreadCounts = map[int]int64{}
	for index := range p.Timers {
		timer := &p.Timers[index]
		if !p.rewoundTimerIDs[timer.ID] {
			continue
		}
		target := p.threads[slices.IndexFunc(p.Threads, func(thread image.Thread) bool { return thread.ID == timer.ThreadID })]
		private, privateErr := readPendingSignals(target.ID, 0)
		shared, sharedErr := readPendingSignals(target.ID, unix.PTRACE_PEEKSIGINFO_SHARED)
		if err := cmp.Or(privateErr, sharedErr, s.checkAbort()); err != nil {
			return unreadCounts, err
		}
		pending := slices.DeleteFunc(slices.Concat(private, shared), func(info image.SignalInfo) bool { return info.Signal() != timer.Signal })
		if slices.ContainsFunc(pending, func(info image.SignalInfo) bool { return !p.isRewoundTimerSignal(info) }) {
			delete(p.rewoundTimerIDs, timer.ID)
			continue
		}
		for range pending {
			var info image.SignalInfo
			if err := p.writeInput([3]uint64{1 << (timer.Signal - 1)}); err != nil { // the set, and a timeout of zero
				return unreadCounts, err
			}
			err := p.queryKernel(target, &info, unix.SYS_RT_SIGTIMEDWAIT, outputAddress, outputAddress, outputAddress+timeoutOffset, signalSetSize)
			if errors.Is(err, unix.EAGAIN) { // The kernel has dropped a signal that preceded a timer_settime.
				break
			} else if err != nil {
				return unreadCounts, err
			}
			if timerID, overrunCount, isTimer := decodeTimerSignal(&info); isTimer {
				unreadCounts[timerID] += 1 + overrunCount
			}
		}
	}
	return unreadCounts, nil
}
