// Package snapshots stores the snapshot files of one compatibility class, and
// gives out only those that it has verified. Each is encrypted with its own key,
// which is derived from the cluster's data key.
package snapshots

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const (
	temporaryDirectoryName  = ".temporary"
	workingSetDirectoryName = ".working-sets"
)

// ErrNotFound means that a snapshot is not stored, or was corrupt and has been deleted.
var ErrNotFound = errors.New("snapshot is not stored on this host")

// Verifier is the part of driver.Driver that the store uses.
type Verifier interface {
	CompatibilityClass() string
	OpenSnapshot(path string, key driver.EncryptionKey) (driver.Snapshot, error)
}

// Config configures a Store.
type Config struct {
	Directory string
	Verifier  Verifier
	DataKey   *seal.Key
}

// Store is safe for concurrent use.
type Store struct {
	config         Config
	classDirectory string
	loads          singleflight.Group
	// otherClassPaths are the emptied directories of other classes. It is constant after Open.
	otherClassPaths []string

	mutex    sync.Mutex
	verified map[binaryKey]*entry
}

// Open returns the store. It deletes unfinished files, and the snapshots of
// other classes, which a change of kernel, CPU or format has made useless.
func Open(config Config) (*Store, error) {
	class := config.Verifier.CompatibilityClass()
	store := &Store{config: config, classDirectory: filepath.Join(config.Directory, class), verified: map[binaryKey]*entry{}}
	if err := store.createDirectories(); err != nil {
		return nil, fmt.Errorf("open snapshot store: %w", err)
	}
	EmptyOtherClasses(config.Directory, class)
	entries, err := os.ReadDir(config.Directory)
	for _, entry := range entries {
		switch path := filepath.Join(config.Directory, entry.Name()); entry.Name() {
		case class, workingSetDirectoryName:
		case temporaryDirectoryName:
			err = errors.Join(err, os.RemoveAll(path))
		default:
			store.otherClassPaths = append(store.otherClassPaths, path)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open snapshot store: %w", err)
	}
	return store, nil
}

// EmptyOtherClasses deletes the snapshots of every class but the given one. It keeps their directories for HasClassChanged.
func EmptyOtherClasses(directory, class string) {
	entries, _ := os.ReadDir(directory) // Open reports errors.
	for _, entry := range entries {
		if entry.Name() == class || entry.Name() == workingSetDirectoryName {
			continue
		}
		files, _ := os.ReadDir(filepath.Join(directory, entry.Name()))
		for _, file := range files {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name(), file.Name()))
		}
	}
}

// HasClassChanged reports whether Open, in this process or an earlier one, has deleted the
// snapshots of another class, and no earlier process has called CompleteClassChange since.
func (s *Store) HasClassChanged() bool { return len(s.otherClassPaths) > 0 }

// CompleteClassChange records for later processes that the deleted snapshots have been replaced.
func (s *Store) CompleteClassChange() {
	for _, path := range s.otherClassPaths {
		_ = os.Remove(path) // After a failure, the next process verifies its snapshots before it is ready.
	}
}

// binaryKey is the first half of a key. A collision would only repeat a verification.
type binaryKey [16]byte

func parseKey(key string) (binaryKey, error) {
	parsedKey, err := artifact.ParseDigest(key)
	if err != nil {
		return binaryKey{}, fmt.Errorf("snapshot_key: %w", err)
	}
	return binaryKey(parsedKey[:]), nil
}

func (s *Store) formatPath(key string) string { return s.classDirectory + "/" + key }

func (s *Store) formatWorkingSetPath(key string) string {
	return s.config.Directory + "/" + workingSetDirectoryName + "/" + key
}

func (s *Store) createDirectories() error {
	return errors.Join(atomicfile.MkdirAll(s.classDirectory, 0o700), os.MkdirAll(s.formatWorkingSetPath(""), 0o700))
}

// collectWorkingSets deletes the working sets, and their temporary files, whose snapshot is gone.
func (s *Store) collectWorkingSets() {
	files, _ := os.ReadDir(s.formatWorkingSetPath("")) // The next collection retries after any error.
	for _, file := range files {
		if s.ReadFileSize(strings.TrimPrefix(file.Name(), ".")) == 0 {
			_ = os.Remove(s.formatWorkingSetPath(file.Name()))
		}
	}
}

// Collect deletes each snapshot that is not in use and for which isGarbage is
// true. touched is the later of the file's creation and the last Handle.Touch.
// isGarbage runs for every snapshot, under the store's mutex.
func (s *Store) Collect(isGarbage func(key string, touched time.Time) bool) error {
	defer s.collectWorkingSets()
	files, err := os.ReadDir(s.classDirectory)
	for _, file := range files {
		info, statError := file.Info()
		if statError != nil {
			continue
		}
		key, touched := file.Name(), info.ModTime()
		err = errors.Join(err, s.removeIf(key, func(found *entry) bool {
			if found != nil && found.touchedUnixNanos > touched.UnixNano() {
				touched = time.Unix(0, found.touchedUnixNanos)
			}
			return isGarbage(key, touched) && (found == nil || found.referenceCount == 0)
		}))
	}
	return err
}

// removeIf deletes the file of key if shouldRemove, which runs under the mutex
// and receives the file's entry or nil, is true.
func (s *Store) removeIf(key string, shouldRemove func(*entry) bool) error {
	// With the file open, its blocks are freed at Close, outside the mutex.
	file, err := os.Open(s.formatPath(key))
	if err == nil {
		defer file.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	parsedKey, _ := parseKey(key) // A file with an invalid name has no entry.
	if !shouldRemove(s.verified[parsedKey]) {
		return nil
	}
	s.forgetLocked(parsedKey)
	if err := os.Remove(s.formatPath(key)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
