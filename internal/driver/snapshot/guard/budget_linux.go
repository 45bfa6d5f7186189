package guard

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

// The guard runs in the host's process, outside the app's CPU quota, so it has its own.
const (
	minCoreShare = 0.25
	maxCPUBurst  = 250 * time.Millisecond
)

// newCPUBudget returns a token bucket of nanoseconds, with as much CPU time as an app that has coreCount cores.
func newCPUBudget(coreCount float64) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(max(coreCount, minCoreShare)*float64(time.Second)), int(maxCPUBurst))
}

// runWithinBudget calls work, and then sleeps until budget covers the CPU time that it used.
func runWithinBudget(budget *rate.Limiter, work func()) {
	runtime.LockOSThread()
	startTime := readThreadCPUTime()
	work()
	usedTime := min(readThreadCPUTime()-startTime, maxCPUBurst)
	runtime.UnlockOSThread()
	time.Sleep(budget.ReserveN(time.Now(), int(usedTime)).Delay())
}

func readThreadCPUTime() time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value) // fails only for an unknown clock
	return time.Duration(value.Nano())
}
