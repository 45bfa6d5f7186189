package pager

import "time"

// delayPollInterval bounds how long a delayed read blocks an instance that has started since.
const delayPollInterval = 4 * time.Millisecond

// DelayReads holds the instance's misses until resume is called, unless it shares them with an instance that is
// not delayed. Serving a miss costs the pager more CPU time than the app, so the app's priority cannot limit that work.
func (m *Memory) DelayReads() (resume func()) {
	f := m.session.pager.filesystem
	if f == nil {
		return func() {}
	}
	f.delayedMemories.Store(m, nil)
	return func() { f.delayedMemories.Delete(m) }
}

func (f *filesystem) waitWhileDelayed(s *session) {
	for f.isDelayed(s) {
		time.Sleep(delayPollInterval)
	}
}

func (f *filesystem) isDelayed(s *session) bool {
	s.pager.mutex.Lock()
	defer s.pager.mutex.Unlock()
	for user := range s.users {
		if _, isDelayed := f.delayedMemories.Load(user); !isDelayed {
			return false
		}
	}
	return len(s.users) > 0
}
