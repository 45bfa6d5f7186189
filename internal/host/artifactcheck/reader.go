package artifactcheck

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

// While the host has no free descriptor, a read is repeated at descriptorRetryInterval for up to descriptorTimeout.
const (
	descriptorRetryInterval = 10 * time.Millisecond
	descriptorTimeout       = 10 * time.Second
)

var (
	errMismatch    = errors.New("the file differs from its checksum")
	errUnknownName = errors.New("the artifact has no such file")
)

var _ driver.ArtifactReader = (*Checker)(nil)

// verifyValue takes the result of a read from the disk.
func (s checksumSet) verifyValue(name string, position int64, value []byte, readError error) error {
	if readError == nil && !s.contains(name, position, value) {
		return errMismatch
	}
	return readError
}

// readVerified calls read with the file's path, and again after a repair if it fails. queue is nil unless the call may be readahead.
func (c *Checker) readVerified(directory, name string, queue *waitingReads, read func(set checksumSet, path string) error) error {
	key := filepath.Base(directory)
	tryRead := func() error {
		for deadline := time.Now().Add(descriptorTimeout); ; time.Sleep(descriptorRetryInterval) {
			set, err := c.checksums.loadSet(key)
			if err == nil {
				if _, isFound := set.findModTime(name); !isFound {
					return errUnknownName
				}
				err = read(set, filepath.Join(directory, name))
			}
			if !errors.Is(err, syscall.EMFILE) || time.Now().After(deadline) {
				return err
			}
		}
	}
	err := tryRead()
	var checkError error
	if err != nil && !errors.Is(err, errUnknownName) {
		ctx, cancel := context.WithCancelCause(c.ctx)
		defer cancel(nil)
		if queue != nil {
			queue.addRead(cancel)
		}
		checkError = c.waitForRepair(ctx, key)
		err = tryRead()
		if err != nil && checkError == nil { // That check may have read the file before the fault.
			checkError = c.waitForRepair(ctx, key)
			err = tryRead()
		}
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errUnknownName):
		return fs.ErrNotExist
	}
	// The result wraps nothing, because a file that is missing on the disk must not appear as one that was not deployed.
	return fmt.Errorf("read %q: %s", name, errors.Join(err, checkError).Error())
}

// deployedInfo replaces the modification time of a file on the disk.
type deployedInfo struct {
	fs.FileInfo
	modTime time.Time
}

func (i deployedInfo) ModTime() time.Time { return i.modTime }

// Lstat implements driver.ArtifactReader.
func (c *Checker) Lstat(directory, name string) (info fs.FileInfo, err error) {
	err = c.readVerified(directory, name, nil, func(set checksumSet, path string) (err error) {
		if info, err = os.Lstat(path); err != nil {
			return err
		}
		modTime, _ := set.findModTime(name) // readVerified has found the name
		info = deployedInfo{info, modTime}
		return set.verifyValue(name, positionAttributes, encodeAttributes(info), nil)
	})
	return info, err
}

// ReadLink implements driver.ArtifactReader.
func (c *Checker) ReadLink(directory, name string) (target string, err error) {
	err = c.readVerified(directory, name, nil, func(set checksumSet, path string) (err error) {
		target, err = os.Readlink(path)
		return set.verifyValue(name, positionTarget, []byte(target), err)
	})
	return target, err
}

// ReadDir implements driver.ArtifactReader.
func (c *Checker) ReadDir(directory, name string) (entries []fs.DirEntry, err error) {
	err = c.readVerified(directory, name, nil, func(set checksumSet, path string) (err error) {
		entries, err = os.ReadDir(path)
		return set.verifyValue(name, positionListing, encodeListing(entries), err)
	})
	return entries, err
}

// ReadAt implements driver.ArtifactReader.
func (c *Checker) ReadAt(directory, name string, buffer []byte, offset int64) error {
	return c.readVerified(directory, name, &c.waitingReads, func(set checksumSet, path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return set.readBlocks(file, name, buffer, offset)
	})
}

var blockBuffers = sync.Pool{New: func() any { return new([blockSize]byte) }}

func (s checksumSet) readBlocks(file *os.File, name string, buffer []byte, offset int64) error {
	block := blockBuffers.Get().(*[blockSize]byte)
	defer blockBuffers.Put(block)
	for len(buffer) > 0 {
		skippedCount := offset % blockSize
		size, err := file.ReadAt(block[:], offset-skippedCount)
		if errors.Is(err, io.EOF) && int64(size) > skippedCount {
			err = nil
		}
		if err := s.verifyValue(name, offset-skippedCount, block[:size], err); err != nil {
			return err
		}
		copiedCount := copy(buffer, block[skippedCount:size])
		buffer, offset = buffer[copiedCount:], offset+int64(copiedCount)
	}
	return nil
}
