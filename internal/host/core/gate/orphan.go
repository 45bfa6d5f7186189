package gate

// isOrphaned reports whether the pool's service was deleted and another has its key. The
// pool's streams continue, but take no slots from the new service and are not listed for it.
func (p *pool) isOrphaned() bool { return p.revision.Number < p.service.Record.FirstRevision }

// releaseOrphanedSlots must follow each change of Record.FirstRevision while the service is active.
func (s *Service) releaseOrphanedSlots() {
	s.activity.openCount, s.activity.sampling.DemandSample = 0, DemandSample{}
	for _, pool := range s.activity.pools {
		if !pool.isOrphaned() {
			s.activity.openCount += pool.openCount
		}
	}
	s.Observer.MarkDirty()
}
