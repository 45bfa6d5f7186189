package logs

import (
	"slices"

	"cirrus.example/cirrus/internal/model/naming"
)

// BufferedStore is a Store whose owner decides when it writes, and keeps a durable copy of the entries until then.
// Readers and followers do not wait for a write.
type BufferedStore struct{ *Store }

// OpenBuffered returns the store under directory. The caller creates BufferedStore.GetDirectory before a write.
func OpenBuffered(directory string) BufferedStore { return BufferedStore{newStore(directory, true)} }

// AppendAndCopy adds entry, whose Source contains no space, and appends its encoding to copies.
func (s BufferedStore) AppendAndCopy(copies []byte, service naming.ServiceIdentity, entry Entry) []byte {
	start := len(copies)
	copies = appendEntry(copies, entry)
	s.appendEncoded(service, copies[start:])
	return copies
}

// RestoreCopies adds those entries of copies, from AppendAndCopy, that are newer than the last stored one.
func (s BufferedStore) RestoreCopies(service naming.ServiceIdentity, copies []byte) error {
	stored, follower, err := s.Read(service)
	if err != nil {
		return err
	}
	follower.Close()
	entries := slices.DeleteFunc(appendDecoded(nil, copies), func(entry Entry) bool {
		return len(stored) > 0 && !entry.Time.After(stored[len(stored)-1].Time)
	})
	for _, entry := range entries {
		s.appendEncoded(service, appendEntry(nil, entry))
		s.FlushIfLarge(service)
	}
	return nil
}

// FlushIfLarge writes the entries of a service if they fill a third of its buffer. The next Flush reports a failure.
func (s BufferedStore) FlushIfLarge(service naming.ServiceIdentity) {
	s.mutex.Lock()
	isLarge := s.unwritten[service] != nil && len(s.unwritten[service].data) > maxBufferSize/3
	s.mutex.Unlock()
	if isLarge {
		_ = s.flushService(service)
	}
}

// ListPaths returns the files that a service can have.
func (s BufferedStore) ListPaths(service naming.ServiceIdentity) []string {
	return []string{s.formatPath(service, currentSuffix), s.formatPath(service, previousSuffix)}
}

// GetDirectory returns the directory of those files.
func (s BufferedStore) GetDirectory() string { return s.directory }
