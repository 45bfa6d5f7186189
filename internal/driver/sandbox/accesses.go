//go:build linux

package sandbox

import (
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
)

// SampleAccesses returns the pages of its image that a restored app had accessed at the first call.
func (s *Sandbox) SampleAccesses() workingset.Accesses { return s.sampleAccessesOnce() }

func (s *Sandbox) readAccesses(imageSize uint64) (accesses workingset.Accesses) {
	if initPID, err := s.ReadInitPID(); err == nil {
		accesses.Mapped = workingset.FindMappedPages(initPID, imageSize)
	}
	accesses.IsExact = s.target.StopTracking()
	s.memory.ForgetUnusedPrefetches(accesses.Mapped)
	return accesses
}
