package artifactcheck

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"cirrus.example/cirrus/internal/util/checkedfile"
)

// maxCachedBytes bounds the memory of checksum sets that can be read from the disk again.
const maxCachedBytes = 16 << 20

// checksumStore keeps a file for each artifact's checksumSet.
type checksumStore struct {
	directory string

	mutex       sync.Mutex
	cached      map[string]checksumSet
	cachedBytes int
	// unstored has the sets that could not be written, as on a full disk.
	unstored map[string]checksumSet
}

func newChecksumStore(directory string) *checksumStore {
	return &checksumStore{directory: directory, cached: map[string]checksumSet{}, unstored: map[string]checksumSet{}}
}

func (s *checksumStore) findInMemory(key string) checksumSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if set := s.unstored[key]; set != nil {
		return set
	}
	return s.cached[key]
}

func (s *checksumStore) readSet(key string) (checksumSet, error) {
	content, err := checkedfile.Read(filepath.Join(s.directory, key))
	if err == nil && !checksumSet(content).isWellFormed() {
		return nil, fmt.Errorf("the checksums of artifact %s have an unknown format", key)
	}
	return content, err
}

func (s *checksumStore) loadSet(key string) (checksumSet, error) {
	if set := s.findInMemory(key); set != nil {
		return set, nil
	}
	set, err := s.readSet(key)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictLocked(key)
	for other := range s.cached {
		if s.cachedBytes+len(set) <= maxCachedBytes {
			break
		}
		s.evictLocked(other)
	}
	s.cached[key], s.cachedBytes = set, s.cachedBytes+len(set)
	return set, nil
}

// hasSet is loadSet without an entry in the cache, for the scrub.
func (s *checksumStore) hasSet(key string) bool {
	if s.findInMemory(key) != nil {
		return true
	}
	_, err := s.readSet(key)
	return err == nil
}

func (s *checksumStore) evictLocked(key string) {
	s.cachedBytes -= len(s.cached[key])
	delete(s.cached, key)
}

// renewSet has the precondition of computeChecksums.
func (s *checksumStore) renewSet(key, artifactDirectory string) error {
	set, err := computeChecksums(artifactDirectory)
	if err != nil {
		return err
	}
	err = errors.Join(os.MkdirAll(s.directory, 0o700), checkedfile.Write(filepath.Join(s.directory, key), set))
	s.forgetSet(key)
	if err != nil {
		slog.Warn("cannot store the checksums of an artifact", "error", err)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unstored[key] = set
	}
	return nil
}

// forgetSet frees the memory of a set, and keeps its file.
func (s *checksumStore) forgetSet(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictLocked(key)
	delete(s.unstored, key)
}
