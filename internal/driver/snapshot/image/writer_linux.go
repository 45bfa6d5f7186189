package image

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
)

// writeBufferSize lets file systems with large folios cache the image in them,
// which makes its pages cheaper to map.
const writeBufferSize = 2 << 20

// Writer writes an image sequentially. The header is written last, so a file
// that was not finished never opens. Renaming and fsync are left to the caller.
type Writer struct {
	file     *os.File
	output   *bufio.Writer // retains the first error until Flush
	checksum *xxhash.Digest
	header   header // FileSize is the current position
}

// Create creates or truncates the file at path. Only its owner can read it,
// because an app's memory contains its secrets.
func Create(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create snapshot image: %w", err)
	}
	writer := &Writer{
		file:     file,
		output:   bufio.NewWriterSize(file, writeBufferSize),
		checksum: xxhash.New(),
		header:   header{Magic: magic, Version: Version, FileSize: headerSize},
	}
	copy(writer.header.Class[:], LocalClass())
	_, _ = writer.output.Write(make([]byte, headerSize))
	return writer, nil
}

// Close releases the file. It does not finish the image.
func (w *Writer) Close() error { return w.file.Close() }

// Offset returns the position of the next byte.
func (w *Writer) Offset() uint64 { return w.header.FileSize }

// Write appends data.
func (w *Writer) Write(data []byte) (int, error) {
	w.header.FileSize += uint64(len(data))
	_, _ = w.checksum.Write(data)
	return w.output.Write(data)
}

// AlignToPage pads the file to a page boundary and returns the new Offset.
func (w *Writer) AlignToPage() uint64 {
	_, _ = w.Write(make([]byte, -w.Offset()%PageSize))
	return w.Offset()
}

// WriteAttachment stores what write produces as the image's opaque attachment.
func (w *Writer) WriteAttachment(write func(io.Writer) error) error {
	return w.writeSection(&w.header.Attachment, write)
}

// StartWorkingSet marks everything from here to the end of the program as data
// that every restore reads.
func (w *Writer) StartWorkingSet() { w.header.WorkingSet.Start = w.AlignToPage() }

func (w *Writer) writeSection(section *Range, write func(io.Writer) error) error {
	section.Start = w.Offset()
	err := write(w)
	section.End = w.Offset()
	return err
}

// Finish appends a valid state and its compiled program, writes the header and
// closes the file.
func (w *Writer) Finish(state *State, program []byte) error {
	if err := w.writeMetadata(state, program); err != nil {
		return fmt.Errorf("finish snapshot image: %w", err)
	}
	return w.Close()
}

func (w *Writer) writeMetadata(state *State, program []byte) error {
	if w.header.WorkingSet.Start == 0 {
		w.StartWorkingSet()
	}
	w.header.Program.Start = w.AlignToPage()
	_, _ = w.Write(program)
	w.header.Program.End = w.AlignToPage()
	w.header.WorkingSet.End = w.Offset()

	if err := w.writeSection(&w.header.State, func(output io.Writer) error { return gob.NewEncoder(output).Encode(state) }); err != nil {
		return err
	}
	if err := w.writeSection(&w.header.Summary, func(output io.Writer) error { return gob.NewEncoder(output).Encode(state.Summarize()) }); err != nil {
		return err
	}
	if err := w.output.Flush(); err != nil {
		return err
	}
	w.header.BodyChecksum = w.checksum.Sum64()
	page, err := encodeHeader(w.header)
	if err != nil {
		return err
	}
	_, err = w.file.WriteAt(page, 0)
	return err
}
