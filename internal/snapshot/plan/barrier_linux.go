package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/stub"
)

const (
	futexWait, futexWake      = 0, 1
	futexShared, futexPrivate = 0, 128

	// wakeFanOut is how many waiters one thread wakes. Each of them wakes more,
	// so that no thread pays for waking all.
	wakeFanOut = 3
)

// The int32 variables of the barrier that all threads of all processes pass.
var barrierCount, barrierReleased = stub.Address(BarrierAddress), stub.Address(BarrierAddress + 4)

func (c *compiler) wakeWaiters(flag stub.Value, scope int) {
	c.Call("wake threads", unix.SYS_FUTEX, flag, futexWake|scope, wakeFanOut)
}

func (c *compiler) setFlag(flag stub.Value, scope int) {
	c.Store(flag, 1)
	c.wakeWaiters(flag, scope)
}

func (c *compiler) waitForFlag(flag stub.Value, scope int) {
	wait := c.NewLabel()
	c.Bind(wait)
	c.CallOptional("wait for a flag", unix.SYS_FUTEX, flag, futexWait|scope, 0, 0)
	c.JumpIfEqual(flag.Load(), 0, wait)
	c.wakeWaiters(flag, scope)
}

// arriveAtBarrier counts the calling thread. The last one sets barrierReleased.
func (c *compiler) arriveAtBarrier() {
	c.arrivalCount++
	done := c.NewLabel()
	c.DecrementAndJump(barrierCount, done)
	c.setFlag(barrierReleased, futexShared)
	c.Bind(done)
}

// superviseBarrier is init's wait at the barrier. It fails if the root process is
// killed first, for example by the memory limit.
func (c *compiler) superviseBarrier() {
	const pollNanoseconds, pidOffset = 20_000_000, 16
	c.arriveAtBarrier()
	wait, done, info := c.NewLabel(), c.NewLabel(), c.Buffer(128)
	c.Bind(wait)
	c.CallOptional("wait at the barrier", unix.SYS_FUTEX, barrierReleased, futexWait|futexShared, 0, c.Words(0, pollNanoseconds))
	c.Call("poll the root process", unix.SYS_WAITID, unix.P_PID, c.state.RootPID, info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, 0)
	c.JumpIfEqual(barrierReleased.Load(), 1, done)
	c.JumpIfEqual(info.Add(pidOffset).Load(), 0, wait)
	c.Fail("the app exited during the restore (check its memory and process limits)", unix.ESRCH)
	c.Bind(done)
	c.wakeWaiters(barrierReleased, futexShared)
}
