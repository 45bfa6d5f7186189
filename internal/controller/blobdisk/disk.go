// Package blobdisk stores artifact blobs on a controller's disk, as one file for
// each blob at DATA_DIR/blobs-v1/PROJECT/DIGEST. Projects share no blobs, so one tenant cannot
// learn what another has uploaded.
package blobdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// maxConcurrentReads makes a burst of downloads wait before it allocates memory, not for a decoder.
const maxConcurrentReads = 32

// ErrCorrupt means that Get has deleted the file. It wraps fs.ErrNotExist.
var ErrCorrupt = fmt.Errorf("%w, because it was corrupt", fs.ErrNotExist)

// Disk is safe for concurrent use. Callers validate project names and digests.
type Disk struct {
	root          string
	reservedBytes uint64
	readSlots     chan struct{}

	// sweepMutex is held for the duration of a Sweep.
	sweepMutex sync.Mutex

	mutex sync.Mutex
	// retained is non-nil during a Sweep, and has the paths that it must not delete.
	retained map[string]bool
	// sizes caches the stored bytes of each project.
	sizes map[string]int64
}

// Open creates the directory if needed. Put fails when it would leave less than reservedBytes free.
func Open(dataDir string, reservedBytes uint64) (*Disk, error) {
	root := filepath.Join(dataDir, "blobs-v1")
	disk := &Disk{root: root, reservedBytes: reservedBytes, readSlots: make(chan struct{}, maxConcurrentReads), sizes: map[string]int64{}}
	return disk, atomicfile.MkdirAll(root, 0o700)
}

func (d *Disk) getPath(project, digest string) string {
	return filepath.Join(d.root, project, digest)
}

// Put durably stores an encoded blob that the caller has verified.
func (d *Disk) Put(project, digest string, data []byte) error {
	if d.Retain(project, digest) {
		return nil
	}
	var usage unix.Statfs_t
	err := unix.Statfs(d.root, &usage)
	freeBytes := usage.Bavail * uint64(usage.Bsize)
	if err == nil && freeBytes < d.reservedBytes+uint64(len(data)) {
		err = unix.ENOSPC
	}
	if err == nil {
		err = atomicfile.MkdirAll(filepath.Join(d.root, project), 0o700)
	}
	if err == nil {
		err = atomicfile.Write(d.getPath(project, digest), data, 0o600)
	}
	if errors.Is(err, unix.ENOSPC) {
		return rpcerror.New(connect.CodeResourceExhausted, "the controller's disk is full: %s is free and %s is reserved for the store",
			humanize.IBytes(freeBytes), humanize.IBytes(d.reservedBytes))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isCached := d.sizes[project]; isCached && err == nil {
		d.sizes[project] += int64(len(data))
	}
	return err
}

// Get returns a verified, encoded blob and the size of its content. It deletes a corrupt file, so that a repair replaces it.
func (d *Disk) Get(project, digest string) (data []byte, contentSize int, err error) {
	d.readSlots <- struct{}{}
	defer func() { <-d.readSlots }()
	path := d.getPath(project, digest)
	if data, err = os.ReadFile(path); err != nil {
		return nil, 0, err
	}
	if contentSize, err = artifact.VerifyBlob(digest, data); err != nil {
		slog.Error("deleting a corrupt blob", "path", path, "error", errors.Join(err, d.removeIfUnchanged(path, data)))
		return nil, 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return data, contentSize, nil
}

// removeIfUnchanged keeps the file that a Put has stored after another Get deleted corruptData.
func (d *Disk) removeIfUnchanged(path string, corruptData []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if data, err := os.ReadFile(path); err != nil || !bytes.Equal(data, corruptData) {
		return err
	}
	return os.Remove(path)
}

// Contains reports whether the blob's file exists.
func (d *Disk) Contains(project, digest string) bool {
	_, err := os.Stat(d.getPath(project, digest))
	return err == nil
}

// GetBlobSize returns the size of the blob's file, or 0 if there is none.
func (d *Disk) GetBlobSize(project, digest string) int64 {
	info, err := os.Stat(d.getPath(project, digest))
	if err != nil {
		return 0
	}
	return info.Size()
}

// Retain reports whether the blob exists. It resets the blob's age, and protects
// it from a Sweep that is in progress.
func (d *Disk) Retain(project, digest string) bool {
	path := d.getPath(project, digest)
	d.mutex.Lock()
	if d.retained != nil {
		d.retained[path] = true
	}
	d.mutex.Unlock()
	return os.Chtimes(path, time.Time{}, time.Now()) == nil
}

// Sync makes every visible blob of project durable, including one whose Put has not returned or was interrupted.
func (d *Disk) Sync(project string) error {
	return errors.Join(atomicfile.SyncDirectory(filepath.Join(d.root, project)), atomicfile.SyncDirectory(d.root))
}

// GetSize returns the stored bytes of project.
func (d *Disk) GetSize(project string) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	size, isCached := d.sizes[project]
	if !isCached {
		for _, file := range d.listFiles(project) {
			size += file.Size()
		}
		d.sizes[project] = size
	}
	return size
}

// listFiles omits what it cannot read.
func (d *Disk) listFiles(project string) []fs.FileInfo {
	entries, _ := os.ReadDir(filepath.Join(d.root, project))
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	return files
}

// Sweep deletes the files that are older than minimumAge, are not live according to
// the result of findLive, and were not retained since before findLive was called.
func (d *Disk) Sweep(minimumAge time.Duration, findLive func() (isLive func(project, digest string) bool, err error)) error {
	d.sweepMutex.Lock()
	defer d.sweepMutex.Unlock()
	d.setRetained(map[string]bool{})
	defer d.setRetained(nil)
	isLive, err := findLive()
	if err != nil {
		return err
	}
	projects, err := os.ReadDir(d.root)
	for _, project := range projects {
		for _, file := range d.listFiles(project.Name()) {
			if time.Since(file.ModTime()) >= minimumAge && !isLive(project.Name(), file.Name()) {
				err = errors.Join(err, d.removeUnlessRetained(project.Name(), file.Name()))
			}
		}
	}
	return err
}

func (d *Disk) setRetained(retained map[string]bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.retained = retained
}

func (d *Disk) removeUnlessRetained(project, name string) error {
	path := d.getPath(project, name)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.retained[path] {
		return nil
	}
	delete(d.sizes, project)
	return os.RemoveAll(path)
}
