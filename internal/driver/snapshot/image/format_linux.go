// Package image defines the snapshot file: the saved state of a process tree,
// its memory pages and the precompiled program that restores it.
//
// An image is the logical file of a page file: page data and file contents, then the
// program, the state and a summary. The page file's metadata is a header with the
// format version, the compatibility class and the position of each section.
package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

// Version identifies the file format together with the stub's instruction set
// and the conventions between a restore and the stored program. A change to any
// of them needs a new version.
const Version = 6

var magic = [8]byte{'C', 'I', 'R', 'R', 'U', 'S', 'I', 'M'}

// Both errors mean that the snapshot must be fetched again or rebuilt.
var (
	ErrCorrupt      = pagefile.ErrCorrupt
	ErrIncompatible = errors.New("snapshot image is incompatible with this host")
)

type header struct {
	Magic   [8]byte
	Version uint64
	Class   [32]byte

	Attachment, PageHistories, Program, State, Summary Range
}

// Summary is the part of the state that the host needs to start a restore.
type Summary struct {
	Clocks
	Stages   Stages
	Listener Socket
	// HasGoScheduler is that field of any Process.
	HasGoScheduler bool
	// DescriptorLimit is above every descriptor number that the app uses.
	DescriptorLimit int
	// DeletedExecutables has the path of each Inode with IsExecutable. If there is one, the
	// restore program must start in the root of an empty file system whose mount is detached.
	DeletedExecutables []string
}

// Summarize returns the summary of a valid state.
func (s *State) Summarize() Summary {
	summary := Summary{Clocks: s.Clocks, Stages: s.summarizeStages(), Listener: s.Files[s.Listener].Socket}
	for index := range s.Processes {
		summary.HasGoScheduler = summary.HasGoScheduler || s.Processes[index].HasGoScheduler
		for _, descriptor := range s.Processes[index].Descriptors {
			summary.DescriptorLimit = max(summary.DescriptorLimit, descriptor.Number+1)
		}
	}
	for index := range s.Files {
		for _, watch := range s.Files[index].Watches {
			summary.DescriptorLimit = max(summary.DescriptorLimit, watch.Number+1)
		}
	}
	for index := range s.Inodes {
		if s.Inodes[index].IsExecutable {
			summary.DeletedExecutables = append(summary.DeletedExecutables, s.Inodes[index].Path)
		}
	}
	return summary
}

func decodeHeader(reader *pagefile.Reader) (header, error) {
	var fields header
	if _, err := binary.Decode(reader.Metadata(), binary.LittleEndian, &fields); err != nil || fields.Magic != magic {
		return fields, fmt.Errorf("%w: the file has no image header", ErrCorrupt)
	}
	if fields.Version != Version {
		return fields, fmt.Errorf("%w: format version is %d, expected %d", ErrIncompatible, fields.Version, Version)
	}
	if class := string(bytes.TrimRight(fields.Class[:], "\x00")); class != LocalClass() {
		return fields, fmt.Errorf("%w: CPU and kernel class is %q, expected %q", ErrIncompatible, class, LocalClass())
	}
	return fields, nil
}
