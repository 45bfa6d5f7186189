package snapshots

import "cirrus.example/cirrus/internal/driver"

// Repairer is a driver.Snapshot that has extracted files.
type Repairer interface {
	// RepairFiles makes them equal to those of intact, which was opened from the same file.
	RepairFiles(intact driver.Snapshot) error
}

// HistoryKeeper is a driver.Snapshot that adapts later wakes to the results of earlier ones.
type HistoryKeeper interface {
	// CopyHistory takes those results from previous, which was opened from the same file.
	CopyHistory(previous driver.Snapshot)
}

// Scrub verifies the file of key, if there is one, although it appears unchanged: a failing disk
// updates no change time. It deletes a corrupt file. An intact one replaces an unused entry, which
// renews the files that the driver has extracted from the snapshot. Those of an entry in use are repaired.
func (s *Store) Scrub(key string) error {
	parsedKey, err := parseKey(key)
	if err != nil || s.ReadFileSize(key) == 0 {
		return err
	}
	loaded, err := s.openEntry(key)
	if err != nil {
		return err
	}
	defer loaded.close()
	s.mutex.Lock()
	found := s.verified[parsedKey]
	isUnused := found != nil && found.referenceCount == 0 && found.fileVersion == loaded.fileVersion
	if isUnused {
		if keeper, isKeeper := loaded.Snapshot.(HistoryKeeper); isKeeper {
			keeper.CopyHistory(found.Snapshot)
		}
		found.Snapshot, loaded.Snapshot = loaded.Snapshot, found.Snapshot
	}
	s.mutex.Unlock()
	if isUnused {
		return nil
	}
	if handle := s.tryAcquire(key, parsedKey); handle != nil {
		defer handle.Release()
		if repairer, isRepairer := handle.Snapshot.(Repairer); isRepairer && handle.fileVersion == loaded.fileVersion {
			return repairer.RepairFiles(loaded.Snapshot)
		}
	}
	return nil
}
