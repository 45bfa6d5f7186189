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
var (
	barrierCount    = stub.Address(BarrierAddress) // threads that have yet to arrive
	barrierComplete = barrierCount.Add(4)          // set by the last one, for init
	barrierReleased = barrierCount.Add(8)          // set by init, for the app's threads
)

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

// arriveAtBarrier counts the calling thread, whose remaining steps cannot fail.
func (c *compiler) arriveAtBarrier() {
	c.arrivalCount++
	done := c.NewLabel()
	c.DecrementAndJump(barrierCount, done)
	c.setFlag(barrierComplete, futexShared)
	c.Bind(done)
}

// superviseBarrier makes init wait for all threads, reply, and release them. The
// reply is first, so a host that never gets it knows that the app read nothing.
// It fails if the root process is killed, for example by the memory limit.
func (c *compiler) superviseBarrier() {
	const pollNanoseconds, pidOffset = 20_000_000, 16
	c.arriveAtBarrier()
	wait, done, info := c.NewLabel(), c.NewLabel(), c.Buffer(128)
	c.Bind(wait)
	c.CallOptional("wait at the barrier", unix.SYS_FUTEX, barrierComplete, futexWait|futexShared, 0, c.Words(0, pollNanoseconds))
	c.JumpIfEqual(barrierComplete.Load(), 1, done)
	c.Call("poll the root process", unix.SYS_WAITID, unix.P_PID, c.state.RootPID, info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT, 0)
	c.JumpIfEqual(info.Add(pidOffset).Load(), 0, wait)
	c.Fail("the app exited during the restore (check its memory and process limits)", unix.ESRCH)
	c.Bind(done)
	c.Reply()
	c.setFlag(barrierReleased, futexShared)
}
