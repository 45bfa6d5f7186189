package image

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/netip"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/util/intern"
)

// Image is the handle of an image file. It holds no descriptor, and is safe for concurrent use.
type Image struct {
	Path string
	Key  pagefile.Key
	// WorkingSetPath is optional: see pager.Source.
	WorkingSetPath string
	*Metadata
}

// Metadata is what a restore needs to know before it reads the file. A host
// keeps one for each dormant snapshot, so all else stays in the file.
type Metadata struct {
	Clocks
	ID pagefile.ID

	// shared has no clock values, so that most images have an equal one.
	shared *Summary
	// Positions in the logical file, in pages.
	programStart, programEnd uint32
}

// Open reads the whole file at path and verifies its version, class and
// content. The error wraps ErrCorrupt or ErrIncompatible where they apply.
func Open(path string, key pagefile.Key) (*Image, error) {
	return openImage(path, key, (*pagefile.Reader).Verify)
}

// OpenUnverified is Open for a file that was just written. A restore authenticates the pages that it reads.
func OpenUnverified(path string, key pagefile.Key) (*Image, error) {
	return openImage(path, key, func(*pagefile.Reader) error { return nil })
}

func openImage(path string, key pagefile.Key, verify func(*pagefile.Reader) error) (*Image, error) {
	reader, err := pagefile.Open(path, key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var summary Summary
	fields, err := decodeHeader(reader)
	if err == nil {
		err = errors.Join(verify(reader), decodeSection(reader, fields.Summary, &summary))
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	metadata := &Metadata{
		Clocks: summary.Clocks, ID: reader.ID(),
		programStart: uint32(fields.Program.Start / PageSize), programEnd: uint32(fields.Program.End / PageSize),
	}
	summary.Clocks = Clocks{}
	metadata.shared = intern.ShareValue(summary)
	return &Image{Path: path, Key: key, Metadata: metadata}, nil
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

// OpenReader opens the logical file. The error wraps ErrCorrupt if another file has replaced the image.
func (i *Image) OpenReader() (*pagefile.Reader, error) {
	return pagefile.OpenWithID(i.Path, i.Key, i.ID)
}

func (i *Image) openWithHeader() (*pagefile.Reader, header, error) {
	reader, err := i.OpenReader()
	if err != nil {
		return nil, header{}, err
	}
	fields, err := decodeHeader(reader)
	if err != nil {
		return nil, header{}, errors.Join(err, reader.Close())
	}
	return reader, fields, nil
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

// ReadPageHistories returns a workingset.PageHistory for each page of memory in the image
// of a suspended instance. The result is empty for any other image.
func ReadPageHistories(file *pagefile.Reader) ([]byte, error) {
	fields, err := decodeHeader(file)
	if err != nil {
		return nil, err
	}
	histories := make([]byte, fields.PageHistories.Size())
	_, err = file.ReadAt(histories, int64(fields.PageHistories.Start))
	return histories, err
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

// EvictFromPageCache writes the stored file back and drops its cached pages.
func (i *Image) EvictFromPageCache() error { return pagefile.EvictFromPageCache(i.Path) }
