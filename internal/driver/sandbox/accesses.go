//go:build linux

package sandbox

import (
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
)

// SampleAccesses returns the pages of its image that a restored app had accessed at the first call.
func (s *Sandbox) SampleAccesses() workingset.Accesses { return s.sampleAccessesOnce() }

// EndAccessTracking follows the wake of a restored app. Only a resume or a prefetch needs a sample.
func (s *Sandbox) EndAccessTracking(isResume bool) {
	if isResume || s.memory.GetMissedPages().Len() > 0 {
		s.SampleAccesses()
	}
	s.target.StopTracking()
}

func (s *Sandbox) readAccesses(imageSize uint64) (accesses workingset.Accesses) {
	if initPID, err := s.ReadInitPID(); err == nil {
		accesses.Mapped = workingset.FindMappedPages(initPID, imageSize)
	}
	accesses.IsExact = s.target.StopTracking()
	s.memory.ForgetUnusedPrefetches(accesses.Mapped)
	return accesses
}
