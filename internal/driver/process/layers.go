//go:build linux

package process

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"unique"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/layer"
	"cirrus.example/cirrus/internal/util/inplace"
)

// layerStore holds the Python bytecode that apps have written, so that a wake mounts it instead
// of copying it. Any other file may be confidential, so it exists only in images and in instances.
type layerStore struct {
	diskDirectory string
	layerCount    atomic.Uint64
}

// newLayerStore removes the layers of an earlier driver.
func newLayerStore(stateDirectory string) (*layerStore, error) {
	store := &layerStore{diskDirectory: filepath.Join(stateDirectory, "layers")}
	if err := os.MkdirAll(store.diskDirectory, 0o700); err != nil {
		return nil, err
	}
	return store, store.removeAll()
}

// extractToDisk returns a new directory with the content of archive.
func (s *layerStore) extractToDisk(archive io.Reader) (*extractedLayer, error) {
	extracted := &extractedLayer{parent: unique.Make(s.diskDirectory), number: s.layerCount.Add(1)}
	counter := &io.LimitedReader{R: archive, N: math.MaxInt64}
	err := os.Mkdir(extracted.formatPath(), 0o700)
	if err == nil {
		err = layer.Extract(counter, extracted.formatPath())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("extract the files written during boot: %w", err), os.RemoveAll(extracted.formatPath()))
	}
	extracted.diskBytes = math.MaxInt64 - counter.N
	_ = filepath.WalkDir(extracted.formatPath(), func(string, fs.DirEntry, error) error { // The function returns no error.
		extracted.inodeCount++
		return nil
	})
	return extracted, nil
}

// createTemporaryFile returns the descriptor of an unnamed file.
func (s *layerStore) createTemporaryFile() (int, error) {
	return unix.Open(s.diskDirectory, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
}

// removeAll keeps diskDirectory, since another writer could take its inode before the next start.
func (s *layerStore) removeAll() error { return inplace.EmptyDirectory(s.diskDirectory) }

// extractedLayer is a directory that exists until its snapshot is closed and has
// no instance. The methods that count those accept nil.
type extractedLayer struct {
	parent unique.Handle[string]
	number uint64
	// diskBytes is estimated as the size of the uncompressed archive.
	diskBytes  int64
	inodeCount int64

	mutex         sync.Mutex
	instanceCount int32 // includes suspended instances
	isClosed      bool
}

func (l *extractedLayer) formatPath() string {
	return l.parent.Value() + "/" + strconv.FormatUint(l.number, 10)
}

// repairFiles overwrites each file that differs from the one in intact. It keeps the inodes, which mounts have cached.
func (l *extractedLayer) repairFiles(intact *extractedLayer) error {
	source := os.DirFS(intact.formatPath())
	return fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		expected, err := fs.ReadFile(source, name)
		path := filepath.Join(l.formatPath(), name)
		if actual, _ := os.ReadFile(path); err != nil || bytes.Equal(actual, expected) {
			return err
		}
		slog.Warn("repairing a corrupt file that an app wrote during its boot", "path", path)
		return os.WriteFile(path, expected, 0o644)
	})
}

func (l *extractedLayer) addInstance() error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed && l.instanceCount == 0 {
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
	update()
	if l.instanceCount > 0 || !l.isClosed {
		return nil
	}
	return os.RemoveAll(l.formatPath())
}
