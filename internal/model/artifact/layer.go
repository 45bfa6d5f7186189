package artifact

import (
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// The further entry types of a layer, which has no TypeExecutable.
const (
	// TypeHardLink is another name of the file at Target, which may be in a lower layer.
	TypeHardLink EntryType = "hardlink"
	TypePipe     EntryType = "pipe"
	// TypeDevice replaces what was at its path. No instance sees it.
	TypeDevice EntryType = "device"
	// TypeWhiteout removes what lower layers have at its path.
	TypeWhiteout EntryType = "whiteout"
	// TypeOpaque removes what lower layers have in the directory at its path.
	TypeOpaque EntryType = "opaque"
)

var layerEntryTypes = []EntryType{
	TypeDirectory, TypeFile, TypeSymlink, TypeHardLink, TypePipe, TypeDevice, TypeWhiteout, TypeOpaque,
}

const (
	// PermissionMask includes the setuid, setgid and sticky bits.
	PermissionMask = 0o7777
	// minSplitBlobSize applies to a blob that ends within a file. It bounds the extents of one file.
	minSplitBlobSize = 1 << 20
)

// Layer is one changeset of an image. Its entries keep the order of the tar archive and are not resolved: a parent
// may be missing or a symbolic link, and a path may repeat. So a layer is the same on top of any other.
type Layer struct {
	// DiffID is the hexadecimal SHA-256 of the uncompressed archive. It is empty for the layer of a directory.
	DiffID  string
	Entries []LayerEntry
	// Blobs, concatenated, are the contents of the regular files in the order of Entries.
	Blobs []Blob
}

// LayerEntry is one member of a layer's archive.
type LayerEntry struct {
	// Path is relative and clean, or "." for the root.
	Path   RawPath   `json:"path"`
	Type   EntryType `json:"type"`
	Size   int64     `json:"size,omitempty"`
	Target RawPath   `json:"target,omitempty"`
	// Mode has the bits in PermissionMask.
	Mode    uint32 `json:"mode,omitempty"`
	UserID  uint32 `json:"uid,omitempty"`
	GroupID uint32 `json:"gid,omitempty"`
	// ModTime is in nanoseconds since the Unix epoch.
	ModTime int64 `json:"mtime,omitempty"`
}

// RawPath is a path that need not be UTF-8. In JSON, "%" and each invalid byte are percent-encoded.
type RawPath string

// MarshalText implements encoding.TextMarshaler.
func (p RawPath) MarshalText() ([]byte, error) {
	text := make([]byte, 0, len(p))
	for rest := string(p); rest != ""; {
		character, size := utf8.DecodeRuneInString(rest)
		if character == '%' || (character == utf8.RuneError && size == 1) {
			text = fmt.Appendf(text, "%%%02X", rest[0])
		} else {
			text = append(text, rest[:size]...)
		}
		rest = rest[size:]
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *RawPath) UnmarshalText(text []byte) error {
	decoded, err := url.PathUnescape(string(text))
	*p = RawPath(decoded)
	return err
}

type layerEntryList []LayerEntry

// UnmarshalJSON implements json.Unmarshaler.
func (l *layerEntryList) UnmarshalJSON(text []byte) (err error) {
	*l, err = decodeList(text, "entries", MaxEntryCount, LayerEntry.validate)
	return err
}

type encodedLayer struct {
	header
	DiffID  string         `json:"diff_id,omitempty"`
	Entries layerEntryList `json:"entries"`
	Blobs   blobList       `json:"blobs"`
}

func parseLayer(content []byte) (*Layer, error) {
	var decoded encodedLayer
	if err := unmarshalManifest(content, &decoded); err != nil {
		return nil, err
	}
	layer := &Layer{DiffID: decoded.DiffID, Entries: decoded.Entries, Blobs: decoded.Blobs}
	if layer.DiffID != "" {
		if err := ValidateDigest(layer.DiffID); err != nil {
			return nil, fmt.Errorf("layer manifest: diff_id: %w", err)
		}
	}
	if err := layer.validateSizes(); err != nil {
		return nil, fmt.Errorf("layer manifest: %w", err)
	}
	return layer, nil
}

// Encode returns the manifest, whose digest names the layer.
func (l *Layer) Encode() ([]byte, error) {
	return marshalManifest(encodedLayer{header{imageManifestVersion, kindLayer}, l.DiffID, l.Entries, l.Blobs})
}

// ComputeSize returns the total size of the files in bytes.
func (l *Layer) ComputeSize() (size int64) {
	for _, entry := range l.Entries {
		size += entry.Size
	}
	return size
}

func (l *Layer) validateSizes() error {
	fileSize := l.ComputeSize()
	if err := checkLayerLimits(len(l.Entries), fileSize); err != nil {
		return err
	}
	var blobEnd, fileEnd int64
	entries := l.Entries
	for _, blob := range l.Blobs {
		for blobEnd += blob.Size; fileEnd < blobEnd && len(entries) > 0; entries = entries[1:] {
			fileEnd += entries[0].Size
		}
		if fileEnd > blobEnd && blob.Size < minSplitBlobSize {
			return fmt.Errorf("blob %s ends within a file, and has %d bytes, below the minimum of %d",
				blob.Digest, blob.Size, minSplitBlobSize)
		}
	}
	if blobEnd != fileSize {
		return fmt.Errorf("the blobs have %d bytes, but the files have %d", blobEnd, fileSize)
	}
	return nil
}

func checkLayerLimits(entryCount int, totalSize int64) error {
	if entryCount > MaxEntryCount {
		return fmt.Errorf("the layer has more than the maximum of %d files and directories", MaxEntryCount)
	}
	return CheckImageLimits(entryCount, totalSize)
}

func (e LayerEntry) validate() error {
	if err := validateLayerPath(string(e.Path)); err != nil {
		return err
	}
	hasTarget := e.Type == TypeSymlink || e.Type == TypeHardLink
	switch {
	case !slices.Contains(layerEntryTypes, e.Type):
		return fmt.Errorf("path %.200q has the unknown type %.20q", e.Path, e.Type)
	case e.Path == "." && e.Type != TypeDirectory && e.Type != TypeOpaque:
		return fmt.Errorf("the root has the type %s, expected %s", e.Type, TypeDirectory)
	case e.Size < 0 || (e.Size > 0 && e.Type != TypeFile):
		return fmt.Errorf("%s %.200q has the invalid size %d", e.Type, e.Path, e.Size)
	case e.Mode&^PermissionMask != 0:
		return fmt.Errorf("%s %.200q has the invalid mode %#o", e.Type, e.Path, e.Mode)
	case hasTarget != (e.Target != "") || len(e.Target) > maxPathLength || strings.ContainsRune(string(e.Target), 0):
		return fmt.Errorf("%s %.200q has the invalid target %.80q", e.Type, e.Path, e.Target)
	case e.Type == TypeHardLink:
		return validateLayerPath(string(e.Target))
	}
	return CheckImageLimits(0, e.Size)
}

func validateLayerPath(name string) error {
	switch {
	case len(name) > maxPathLength:
		return fmt.Errorf("path %.80q... has %d bytes, above the maximum of %d", name, len(name), maxPathLength)
	case strings.HasPrefix(name+"/", "../"):
		return fmt.Errorf("path %.200q leaves the root of the image", name)
	case name != path.Clean(name) || path.IsAbs(name) || strings.ContainsRune(name, 0):
		return fmt.Errorf("path %.200q is not a clean relative path", name)
	}
	for element := range strings.SplitSeq(name, "/") {
		if len(element) > maxFileNameLength {
			return fmt.Errorf("path %.80q... has a name of %d bytes, above the maximum of %d", name, len(element), maxFileNameLength)
		}
	}
	return nil
}

// ConvertToLayer returns a source that uploads the same blobs as a layer, for Image.Directory.
// The entries have the modes and times that Extract would give them.
func (s *Source) ConvertToLayer() (*Source, error) {
	newestTime := s.Manifest.findNewestTime()
	layer := &Layer{Blobs: s.Manifest.Blobs, Entries: []LayerEntry{{Path: ".", Type: TypeDirectory, Mode: 0o755, ModTime: newestTime}}}
	for _, entry := range s.Manifest.Entries {
		converted := LayerEntry{Path: RawPath(entry.Path), Type: entry.Type, Target: RawPath(entry.Target), Mode: 0o755, ModTime: newestTime}
		if entry.isRegular() {
			converted.Type, converted.Size, converted.ModTime = TypeFile, entry.Size, entry.ModTime
			converted.Mode = uint32(entry.getFileMode())
		}
		layer.Entries = append(layer.Entries, converted)
	}
	if err := checkLayerLimits(len(layer.Entries), 0); err != nil {
		return nil, err
	}
	content, err := layer.Encode()
	converted := *s
	converted.Digest, converted.manifestContent = ComputeDigest(content), content
	return &converted, err
}
