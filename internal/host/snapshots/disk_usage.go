package snapshots

import "os"

// ReadFileSize returns the bytes of the stored file of key, or zero if there is none.
func (s *Store) ReadFileSize(key string) int64 {
	info, err := os.Stat(s.formatPath(key))
	if err != nil {
		return 0
	}
	return info.Size()
}

// RemoveUnused deletes the snapshot of key, unless a handle to it is open.
func (s *Store) RemoveUnused(key string) error {
	return s.removeIf(key, func(found *entry) bool { return found == nil || found.referenceCount == 0 })
}
