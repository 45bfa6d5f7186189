//go:build linux

package process

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unique"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/layer"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const memoryDirectoryPrefix = "/dev/shm/cirrus-layers-"

// layerStore holds the extracted boot layers of open snapshots, so that a wake
// mounts them instead of copying them.
type layerStore struct {
	diskDirectory string
	// memoryLink is a symlink to a directory on tmpfs, created on first use. It
	// holds the confidential layers.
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

// extractToDisk returns a new directory with the content of archive.
func (s *layerStore) extractToDisk(archive io.Reader) (*extractedLayer, error) {
	extracted := &extractedLayer{parent: unique.Make(s.diskDirectory), number: s.layerCount.Add(1)}
	counter := &io.LimitedReader{R: archive, N: math.MaxInt64}
	err := extracted.extractArchive(counter)
	extracted.diskBytes = math.MaxInt64 - counter.N
	return extracted, err
}

// newConfidentialLayer returns a layer that may contain secrets. It is never on a disk, and is
// in memory only while it has instances.
func (s *layerStore) newConfidentialLayer() (*extractedLayer, error) {
	parent, err := s.getMemoryDirectory()
	return &extractedLayer{parent: unique.Make(parent), number: s.layerCount.Add(1), isConfidential: true}, err
}

// createTemporaryFile returns the descriptor of an unnamed file.
func (s *layerStore) createTemporaryFile() (int, error) {
	return unix.Open(s.diskDirectory, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
}

func (s *layerStore) getMemoryDirectory() (string, error) {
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
	// diskBytes is estimated as the size of the uncompressed archive.
	diskBytes int64

	mutex          sync.Mutex
	instanceCount  int32
	isClosed       bool
	isConfidential bool // constant; the directory exists only while instanceCount is positive
}

func (l *extractedLayer) formatPath() string {
	return l.parent.Value() + "/" + strconv.FormatUint(l.number, 10)
}

func (l *extractedLayer) extractArchive(archive io.Reader) error {
	err := os.Mkdir(l.formatPath(), 0o700)
	if err == nil {
		err = layer.Extract(archive, l.formatPath())
	}
	if err != nil {
		return errors.Join(fmt.Errorf("extract the files written during boot: %w", err), os.RemoveAll(l.formatPath()))
	}
	return nil
}

// addInstance takes the image to which the layer belongs.
func (l *extractedLayer) addInstance(source *image.Image) error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed && l.instanceCount == 0 {
		return errors.New("the snapshot is closed")
	}
	if l.isConfidential && l.instanceCount == 0 {
		if err := readAttachment(source, func(_ storedManifest, archive io.Reader) error { return l.extractArchive(archive) }); err != nil {
			return err
		}
	}
	l.instanceCount++
	return nil
}

// retainDirectory counts a suspended instance as an instance of a layer that exists and is not confidential.
func (l *extractedLayer) retainDirectory() {
	_ = l.removeIfUnused(func() { l.instanceCount++ }) // removes nothing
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
	if l.instanceCount > 0 || !l.isClosed && !l.isConfidential {
		return nil
	}
	return os.RemoveAll(l.formatPath())
}
