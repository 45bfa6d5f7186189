package image

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// Image is the handle of a verified image file. It is small, holds no
// descriptor, and is safe for concurrent use.
type Image struct {
	path     string
	header   header
	summary  Summary
	verified atomic.Pointer[fileIdentity]
}

// fileIdentity changes whenever a file is replaced or written to.
type fileIdentity struct {
	device, inode uint64
	size          int64
	changeTime    unix.Timespec
}

func getFileIdentity(descriptor int) (fileIdentity, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return fileIdentity{status.Dev, status.Ino, status.Size, status.Ctim}, err
}

// Open reads the whole file at path and verifies its version, class and
// checksums. The error wraps ErrCorrupt or ErrIncompatible where they apply.
func Open(path string) (*Image, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open snapshot image: %w", err)
	}
	defer file.Close()
	image := &Image{path: path}
	identity, err := getFileIdentity(int(file.Fd()))
	if err == nil {
		image.header, err = verifyContent(file, identity.size)
	}
	if err == nil {
		err = decodeSection(file, image.header.Summary, &image.summary)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	image.verified.Store(&identity)
	return image, nil
}

func verifyContent(file io.ReaderAt, size int64) (header, error) {
	var page [headerSize]byte
	if _, err := file.ReadAt(page[:], 0); err != nil {
		return header{}, fmt.Errorf("%w: read header: %w", ErrCorrupt, err)
	}
	fields, err := decodeHeader(&page, uint64(size))
	if err != nil {
		return fields, err
	}
	checksum := xxhash.New()
	if _, err := io.CopyBuffer(checksum, io.NewSectionReader(file, headerSize, size-headerSize), make([]byte, 128<<10)); err != nil {
		return fields, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if checksum.Sum64() != fields.BodyChecksum {
		return fields, fmt.Errorf("%w: checksum is %016x, expected %016x", ErrCorrupt, checksum.Sum64(), fields.BodyChecksum)
	}
	return fields, nil
}

func newSectionReader(file io.ReaderAt, section Range) *io.SectionReader {
	return io.NewSectionReader(file, int64(section.Start), int64(section.Size()))
}

func decodeSection(file io.ReaderAt, section Range, value any) error {
	if err := gob.NewDecoder(newSectionReader(file, section)).Decode(value); err != nil {
		return fmt.Errorf("%w: decode %T: %w", ErrCorrupt, value, err)
	}
	return nil
}

// OpenFile opens the image for reading. If the file was modified or replaced
// since it was last verified, it is verified again, and must have the same
// content as before.
func (i *Image) OpenFile() (*os.File, error) {
	// os.Open would spend five more system calls on registering with the poller.
	descriptor, err := unix.Open(i.path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open snapshot image", Path: i.path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), i.path)
	identity, err := getFileIdentity(descriptor)
	if err == nil && identity != *i.verified.Load() {
		var current header
		if current, err = verifyContent(file, identity.size); err == nil && current != i.header {
			err = fmt.Errorf("%w: the file was replaced by a different image", ErrCorrupt)
		}
		if err == nil {
			i.verified.Store(&identity)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", i.path, err), file.Close())
	}
	return file, nil
}

// ReadState decodes and validates the saved state.
func (i *Image) ReadState() (*State, error) {
	file, err := i.OpenFile()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	state := &State{}
	if err := decodeSection(file, i.header.State, state); err != nil {
		return nil, err
	}
	if err := state.Validate(i.header.Program.Start); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return state, nil
}

// OpenAttachment returns a reader of what Writer.WriteAttachment stored.
func (i *Image) OpenAttachment() (io.ReadCloser, error) {
	file, err := i.OpenFile()
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{newSectionReader(file, i.header.Attachment), file}, nil
}

// AttachmentSize returns the size of the attachment in bytes.
func (i *Image) AttachmentSize() int64 { return int64(i.header.Attachment.Size()) }

// Size returns the size of the file in bytes.
func (i *Image) Size() int64 { return int64(i.header.FileSize) }

// Summary returns the summary, which the caller must not modify.
func (i *Image) Summary() *Summary { return &i.summary }

// ListenAddress returns the address to connect to in the sandbox's network
// namespace.
func (i *Image) ListenAddress() netip.AddrPort { return i.summary.Listener.DialAddress() }

// ProgramSection returns the position of the precompiled program in the file.
func (i *Image) ProgramSection() Range { return i.header.Program }

// WorkingSetSection returns the part of the file that every restore reads. It
// includes the program.
func (i *Image) WorkingSetSection() Range { return i.header.WorkingSet }

// EvictFromPageCache writes the file back and drops its unmapped pages.
func (i *Image) EvictFromPageCache() error {
	file, err := i.OpenFile()
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
