//go:build linux

package process

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/sandbox/layer"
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
func (s *layerStore) extractLayer(archive io.Reader, snapshotPath string) (string, error) {
	parent, err := s.selectParent(snapshotPath)
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp(parent, "")
	if err != nil {
		return "", err
	}
	if err := layer.Extract(archive, directory); err != nil {
		return "", errors.Join(err, os.RemoveAll(directory))
	}
	return directory, nil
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
