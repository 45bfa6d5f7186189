package artifactcheck

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"cirrus.example/cirrus/internal/util/background"
)

// blockSize is the unit in which file content is verified. A manifest's blobs are too large for single reads.
const blockSize = 16 << 10

// A checksum covers a name, a position and a value. A position is the offset of a block, or one of these.
const (
	positionExistence int64 = -1 - iota
	positionAttributes
	positionTarget
	positionListing
)

const wordSize = 8

// checksumSet describes all that can be read of one artifact. It detects the faults of a disk, not an attacker who can write to it.
// Its little-endian words are the number of names, a fileRecord for each, and the other checksums. Both lists are sorted by checksum.
type checksumSet []byte

// fileRecord has the modification time of a name, because a repair changes that of the file until it ends.
type fileRecord struct {
	Checksum uint64 // of positionExistence
	ModTime  int64  // in Unix nanoseconds
}

const recordWordCount = 2

func (s checksumSet) getWord(index int) uint64 { return binary.LittleEndian.Uint64(s[index*wordSize:]) }

func (s checksumSet) isWellFormed() bool {
	return len(s) >= wordSize && s.getWord(0) <= uint64((len(s)/wordSize-1)/recordWordCount)
}

// findWord searches count sorted words, of which the first has the index start and the others follow at intervals of stride.
func (s checksumSet) findWord(expected uint64, start, count, stride int) (index int, isFound bool) {
	position, isFound := sort.Find(count, func(position int) int { return cmp.Compare(expected, s.getWord(start+position*stride)) })
	return start + position*stride, isFound
}

// findModTime returns false if the artifact has no such name.
func (s checksumSet) findModTime(name string) (modTime time.Time, isFound bool) {
	index, isFound := s.findWord(computeChecksum(name, positionExistence, nil), 1, int(s.getWord(0)), recordWordCount)
	if !isFound {
		return time.Time{}, false
	}
	return time.Unix(0, int64(s.getWord(index+1))), true
}

func computeChecksum(name string, position int64, value []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(xxhash.Sum64String(name) + uint64(position))
	_, _ = digest.Write(value) // never fails
	return digest.Sum64()
}

func (s checksumSet) contains(name string, position int64, value []byte) bool {
	start := 1 + recordWordCount*int(s.getWord(0))
	_, isFound := s.findWord(computeChecksum(name, position, value), start, len(s)/wordSize-start, 1)
	return isFound
}

// encodeAttributes omits times, which Verify ignores too, and the size and permissions of a directory, which no instance sees.
func encodeAttributes(info fs.FileInfo) []byte {
	if info.IsDir() {
		return fmt.Append(nil, uint32(fs.ModeDir|0o755))
	}
	return fmt.Append(nil, uint32(info.Mode()), info.Size())
}

func encodeListing(entries []fs.DirEntry) (listing []byte) {
	for _, entry := range entries {
		listing = fmt.Appendf(listing, "%s/%d/", entry.Name(), entry.Type())
	}
	return listing
}

// checksumBuilder is one call of computeChecksums.
type checksumBuilder struct {
	directory string
	records   []fileRecord
	checksums []uint64
	block     [blockSize]byte
}

// computeChecksums must directly follow the extraction or verification of directory, while its files are in memory.
func computeChecksums(directory string) (checksumSet, error) {
	b := &checksumBuilder{directory: directory}
	if err := b.addTree("."); err != nil {
		return nil, err
	}
	slices.Sort(b.checksums)
	slices.SortFunc(b.records, func(first, second fileRecord) int { return cmp.Compare(first.Checksum, second.Checksum) })
	set, err := binary.Append(binary.LittleEndian.AppendUint64(nil, uint64(len(b.records))), binary.LittleEndian, b.records)
	if err != nil {
		return nil, err
	}
	return binary.Append(set, binary.LittleEndian, b.checksums)
}

func (b *checksumBuilder) addValue(name string, position int64, value []byte) {
	b.checksums = append(b.checksums, computeChecksum(name, position, value))
}

func (b *checksumBuilder) addTree(name string) error {
	background.Yield()
	path := filepath.Join(b.directory, name)
	info, err := os.Lstat(path)
	if err != nil {
		return err
	}
	b.records = append(b.records, fileRecord{computeChecksum(name, positionExistence, nil), info.ModTime().UnixNano()})
	b.addValue(name, positionAttributes, encodeAttributes(info))
	switch info.Mode().Type() {
	case fs.ModeSymlink:
		target, err := os.Readlink(path)
		b.addValue(name, positionTarget, []byte(target))
		return err
	case fs.ModeDir:
		entries, err := os.ReadDir(path)
		b.addValue(name, positionListing, encodeListing(entries))
		for index := 0; index < len(entries) && err == nil; index++ {
			err = b.addTree(filepath.Join(name, entries[index].Name()))
		}
		return err
	}
	return b.addBlocks(name, path, info.Size())
}

func (b *checksumBuilder) addBlocks(name, path string, size int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < size && err == nil; offset += blockSize {
		background.Yield()
		block := b.block[:min(blockSize, size-offset)]
		_, err = io.ReadFull(file, block)
		b.addValue(name, offset, block)
	}
	return errors.Join(err, file.Close())
}
