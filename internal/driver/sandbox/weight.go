//go:build linux

package sandbox

import (
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/util/background"
)

// A wake needs the CPU time of ten or more warm requests, so with an equal share of a busy CPU it
// waits for all that arrive meanwhile. It has wakeWeightFactor until its first response, or until the app
// has run for wakeWeightDuration. That period repeats up to maxWeightExtensionCount times, but for at
// most weightExtensionShare of the host's CPU time, so that a flood of wakes cannot starve warm apps.
const (
	wakeWeightFactor        = 16
	wakeWeightDuration      = 20 * time.Millisecond
	maxWeightExtensionCount = 10
	weightExtensionShare    = 0.1
)

// shutdownWeightFactor applies to an app's exit, for which no request waits. Python's costs more CPU time than its wake.
const shutdownWeightFactor = 1.0 / 16

// raiseCPUWeight is for an idle sandbox, so that its wake writes no cgroup file.
func (s *slot) raiseCPUWeight() {
	if s.group != nil {
		_ = s.group.SetCPUWeight(wakeWeightFactor) // only an optimization
		_ = s.group.SetIdle(false)                 // activate repeats this after a failure
	}
}

// YieldToWakes is for a sandbox that no request waits for. Until stopped is closed, the sandbox gets only idle
// CPU time and no pages during each background.Pause, whose budget keeps it from starving.
// YieldToWakes follows StartRestore, and blocks until stopped is closed.
func (s *Sandbox) YieldToWakes(stopped <-chan struct{}) {
	for background.WaitForPause(stopped) {
		if len(s.ReadEgressActivity().Destinations) > 0 { // A wake may wait for a lock that the connection holds.
			background.YieldUntil(stopped)
			continue
		}
		_ = s.setIdle(true) // only an optimization
		resumeReads := func() {}
		if s.memory != nil {
			resumeReads = s.memory.DelayReads()
		}
		background.YieldUntil(stopped)
		resumeReads()
		for s.setIdle(false) != nil {
			time.Sleep(wakeWeightDuration) // the host may be out of descriptors
		}
	}
}

func (s *Sandbox) setIdle(isIdle bool) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.hasExited || s.slot.group == nil {
		return nil
	}
	return s.slot.group.SetIdle(isIdle)
}

// LowerCPUWeight lets other sandboxes run before this one's shutdown. The default
// weight returns after duration, so that an overloaded host cannot starve the app.
func (s *Sandbox) LowerCPUWeight(duration time.Duration) {
	if s.SetCPUWeight(shutdownWeightFactor) == nil {
		time.AfterFunc(duration, s.resetCPUWeight)
	}
}

func (s *Sandbox) resetCPUWeight() {
	if s.SetCPUWeight(1) != nil {
		time.AfterFunc(wakeWeightDuration, s.resetCPUWeight) // the host may have been out of descriptors
	}
}

func newWeightExtensionLimiter() *rate.Limiter {
	const burstSeconds = 3
	perSecond := weightExtensionShare * float64(runtime.NumCPU()) / wakeWeightDuration.Seconds()
	return rate.NewLimiter(rate.Limit(perSecond), int(burstSeconds*perSecond))
}

func (s *Sandbox) scheduleCPUWeightReset(extensionCount int) {
	time.AfterFunc(wakeWeightDuration, func() {
		if extensionCount > 0 && !s.hasExplicitWeight.Load() && s.pool.weightExtensions.Allow() {
			s.scheduleCPUWeightReset(extensionCount - 1)
		} else {
			s.EndWakeWeight()
		}
	})
}

// EndWakeWeight gives the sandbox the default weight, unless SetCPUWeight has been called.
func (s *Sandbox) EndWakeWeight() {
	if !s.hasExplicitWeight.Load() {
		s.resetCPUWeight()
	}
}

// SetCPUWeight sets the sandbox's share of a contended CPU to factor times the default.
// It does nothing without cgroups, or after Wait.
func (s *Sandbox) SetCPUWeight(factor float64) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.hasExited || s.slot.group == nil {
		return nil
	}
	s.hasExplicitWeight.Store(true)
	return s.slot.group.SetCPUWeight(factor)
}

// ReadCPUTimes is cgroup.Group.ReadCPUTimes. The times include the slot's earlier sandboxes, and are zero without cgroups.
func (s *Sandbox) ReadCPUTimes() (runTime, waitTime time.Duration, err error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	switch {
	case s.hasExited:
		return 0, 0, ErrExited
	case s.slot.group == nil:
		return 0, 0, nil
	default:
		return s.slot.group.ReadCPUTimes()
	}
}
