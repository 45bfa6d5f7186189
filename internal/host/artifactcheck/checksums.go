package artifactcheck

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"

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

const checksumSize = 8

// checksumSet has the checksums of all that can be read of one artifact, sorted and in little-endian
// order. It detects the faults of a disk, not an attacker who can write to it.
type checksumSet []byte

func computeChecksum(name string, position int64, value []byte) uint64 {
	var digest xxhash.Digest
	digest.ResetWithSeed(xxhash.Sum64String(name) + uint64(position))
	_, _ = digest.Write(value) // never fails
	return digest.Sum64()
}

func (s checksumSet) contains(name string, position int64, value []byte) bool {
	checksum, count := computeChecksum(name, position, value), len(s)/checksumSize
	getChecksum := func(index int) uint64 { return binary.LittleEndian.Uint64(s[index*checksumSize:]) }
	index := sort.Search(count, func(index int) bool { return getChecksum(index) >= checksum })
	return index < count && getChecksum(index) == checksum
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
	return binary.Append(nil, binary.LittleEndian, b.checksums)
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
	b.addValue(name, positionExistence, nil)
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
