package artifact

import (
	"archive/tar"
	"bufio"
	"cmp"
	"compress/bzip2"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

const (
	zstdMagic = "\x28\xb5\x2f\xfd"
	// skippableMagic follows a byte from 0x50 to 0x5f in a zstd frame without content, with which pzstd begins.
	skippableMagic = "\x2a\x4d\x18"
	xzMagic        = "\xfd7zXZ\x00"
	// bzip2Magic follows "BZh" and a digit, which alone could begin the name of a tar member.
	bzip2Magic = "1AY&SY"
	// maxWindowSize is the default limit of the zstd program, and the window of `zstd --long`.
	maxWindowSize = 128 << 20

	whiteoutPrefix = ".wh."
	opaqueName     = ".wh..wh..opq"
	// aufsPrefix begins the names of AUFS's own files, which old layers have in their root.
	aufsPrefix = ".wh..wh."
)

var typesByFlag = map[byte]EntryType{
	tar.TypeDir: TypeDirectory, tar.TypeReg: TypeFile, tar.TypeCont: TypeFile, tar.TypeGNUSparse: TypeFile,
	tar.TypeSymlink: TypeSymlink, tar.TypeLink: TypeHardLink, tar.TypeFifo: TypePipe,
	tar.TypeChar: TypeDevice, tar.TypeBlock: TypeDevice,
}

// LayerSink receives the parts of a layer from ImportLayer. An error ends the import.
type LayerSink struct {
	// PutBlob receives uncompressed content, which it must not retain.
	PutBlob func(digest string, content []byte) error
	// CountEntry, if set, is called with the size of each entry before its content is read.
	CountEntry func(size int64) error
}

// layerImporter holds the list of entries and one blob in memory.
type layerImporter struct {
	sink        LayerSink
	entries     []LayerEntry
	content     blobWriter
	memberCount int
	nameSize    int
	totalSize   int64
}

// ImportLayer converts an OCI layer, which is a tar archive that is plain or compressed with gzip or
// zstd. Only the caller's comparison of Layer.DiffID proves that the archive was complete and intact.
func ImportLayer(input io.Reader, sink LayerSink) (*Layer, error) {
	uncompressed, err := Decompress(input)
	if err != nil {
		return nil, err
	}
	defer uncompressed.Close()
	hash := sha256.New()
	stream := io.TeeReader(uncompressed, hash)
	importer := &layerImporter{sink: sink, content: blobWriter{putBlob: sink.PutBlob}}
	if err := importer.readMembers(tar.NewReader(stream)); err != nil {
		return nil, err
	}
	if err := discardPadding(stream); err != nil {
		return nil, err
	}
	return &Layer{DiffID: hex.EncodeToString(hash.Sum(nil)), Entries: importer.entries, Blobs: importer.content.blobs}, nil
}

// Decompress recognizes gzip, zstd and bzip2 by their first bytes, and passes any other input through.
func Decompress(input io.Reader) (io.ReadCloser, error) {
	buffered := bufio.NewReaderSize(input, readBufferSize)
	peeked, err := buffered.Peek(4 + len(bzip2Magic))
	switch prefix := string(peeked); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case strings.HasPrefix(prefix, gzipMagic):
		return gzip.NewReader(buffered)
	case strings.HasPrefix(prefix, "BZh") && strings.HasSuffix(prefix, bzip2Magic):
		return io.NopCloser(bzip2.NewReader(buffered)), nil
	case strings.HasPrefix(prefix, xzMagic):
		return nil, errors.New("it is compressed with xz; decompress it, or use gzip, zstd or bzip2")
	case strings.HasPrefix(prefix, zstdMagic), prefix != "" && prefix[0]>>4 == 5 && strings.HasPrefix(prefix[1:], skippableMagic):
		decoder, err := zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowSize))
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(buffered), nil
}

func (l *layerImporter) readMembers(archive *tar.Reader) error {
	for {
		member, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return l.content.flushBlob()
		}
		if err == nil {
			err = l.addMember(member, archive)
		}
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		}
		if err != nil {
			return err
		}
	}
}

func (l *layerImporter) addMember(member *tar.Header, content io.Reader) error {
	// Omitted members count too, so that every archive ends quickly.
	l.memberCount++
	l.totalSize += min(max(member.Size, 0), MaxTotalSize+1)
	l.nameSize += len(member.Name) + len(member.Linkname)
	if err := cmp.Or(checkLayerLimits(l.memberCount, l.totalSize), checkListSize(l.nameSize)); err != nil {
		return err
	}
	entry, err := describeMember(member)
	if err != nil || entry.Type == "" {
		return err
	}
	if err := entry.validate(); err != nil {
		return err
	}
	if l.sink.CountEntry != nil {
		if err := l.sink.CountEntry(entry.Size); err != nil {
			return err
		}
	}
	l.entries = append(l.entries, entry)
	return l.content.addFile(Entry{Path: string(entry.Path), Size: entry.Size}, content)
}

// describeMember returns an entry without Type for a member that is omitted.
func describeMember(member *tar.Header) (LayerEntry, error) {
	name := cleanLayerPath(member.Name)
	parent, baseName := path.Split(name)
	hiddenName, isWhiteout := strings.CutPrefix(baseName, whiteoutPrefix)
	switch {
	case member.Typeflag == tar.TypeXGlobalHeader:
		return LayerEntry{}, nil
	case baseName == opaqueName:
		return LayerEntry{Path: RawPath(path.Clean(parent)), Type: TypeOpaque}, nil
	case strings.HasPrefix(name, aufsPrefix):
		return LayerEntry{}, nil
	case isWhiteout && (hiddenName == "" || hiddenName == "." || hiddenName == ".."):
		return LayerEntry{}, fmt.Errorf("whiteout %.200q names no file", member.Name)
	case isWhiteout:
		return LayerEntry{Path: RawPath(parent + hiddenName), Type: TypeWhiteout}, nil
	}
	entry := LayerEntry{
		Path: RawPath(name), Type: typesByFlag[member.Typeflag], Mode: uint32(member.Mode & PermissionMask),
		UserID: encodeID(member.Uid), GroupID: encodeID(member.Gid), ModTime: encodeModTime(member.ModTime),
	}
	switch entry.Type {
	case "":
		return LayerEntry{}, fmt.Errorf("path %.200q has the unknown tar type %q", member.Name, member.Typeflag)
	case TypeFile:
		entry.Size = member.Size
	case TypeSymlink:
		entry.Target = RawPath(strings.Clone(member.Linkname))
	case TypeHardLink:
		entry = LayerEntry{Path: entry.Path, Type: TypeHardLink, Target: RawPath(cleanLayerPath(member.Linkname))}
	}
	return entry, nil
}

// cleanLayerPath keeps a leading "..", which validateLayerPath refuses. It returns
// a copy, because archive/tar returns substrings of a PAX header, which has up to 1 MiB.
func cleanLayerPath(name string) string {
	return strings.Clone(path.Clean(strings.TrimLeft(name, "/")))
}

func encodeID(id int) uint32 {
	return uint32(min(uint64(id), math.MaxUint32))
}
