package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// repeatPoll replaces the EINTR of thread's saved epoll_wait or poll with the events that are ready, if there
// are any. After EINTR, an event loop would run its overdue timers before it reads a close that preceded them.
func (c *compiler) repeatPoll(thread *image.Thread, context syscallvm.Value) {
	r := &thread.Registers
	if unix.Errno(-r.Rax) != unix.EINTR {
		return
	}
	done := c.NewLabel()
	switch r.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2:
		c.storeReadyCount(c.Try("repeat epoll_wait", unix.SYS_EPOLL_WAIT, r.Rdi, r.Rsi, r.Rdx, 0), context, done)
	case unix.SYS_POLL:
		c.storeReadyCount(c.Try("repeat poll", unix.SYS_POLL, r.Rdi, r.Rsi, 0), context, done)
	}
	c.Bind(done)
}

// storeReadyCount makes a positive readyCount the result of the call in context. Otherwise it jumps to notReady.
func (c *compiler) storeReadyCount(readyCount, context, notReady syscallvm.Value) {
	const signByteOffset = 3
	result := c.Buffer(8)
	c.Store(result, readyCount)
	c.JumpIfEqual(readyCount, 0, notReady)
	c.JumpIfNotEqual(result.Add(signByteOffset).Load(), 0, notReady)
	c.Copy(context.Add(contextResultOffset), result, 8)
}
