// Package reservedfile stores a small value in disk space that it has allocated in advance, so that
// a write succeeds on a full disk. A copy-on-write file system needs new blocks regardless.
//
// Writes alternate between two files, so a crash during one leaves the previous value in the other.
package reservedfile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

// headerFormat has the format's version, the generation, and the content's length and CRC-32.
const headerFormat = "cirrus-reserved 1 %d %d %08x\n"

// ErrCorrupt means that neither file has an intact value.
var ErrCorrupt = errors.New("checksum mismatch")

// File is not safe for concurrent use.
type File struct {
	paths      [2]string
	size       int64
	generation uint64 // of content; its parity selects the path
	content    []byte
	isReserved bool
}

// Open reads the files path.0 and path.1, and tries to reserve size bytes in each.
// The result is usable after an error too, and then has no content.
func Open(path string, size int64) (*File, error) {
	f := &File{paths: [2]string{path + ".0", path + ".1"}, size: size}
	var err error
	for _, path := range f.paths {
		generation, content, readError := readCopy(path)
		if err = errors.Join(err, readError); generation > f.generation {
			f.generation, f.content = generation, content
		}
	}
	f.reserveSpace()
	if f.generation > 0 {
		return f, nil
	}
	return f, err
}

// readCopy returns generation zero for a file that has never been written.
func readCopy(path string) (generation uint64, content []byte, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && (len(data) == 0 || data[0] == 0) {
		return 0, nil, nil
	}
	if err != nil {
		return 0, nil, err
	}
	var length, checksum uint32
	reader := bytes.NewBuffer(data)
	_, err = fmt.Fscanf(reader, headerFormat, &generation, &length, &checksum)
	if content = reader.Next(int(length)); err != nil || len(content) != int(length) || crc32.ChecksumIEEE(content) != checksum {
		return 0, nil, fmt.Errorf("read %s: %w", path, ErrCorrupt)
	}
	return generation, bytes.Clone(content), nil
}

// reserveSpace can fail only on a disk that is already full or unwritable. The next Write repeats it.
func (f *File) reserveSpace() {
	if !f.isReserved {
		err := errors.Join(extendFile(f.paths[0], f.size), extendFile(f.paths[1], f.size))
		f.isReserved = err == nil && atomicfile.SyncDirectory(filepath.Dir(f.paths[0])) == nil
	}
}

// extendFile writes zeros, since the first write to a range from fallocate can need blocks for metadata.
func extendFile(path string, size int64) error {
	var offset int64
	if info, err := os.Stat(path); err == nil {
		offset = info.Size()
	}
	if offset >= size {
		return nil
	}
	return writeAt(path, make([]byte, size-offset), offset)
}

func writeAt(path string, data []byte, offset int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

// GetContent returns the stored value. The caller must not modify it.
func (f *File) GetContent() []byte { return f.content }

// Write durably replaces the value, unless it is equal to content, which it retains.
// A value above the reserved size needs free space.
func (f *File) Write(content []byte) error {
	if f.reserveSpace(); bytes.Equal(content, f.content) {
		return nil
	}
	generation := f.generation + 1
	header := fmt.Appendf(nil, headerFormat, generation, len(content), crc32.ChecksumIEEE(content))
	if err := writeAt(f.paths[generation%2], append(header, content...), 0); err != nil {
		return err
	}
	f.generation, f.content = generation, content
	return nil
}
