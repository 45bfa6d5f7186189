package driver

import "time"

// CPUController measures and weights the CPU use of one instance. Its methods
// are safe for concurrent use, also after the exit, and may block briefly.
type CPUController interface {
	// ReadCPUUsage is cheap enough to call every 10 ms.
	ReadCPUUsage() (CPUUsage, error)
	// SetCPUWeight sets the instance's share of a contended CPU to factor times the default.
	SetCPUWeight(factor float64) error
}

// CPUUsage holds cumulative counters with an arbitrary origin. One that the machine does not provide is constant.
type CPUUsage struct {
	// RunTime is the CPU time of all threads. WaitTime is the time in which a thread waited for a CPU or a page and none ran.
	RunTime, WaitTime time.Duration
	// CoreLimit is the instance's CPU quota.
	CoreLimit float64
	// IsLoading means that the host is reading the instance's working set. That wait is in neither counter.
	IsLoading bool
	// IsAppRunning means that Instance.Restored is closed. Restore may still wait for the app, as for its after-restore hook.
	IsAppRunning bool
}
