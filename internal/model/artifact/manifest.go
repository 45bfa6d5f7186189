package artifact

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	manifestVersion = 1
	// Linux limits.
	maxPathLength     = 4095
	maxFileNameLength = 255
	// maxNewPathLength leaves 1 KiB of maxPathLength for the directory into which a host
	// extracts. It applies to uploads only, because stored manifests may have longer paths.
	maxNewPathLength = 3071
)

// EntryType is the kind of a directory entry. Owners and other mode bits are not stored.
type EntryType string

// The entry types.
const (
	TypeDirectory  EntryType = "directory"
	TypeFile       EntryType = "file"
	TypeExecutable EntryType = "executable"
	TypeSymlink    EntryType = "symlink"
)

// Entry is one file, directory or symbolic link.
type Entry struct {
	// Path is relative and slash-separated. Its parent is an earlier entry.
	Path   string    `json:"path"`
	Type   EntryType `json:"type"`
	Size   int64     `json:"size,omitempty"`
	Target string    `json:"target,omitempty"`
	// ModTime is in nanoseconds since the Unix epoch. Only regular files have one: a
	// directory's time also changes with its excluded files, and would change the digest.
	ModTime int64 `json:"mtime,omitempty"`
}

// encodeModTime saturates outside the years 1678 to 2262, where UnixNano overflows.
func encodeModTime(modTime time.Time) int64 {
	return modTime.Sub(time.Unix(0, 0)).Nanoseconds()
}

func (e Entry) isRegular() bool {
	return e.Type == TypeFile || e.Type == TypeExecutable
}

// Blob identifies one part of the concatenated file contents.
type Blob struct {
	Digest string `json:"digest"`
	Size   int64  `json:"size"`
}

// Manifest lists an artifact's entries and blobs.
type Manifest struct {
	Version int     `json:"version"`
	Entries []Entry `json:"entries"`
	Blobs   []Blob  `json:"blobs"`
}

// FetchManifest returns the validated manifest of the artifact with the given digest.
func FetchManifest(ctx context.Context, fetch FetchFunc, digest string) (*Manifest, error) {
	content, err := fetch(ctx, digest)
	if err != nil {
		return nil, err
	}
	return ParseManifest(content)
}

// ParseManifest returns the Description.Manifest of an untrusted artifact of any kind.
func ParseManifest(content []byte) (*Manifest, error) {
	description, err := Parse(content)
	return description.Manifest, err
}

func parseDirectoryManifest(content []byte) (*Manifest, error) {
	var decoded struct {
		Version int       `json:"version"`
		Entries entryList `json:"entries"`
		Blobs   blobList  `json:"blobs"`
	}
	if err := unmarshalManifest(content, &decoded); err != nil {
		return nil, err
	}
	manifest := Manifest{Version: decoded.Version, Entries: decoded.Entries, Blobs: decoded.Blobs}
	if err := manifest.validate(); err != nil {
		return nil, fmt.Errorf("artifact manifest: %w", err)
	}
	return &manifest, nil
}

func unmarshalManifest(content []byte, target any) error {
	if err := json.Unmarshal(content, target); err != nil {
		// The error for a number quotes all of its digits.
		return fmt.Errorf("parse artifact manifest: %.500s", err.Error())
	}
	return nil
}

func (m *Manifest) encode() ([]byte, error) {
	if err := m.validate(); err != nil {
		return nil, err
	}
	return marshalManifest(m)
}

func marshalManifest(manifest any) ([]byte, error) {
	content, err := json.Marshal(manifest)
	if err := cmp.Or(err, checkListSize(len(content))); err != nil {
		return nil, err
	}
	return content, nil
}

func checkListSize(size int) error {
	if size > MaxBlobSize {
		return fmt.Errorf("the list of files is larger than the maximum of %d MiB", MaxBlobSize>>20)
	}
	return nil
}

// ComputeSize returns the total size of the files in bytes.
func (m *Manifest) ComputeSize() int64 {
	var size int64
	for _, entry := range m.Entries {
		size += entry.Size
	}
	return size
}

