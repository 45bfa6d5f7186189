//go:build linux

package process

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unique"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/layer"
)

const memoryDirectoryPrefix = "/dev/shm/cirrus-layers-"

// layerStore holds the extracted boot layers of open snapshots, so that a wake
// mounts them instead of copying them.
type layerStore struct {
	diskDirectory string
	// memoryLink is a symlink to a directory on tmpfs, created on first use. A
	// snapshot that the host keeps off the disk may contain secrets, and so may its layer.
	memoryLink string
	mutex      sync.Mutex // guards the creation of memoryLink
	layerCount atomic.Uint64
}

// newLayerStore removes the layers of an earlier driver.
func newLayerStore(stateDirectory string) (*layerStore, error) {
	store := &layerStore{
		diskDirectory: filepath.Join(stateDirectory, "layers"),
		memoryLink:    filepath.Join(stateDirectory, "memory-layers"),
	}
	if err := store.removeAll(); err != nil {
		return nil, err
	}
	return store, os.Mkdir(store.diskDirectory, 0o700)
}

// extractLayer returns a new directory with the layer of the snapshot at snapshotPath.
func (s *layerStore) extractLayer(archive io.Reader, snapshotPath string) (*extractedLayer, error) {
	parent, err := s.selectParent(snapshotPath)
	if err != nil {
		return nil, err
	}
	extracted := &extractedLayer{parent: unique.Make(parent), number: s.layerCount.Add(1)}
	if err := os.Mkdir(extracted.formatPath(), 0o700); err != nil {
		return nil, err
	}
	if err := layer.Extract(archive, extracted.formatPath()); err != nil {
		return nil, errors.Join(err, extracted.close())
	}
	return extracted, nil
}

// createTemporaryFile creates the snapshot file at outputPath, and returns the
// descriptor of an unnamed file on the same kind of storage.
func (s *layerStore) createTemporaryFile(outputPath string) (int, error) {
	if err := os.WriteFile(outputPath, nil, 0o600); err != nil {
		return -1, err
	}
	parent, err := s.selectParent(outputPath)
	if err != nil {
		return -1, err
	}
	if parent != s.diskDirectory {
		return unix.MemfdCreate("cirrus-checkpoint", unix.MFD_CLOEXEC) // /dev/shm may be noexec
	}
	return unix.Open(parent, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
}

func (s *layerStore) selectParent(snapshotPath string) (string, error) {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(snapshotPath, &filesystem); err != nil || filesystem.Type != unix.TMPFS_MAGIC {
		return s.diskDirectory, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if directory, err := os.Readlink(s.memoryLink); err == nil {
		return directory, nil
	}
	directory := memoryDirectoryPrefix + rand.Text()
	if err := os.Mkdir(directory, 0o700); err != nil {
		return "", err
	}
	return directory, os.Symlink(directory, s.memoryLink)
}

func (s *layerStore) removeAll() (err error) {
	if directory, _ := os.Readlink(s.memoryLink); strings.HasPrefix(directory, memoryDirectoryPrefix) {
		err = os.RemoveAll(directory)
	}
	return errors.Join(err, os.RemoveAll(s.memoryLink), os.RemoveAll(s.diskDirectory))
}

// extractedLayer is a directory that exists until its snapshot is closed and has
// no instance. The methods that count those accept nil.
type extractedLayer struct {
	parent unique.Handle[string]
	number uint64

	mutex         sync.Mutex
	instanceCount int32
	isClosed      bool
}

func (l *extractedLayer) formatPath() string {
	return l.parent.Value() + "/" + strconv.FormatUint(l.number, 10)
}

func (l *extractedLayer) addInstance() error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return errors.New("the snapshot is closed")
	}
	l.instanceCount++
	return nil
}

func (l *extractedLayer) removeInstance() {
	_ = l.removeIfUnused(func() { l.instanceCount-- }) // the next start of the driver removes what remains
}

func (l *extractedLayer) close() error { return l.removeIfUnused(func() { l.isClosed = true }) }

// removeIfUnused first calls update under the mutex.
func (l *extractedLayer) removeIfUnused(update func()) error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if update(); !l.isClosed || l.instanceCount > 0 {
		return nil
	}
	return os.RemoveAll(l.formatPath())
}
