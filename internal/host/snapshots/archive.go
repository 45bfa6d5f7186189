package snapshots

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"
)

// holeSize is the granularity at which a received file is kept sparse.
const holeSize = 256 << 10

var zeroBlock [holeSize]byte

// WriteArchive writes the files of a snapshot directory as an S2-compressed tar stream.
func WriteArchive(output io.Writer, directory string) error {
	compressor := s2.NewWriter(output, s2.WriterConcurrency(1), s2.WriterBlockSize(holeSize))
	archive := tar.NewWriter(compressor)
	if err := archive.AddFS(os.DirFS(directory)); err != nil {
		return err
	}
	return errors.Join(archive.Close(), compressor.Close())
}

// ExtractArchive is the inverse of WriteArchive. It fsyncs each file.
func ExtractArchive(input io.Reader, directory string) error {
	archive := tar.NewReader(s2.NewReader(input, s2.ReaderMaxBlockSize(holeSize)))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("read snapshot archive: %w", err)
		}
		if header.Typeflag != tar.TypeReg || header.Name != filepath.Base(header.Name) {
			return fmt.Errorf("snapshot archive entry %q is not a regular file at the top level", header.Name)
		}
		file, err := os.OpenFile(filepath.Join(directory, header.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		err = errors.Join(copySparse(file, archive, header.Size), file.Chmod(header.FileInfo().Mode().Perm()), file.Sync(), file.Close())
		if err != nil {
			return fmt.Errorf("extract snapshot file %q: %w", header.Name, err)
		}
	}
}

func copySparse(file *os.File, input io.Reader, size int64) error {
	buffer := make([]byte, holeSize)
	for offset := int64(0); offset < size; offset += holeSize {
		block := buffer[:min(size-offset, holeSize)]
		if _, err := io.ReadFull(input, block); err != nil {
			return err
		}
		if bytes.Equal(block, zeroBlock[:len(block)]) {
			continue
		}
		if _, err := file.WriteAt(block, offset); err != nil {
			return err
		}
	}
	return file.Truncate(size)
}
