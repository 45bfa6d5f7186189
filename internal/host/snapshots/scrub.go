package snapshots

// Scrub verifies the file of key, if there is one, although it appears unchanged: a failing disk
// updates no change time. It deletes a corrupt file. An intact one replaces an unused entry, which
// renews the files that the driver has extracted from the snapshot.
func (s *Store) Scrub(key string) error {
	parsedKey, err := parseKey(key)
	if err != nil || s.ReadFileSize(key) == 0 {
		return err
	}
	loaded, err := s.openEntry(key)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	if found := s.verified[parsedKey]; found != nil && found.referenceCount == 0 && found.fileVersion == loaded.fileVersion {
		found.Snapshot, loaded.Snapshot = loaded.Snapshot, found.Snapshot
	}
	s.mutex.Unlock()
	loaded.close()
	return nil
}