func (m *Manifest) validate() error {
	if m.Version != manifestVersion {
		return fmt.Errorf("version %d is not supported, expected %d", m.Version, manifestVersion)
	}
	// Every parent is a directory entry and paths are unique, so extraction never
	// writes through a symbolic link.
	types := make(map[string]EntryType, len(m.Entries)+1)
	types["."] = TypeDirectory
	for _, entry := range m.Entries {
		if err := entry.validate(); err != nil {
			return err
		}
		if types[entry.Path] != "" {
			return fmt.Errorf("path %q occurs twice", entry.Path)
		}
		if types[path.Dir(entry.Path)] != TypeDirectory {
			return fmt.Errorf("the parent of path %q is not an earlier directory entry", entry.Path)
		}
		types[entry.Path] = entry.Type
	}
	fileSize := m.ComputeSize()
	if err := checkLimits(len(m.Entries), fileSize); err != nil {
		return err
	}
	var blobSize int64
	for _, blob := range m.Blobs {
		if err := blob.validate(); err != nil {
			return err
		}
		blobSize += blob.Size
	}
	if blobSize != fileSize {
		return fmt.Errorf("the blobs have %d bytes, but the files have %d", blobSize, fileSize)
	}
	return nil
}

func (b Blob) validate() error {
	if err := ValidateDigest(b.Digest); err != nil {
		return err
	}
	if b.Size <= 0 || b.Size > maxChunkSize {
		return fmt.Errorf("size %d of blob %s is outside the range 1 to %d", b.Size, b.Digest, maxChunkSize)
	}
	return nil
}

func (e Entry) validate() error {
	switch {
	case len(e.Path) > maxPathLength || len(path.Base(e.Path)) > maxFileNameLength:
		return fmt.Errorf("path %.80q... is too long", e.Path)
	case !fs.ValidPath(e.Path) || strings.ContainsRune(e.Path, 0):
		return fmt.Errorf("path %q is not a relative UTF-8 path inside the artifact", e.Path)
	case !e.isRegular() && e.Type != TypeDirectory && e.Type != TypeSymlink:
		return fmt.Errorf("path %q has the unknown type %.20q", e.Path, e.Type)
	case e.Size < 0 || e.Size > MaxTotalSize || (e.Size > 0 && !e.isRegular()):
		return fmt.Errorf("%s %q has the invalid size %d", e.Type, e.Path, e.Size)
	case (e.Type == TypeSymlink) != (e.Target != "") || len(e.Target) > maxPathLength || strings.ContainsRune(e.Target, 0):
		return fmt.Errorf("%s %q has the invalid target %.80q", e.Type, e.Path, e.Target)
	case !utf8.ValidString(e.Target): // JSON would replace the invalid bytes.
		return fmt.Errorf("%s %q has the target %.80q, which is not UTF-8", e.Type, e.Path, e.Target)
	}
	return nil
}

func checkNewPath(entryPath string) error {
	if len(entryPath) > maxNewPathLength {
		return fmt.Errorf("path %.80q... has %d bytes in %d levels, above the maximum of %d bytes", entryPath, len(entryPath), strings.Count(entryPath, "/")+1, maxNewPathLength)
	}
	return nil
}

func checkLimits(entryCount int, totalSize int64) error {
	if entryCount > MaxEntryCount {
		return fmt.Errorf("the app has more than the maximum of %d files and directories", MaxEntryCount)
	}
	if totalSize > MaxTotalSize {
		return fmt.Errorf("the app is larger than the maximum of %d GiB", MaxTotalSize>>30)
	}
	return nil
}

// segment is the part of a file that one blob contains.
type segment struct {
	entry          *Entry
	offset, length int64
	// listedFile, if not nil, is the version of the file that a read must find.
	listedFile fs.FileInfo
}

// listSegments returns the segments of each blob. The sizes of blobs and files must agree.
func (m *Manifest) listSegments() [][]segment {
	segments := make([][]segment, len(m.Blobs))
	entryIndex, offset := 0, int64(0)
	for blobIndex, blob := range m.Blobs {
		for remaining := blob.Size; remaining > 0; {
			entry := &m.Entries[entryIndex]
			if offset == entry.Size {
				entryIndex, offset = entryIndex+1, 0
				continue
			}
			length := min(remaining, entry.Size-offset)
			segments[blobIndex] = append(segments[blobIndex], segment{entry: entry, offset: offset, length: length})
			offset += length
			remaining -= length
		}
	}
	return segments
}
