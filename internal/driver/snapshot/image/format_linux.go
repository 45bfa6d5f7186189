// Package image defines the snapshot file: the saved state of a process tree,
// its memory pages and the precompiled program that restores it.
//
// The file starts with a one-page header. Page data and file contents follow,
// then the working set, the program, the state and a summary. The header holds
// the format version, the compatibility class, the position of each section and
// a checksum of everything after it.
package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// Version identifies the file format together with the stub's instruction set
// and the conventions between a restore and the stored program. A change to any
// of them needs a new version.
const Version = 3

const headerSize = PageSize

var magic = [8]byte{'C', 'I', 'R', 'R', 'U', 'S', 'I', 'M'}

// Both errors mean that the snapshot must be fetched again or rebuilt.
var (
	ErrCorrupt      = errors.New("snapshot image is corrupt")
	ErrIncompatible = errors.New("snapshot image is incompatible with this host")
)

type header struct {
	Magic        [8]byte
	Version      uint64
	Class        [32]byte
	FileSize     uint64
	BodyChecksum uint64

	Attachment, WorkingSet, Program, State, Summary Range
}

// Summary is the part of the state that the host needs to start a restore.
type Summary struct {
	Clocks
	Stages   Stages
	Listener Socket
	// DescriptorLimit is above every descriptor number that the app uses.
	DescriptorLimit int
}

// Summarize returns the summary of a valid state.
func (s *State) Summarize() Summary {
	summary := Summary{Clocks: s.Clocks, Stages: s.summarizeStages(), Listener: s.Files[s.Listener].Socket}
	for index := range s.Processes {
		for _, descriptor := range s.Processes[index].Descriptors {
			summary.DescriptorLimit = max(summary.DescriptorLimit, descriptor.Number+1)
		}
	}
	for index := range s.Files {
		for _, watch := range s.Files[index].Watches {
			summary.DescriptorLimit = max(summary.DescriptorLimit, watch.Number+1)
		}
	}
	return summary
}

// encodeHeader returns the header page, whose last 8 bytes are its checksum.
func encodeHeader(fields header) ([]byte, error) {
	page := make([]byte, headerSize-8, headerSize)
	if _, err := binary.Encode(page, binary.LittleEndian, fields); err != nil {
		return nil, err
	}
	return binary.LittleEndian.AppendUint64(page, xxhash.Sum64(page)), nil
}

func decodeHeader(page *[headerSize]byte, fileSize uint64) (header, error) {
	var fields header
	if _, err := binary.Decode(page[:], binary.LittleEndian, &fields); err != nil {
		return fields, err
	}
	if fields.Magic != magic || xxhash.Sum64(page[:headerSize-8]) != binary.LittleEndian.Uint64(page[headerSize-8:]) {
		return fields, fmt.Errorf("%w: header checksum mismatch", ErrCorrupt)
	}
	if fields.Version != Version {
		return fields, fmt.Errorf("%w: format version is %d, expected %d", ErrIncompatible, fields.Version, Version)
	}
	if class := string(bytes.TrimRight(fields.Class[:], "\x00")); class != LocalClass() {
		return fields, fmt.Errorf("%w: CPU and kernel class is %q, expected %q", ErrIncompatible, class, LocalClass())
	}
	if fields.FileSize != fileSize {
		return fields, fmt.Errorf("%w: size is %d bytes, expected %d", ErrCorrupt, fileSize, fields.FileSize)
	}
	for _, section := range []Range{fields.Attachment, fields.WorkingSet, fields.Program, fields.State, fields.Summary} {
		if !(Range{0, fileSize}).Contains(section) {
			return fields, fmt.Errorf("%w: section %d-%d is outside the file", ErrCorrupt, section.Start, section.End)
		}
	}
	return fields, nil
}
