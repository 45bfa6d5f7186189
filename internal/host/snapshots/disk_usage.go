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

// MeasureDiskUsage is ReadFileSize plus what the driver has extracted from the file, which can be far more.
func (s *Store) MeasureDiskUsage(key string) (byteCount, inodeCount int64) {
	byteCount = s.ReadFileSize(key)
	if byteCount > 0 {
		inodeCount = 1
	}
	parsedKey, _ := parseKey(key) // An invalid key has no entry.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.verified[parsedKey]; found != nil {
		byteCount += found.Snapshot.GetExtractedBytes()
		inodeCount += found.Snapshot.GetExtractedInodes()
	}
	return byteCount, inodeCount
}

// RemoveUnused deletes the snapshot of key, unless a handle to it is open.
func (s *Store) RemoveUnused(key string) error {
	return s.removeIf(key, func(found *entry) bool { return found == nil || found.referenceCount == 0 })
}
