package image

import (
	"encoding/gob"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"net/netip"
	"os"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/fileversion"
	"cirrus.example/cirrus/internal/util/intern"
)

// Image is the handle of a verified image file. It holds no descriptor, and is
// safe for concurrent use.
type Image struct {
	Path string
	*Metadata
}

// Metadata is what a restore needs to know before it reads the file. A host
// keeps one for each dormant snapshot, so all else stays in the file.
type Metadata struct {
	Clocks

	// shared has no clock values, so that most images have an equal one.
	shared      *Summary
	fileVersion atomic.Uint64 // at the last verification
	headerHash  uint32
	// Positions in the file, in pages.
	workingSetStart, programStart, programEnd uint32
}

var hashSeed = maphash.MakeSeed()

func hashHeader(fields header) uint32 { return uint32(maphash.Comparable(hashSeed, fields)) }

// Open reads the whole file at path and verifies its version, class and
// checksums. The error wraps ErrCorrupt or ErrIncompatible where they apply.
func Open(path string) (*Image, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open snapshot image: %w", err)
	}
	defer file.Close()
	var (
		status  unix.Stat_t
		fields  header
		summary Summary
	)
	if err = unix.Fstat(int(file.Fd()), &status); err == nil {
		fields, err = verifyContent(file, status.Size)
	}
	if err == nil {
		err = decodeSection(file, fields.Summary, &summary)
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	metadata := &Metadata{
		Clocks:     summary.Clocks,
		headerHash: hashHeader(fields), workingSetStart: uint32(fields.WorkingSet.Start / PageSize),
		programStart: uint32(fields.Program.Start / PageSize), programEnd: uint32(fields.Program.End / PageSize),
	}
	summary.Clocks = Clocks{}
	metadata.shared = intern.ShareValue(summary)
	metadata.fileVersion.Store(fileversion.Compute(&status))
	return &Image{path, metadata}, nil
}

func readHeader(file io.ReaderAt, size int64) (header, error) {
	var page [headerSize]byte
	if _, err := file.ReadAt(page[:], 0); err != nil {
		return header{}, fmt.Errorf("%w: read header: %w", ErrCorrupt, err)
	}
	return decodeHeader(&page, uint64(size))
}

func verifyContent(file io.ReaderAt, size int64) (header, error) {
	fields, err := readHeader(file, size)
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
	descriptor, err := unix.Open(i.Path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open snapshot image", Path: i.Path, Err: err}
	}
	file := os.NewFile(uintptr(descriptor), i.Path)
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	if version := fileversion.Compute(&status); err == nil && version != i.fileVersion.Load() {
		var current header
		if current, err = verifyContent(file, status.Size); err == nil && hashHeader(current) != i.headerHash {
			err = fmt.Errorf("%w: the file was replaced by a different image", ErrCorrupt)
		}
		if err == nil {
			i.fileVersion.Store(version)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", i.Path, err), file.Close())
	}
	return file, nil
}

func (i *Image) openWithHeader() (*os.File, header, error) {
	file, err := i.OpenFile()
	if err != nil {
		return nil, header{}, err
	}
	var fields header
	info, err := file.Stat()
	if err == nil {
		fields, err = readHeader(file, info.Size())
	}
	if err != nil {
		return nil, header{}, errors.Join(err, file.Close())
	}
	return file, fields, nil
}

// ReadState decodes and validates the saved state.
func (i *Image) ReadState() (*State, error) {
	file, fields, err := i.openWithHeader()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	state := &State{}
	if err := decodeSection(file, fields.State, state); err != nil {
		return nil, err
	}
	if err := state.Validate(fields.Program.Start); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return state, nil
}

// Attachment reads what Writer.WriteAttachment stored.
type Attachment struct {
	*io.SectionReader
	io.Closer
}

// OpenAttachment returns the attachment, which the caller closes.
func (i *Image) OpenAttachment() (Attachment, error) {
	file, fields, err := i.openWithHeader()
	if err != nil {
		return Attachment{}, err
	}
	return Attachment{newSectionReader(file, fields.Attachment), file}, nil
}

// Summary returns the summary, whose slices the caller must not modify.
func (m *Metadata) Summary() *Summary {
	summary := *m.shared
	summary.Clocks = m.Clocks
	return &summary
}

// ListenAddress returns the address to connect to in the sandbox's network
// namespace.
func (m *Metadata) ListenAddress() netip.AddrPort { return m.shared.Listener.DialAddress() }

// ProgramSection returns the position of the precompiled program in the file.
func (m *Metadata) ProgramSection() Range {
	return Range{uint64(m.programStart) * PageSize, uint64(m.programEnd) * PageSize}
}

// WorkingSetSection returns the part of the file that every restore reads. It
// ends with the program.
func (m *Metadata) WorkingSetSection() Range {
	return Range{uint64(m.workingSetStart) * PageSize, m.ProgramSection().End}
}

// EvictFromPageCache writes the file back and drops its unmapped pages.
func (i *Image) EvictFromPageCache() error {
	file, err := i.OpenFile()
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
