//go:build linux

package sandbox

import "time"

// A wake needs the CPU time of ten or more warm requests, so with an equal share of
// a busy CPU it waits for all that arrive meanwhile. The duration
// bounds what an app can take from the others in this way.
const (
	wakeWeightFactor   = 16
	wakeWeightDuration = 20 * time.Millisecond
)

// raiseCPUWeight is for an idle sandbox, so that its wake writes no cgroup file.
func (s *slot) raiseCPUWeight() {
	if s.group != nil {
		_ = s.group.SetCPUWeight(wakeWeightFactor) // only an optimization
	}
}

// scheduleCPUWeightReset gives the sandbox the default weight after wakeWeightDuration.
func (s *Sandbox) scheduleCPUWeightReset() {
	time.AfterFunc(wakeWeightDuration, func() {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		if !s.hasExited && !s.hasExplicitWeight.Load() && s.slot.group != nil && s.slot.group.SetCPUWeight(1) != nil {
			s.scheduleCPUWeightReset() // the host may have been out of descriptors
		}
	})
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
