package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// repeatPoll replaces the EINTR of thread's saved epoll_wait, poll or select with the events that are ready, if there
// are any. After EINTR, an event loop would run its overdue timers before it reads a close that preceded them.
func (c *compiler) repeatPoll(process *image.Process, thread *image.Thread, context syscallvm.Value) {
	r := &thread.Registers
	if unix.Errno(-r.Rax) != unix.EINTR {
		return
	}
	done := c.NewLabel()
	switch r.Orig_rax {
	case unix.SYS_EPOLL_WAIT, unix.SYS_EPOLL_PWAIT, unix.SYS_EPOLL_PWAIT2:
		c.storeReadyCount(c.Try("repeat epoll_wait", unix.SYS_EPOLL_WAIT, r.Rdi, r.Rsi, r.Rdx, 0), context, done)
	case unix.SYS_POLL, unix.SYS_PPOLL:
		c.storeReadyCount(c.Try("repeat poll", unix.SYS_POLL, r.Rdi, r.Rsi, 0), context, done)
	case unix.SYS_SELECT, unix.SYS_PSELECT6:
		c.repeatSelect(process, r, context, done)
	}
	c.Bind(done)
}

// repeatSelect works on copies of the descriptor sets, because the app may reuse its own after EINTR.
func (c *compiler) repeatSelect(process *image.Process, r *image.Registers, context, done syscallvm.Value) {
	descriptorCount := 0 // Like the kernel, it ignores the part of nfds that exceeds the open descriptors.
	for _, descriptor := range process.Descriptors {
		descriptorCount = max(descriptorCount, min(descriptor.Number+1, int(int32(r.Rdi))))
	}
	setSize := (descriptorCount + 63) / 64 * 8
	if setSize == 0 {
		return
	}
	sets := [3]uint64{r.Rsi, r.Rdx, r.R10}
	var copies [3]syscallvm.Value
	for index, address := range sets {
		if address != 0 {
			copies[index] = c.Buffer(setSize)
			c.Copy(copies[index], address, setSize)
		}
	}
	readyCount := c.Try("repeat select", unix.SYS_SELECT, descriptorCount, copies[0], copies[1], copies[2], c.Words(0, 0))
	c.storeReadyCount(readyCount, context, done)
	for index, address := range sets {
		if address != 0 {
			c.Copy(address, copies[index], setSize)
		}
	}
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
