package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const timespecSize = 16

// computeRemainingTimes lets a timerfd subtract the current time from the deadline of each interrupted
// wait, since a program has no such arithmetic. It needs a free descriptor, so it precedes the app's limits.
func (c *compiler) computeRemainingTimes(process *image.Process) {
	const description, maxMicroseconds = "compute the remaining time of a wait", 999_999
	for index := range process.Threads {
		thread := &process.Threads[index]
		if thread.RemainingTime.Address == 0 {
			continue
		}
		timer, setting := c.CallResult(description, unix.SYS_TIMERFD_CREATE, unix.CLOCK_MONOTONIC, 0), c.Buffer(2*timespecSize)
		c.Call(description, unix.SYS_TIMERFD_SETTIME, timer, unix.TFD_TIMER_ABSTIME, c.encodeTimerSetting(thread.RemainingTime.Deadline), 0)
		c.Call(description, unix.SYS_TIMERFD_GETTIME, timer, setting)
		c.closeDescriptor(timer)
		seconds, fraction := setting.Add(timespecSize), setting.Add(timespecSize+8)
		c.remainingTimes[thread] = seconds
		if thread.RemainingTime.HasMicroseconds { // It is rounded up, so that the wait does not end early.
			isPending, done := c.NewLabel(), c.NewLabel()
			c.JumpIfNotEqual(seconds.Load(), 0, isPending)
			c.JumpIfEqual(fraction.Load(), 0, done)
			c.Bind(isPending)
			c.Store(fraction, maxMicroseconds)
			c.Bind(done)
		}
	}
}

// storeRemainingTimes writes the results of computeRemainingTimes to the app's memory.
func (c *compiler) storeRemainingTimes(process *image.Process) {
	for index := range process.Threads {
		if remaining, found := c.remainingTimes[&process.Threads[index]]; found {
			c.Copy(process.Threads[index].RemainingTime.Address, remaining, timespecSize)
		}
	}
}
