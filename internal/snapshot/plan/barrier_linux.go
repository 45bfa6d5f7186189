package plan

import (
	"math"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/stub"
)

const futexWait, futexWake = 0, 1

// barrier holds the addresses of two int32 variables.
type barrier struct{ remaining, released stub.Value }

// treeBarrier is the barrier of all threads of all processes.
var treeBarrier = barrier{stub.Address(BarrierAddress), stub.Address(BarrierAddress + 4)}

// arriveAtBarrier counts the calling thread. The last one releases the barrier.
func (c *compiler) arriveAtBarrier(b barrier) {
	done := c.NewLabel()
	c.DecrementAndJump(b.remaining, done)
	c.Store(b.released, 1)
	c.Call("release the barrier", unix.SYS_FUTEX, b.released, futexWake, math.MaxInt32)
	c.Bind(done)
}

func (c *compiler) waitForBarrier(b barrier) {
	wait := c.NewLabel()
	c.Bind(wait)
	c.Try("wait at the barrier", unix.SYS_FUTEX, b.released, futexWait, 0, 0)
	c.JumpIfEqual(b.released.Load(), 0, wait)
}

// superviseBarrier is init's passage through treeBarrier. It fails if a child is
// killed first, for example by the memory limit.
func (c *compiler) superviseBarrier() {
	const pollNanoseconds, pidOffset = 20_000_000, 16
	c.arriveAtBarrier(treeBarrier)
	wait, done, info := c.NewLabel(), c.NewLabel(), c.Buffer(128)
	c.Bind(wait)
	c.Try("wait at the barrier", unix.SYS_FUTEX, treeBarrier.released, futexWait, 0, c.Words(0, pollNanoseconds))
	c.Call("poll the root process", unix.SYS_WAITID, unix.P_PID, c.state.RootPID, info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, 0)
	c.JumpIfEqual(treeBarrier.released.Load(), 1, done)
	c.JumpIfEqual(info.Add(pidOffset).Load(), 0, wait)
	c.Fail("the app was killed during the restore", unix.ESRCH)
	c.Bind(done)
}
