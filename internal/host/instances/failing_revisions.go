package instances

import (
	"maps"
	"slices"
	"sync"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

type revisionKey struct {
	serviceKey string
	revision   naming.Revision
}

// failingRevisions is the set of revisions whose last start failed.
type failingRevisions struct {
	mutex sync.Mutex
	keys  map[revisionKey]bool
}

// recordStartResult also forgets the revisions that the host no longer has, whenever the set grows.
func (s *Shell) recordStartResult(i *instance, hasFailed bool) {
	s.failing.mutex.Lock()
	defer s.failing.mutex.Unlock()
	key := revisionKey{i.serviceKey, i.revision}
	if !hasFailed {
		delete(s.failing.keys, key)
	} else if !s.failing.keys[key] {
		maps.DeleteFunc(s.failing.keys, func(other revisionKey, _ bool) bool {
			_, isFound := s.config.Catalog.FindRevision(other.serviceKey, other.revision)
			return !isFound
		})
		s.failing.keys[key] = true
	}
}

// listRevisions returns those of the given services, or all if serviceKeys is empty.
func (f *failingRevisions) listRevisions(serviceKeys []string) (revisions []*hostv1.FailingRevision) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key := range f.keys {
		if len(serviceKeys) == 0 || slices.Contains(serviceKeys, key.serviceKey) {
			revisions = append(revisions, &hostv1.FailingRevision{ServiceKey: key.serviceKey, Revision: uint64(key.revision)})
		}
	}
	return revisions
}
