package plan

import (
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const timespecSize = 16

// ContinuedSleep describes a sleep of the app for whose end a thread still waits in the restore
// program. Its address is the fifth argument of that thread's rt_sigtimedwait, which the kernel ignores.
type ContinuedSleep struct {
	ContextAddress uint64 // for DecodeContext
	Number         uint64 // of the app's system call
	Deadline       unix.Timespec
}

// continueRelativeWait makes the saved wait of thread keep its deadline. A select or ppoll is
// repeated with the remaining time, which it reads from memory that the kernel overwrites too.
func (c *compiler) continueRelativeWait(pid int, thread *image.Thread, context syscallvm.Value) {
	wait := &thread.RemainingTime
	if !wait.Deadline.IsArmed() {
		return
	}
	done := c.NewLabel()
	if wait.IsSleep && thread.Registers.Rax == 0 {
		c.continueSleep(pid, thread, context)
		c.JumpIfEqual(context.Add(contextResultOffset).Load(), 0, done) // Only an interrupted sleep has a remainder.
	}
	if wait.Address != 0 {
		c.Copy(wait.Address, c.computeRemainingTime(wait), timespecSize)
	}
	c.Bind(done)
}

// computeRemainingTime returns the address of the time until wait.Deadline.
func (c *compiler) computeRemainingTime(wait *image.RemainingTime) syscallvm.Value {
	remaining, unit := c.Buffer(timespecSize), time.Nanosecond
	if wait.HasMicroseconds {
		unit = time.Microsecond
	}
	c.CallOptional("read the clock", unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, remaining)
	c.SubtractFromDeadline(remaining, c.Words(wait.Deadline[2], wait.Deadline[3]), unit)
	return remaining
}

// continueSleep waits until the deadline of thread's sleep, or until a signal interrupts it. The app's call cannot be
// repeated, because it would read the whole duration again, and rt_sigreturn discards the kernel's restart block.
// No handler may run on the restore program, which the next image lacks, so the thread dequeues signals itself.
func (c *compiler) continueSleep(pid int, thread *image.Thread, context syscallvm.Value) {
	const handlerDefault, handlerIgnore, signalSetSize, actionSize = 0, 1, 8, 32
	wait := &thread.RemainingTime
	record := c.Words(context, thread.Registers.Orig_rax, wait.Deadline[2], wait.Deadline[3]) // a ContinuedSleep
	info, action := c.Buffer(len(image.SignalInfo{})), c.Buffer(actionSize)
	repeat, isPending, interrupt, done := c.NewLabel(), c.NewLabel(), c.NewLabel(), c.NewLabel()

	c.Bind(repeat)
	remaining := c.computeRemainingTime(wait)
	c.JumpIfNotEqual(remaining.Load(), 0, isPending)
	c.JumpIfEqual(remaining.Add(8).Load(), 0, done)
	c.Bind(isPending)
	c.Store(info, 0) // si_signo
	c.CallOptional("continue a sleep", unix.SYS_RT_SIGTIMEDWAIT, c.Words(^thread.SignalMask), info, remaining, signalSetSize, record)
	c.JumpIfEqual(info.Load(), 0, repeat)

	c.CallOptional("read the signal's handler", unix.SYS_RT_SIGACTION, info.Load(), 0, action, signalSetSize)
	c.JumpIfNotEqual(action.Add(4).Load(), 0, interrupt) // the upper half of the address
	c.JumpIfEqual(action.Load(), handlerIgnore, repeat)
	c.JumpIfNotEqual(action.Load(), handlerDefault, interrupt)
	for _, ignoredByDefault := range []unix.Signal{unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH} {
		c.JumpIfEqual(info.Load(), ignoredByDefault, repeat)
	}
	c.Bind(interrupt)
	c.interruptSavedCall(pid, thread, info, context)
	c.Bind(done)
}
