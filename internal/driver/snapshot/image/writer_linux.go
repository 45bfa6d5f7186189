package image

import (
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

// Writer writes an image sequentially.
type Writer struct {
	*pagefile.Writer
	header header
}

// Create creates or truncates the file at path.
func Create(path string, key pagefile.Key) (*Writer, error) {
	file, err := pagefile.Create(path, key)
	if err != nil {
		return nil, fmt.Errorf("create snapshot image: %w", err)
	}
	writer := &Writer{file, header{Magic: magic, Version: Version}}
	copy(writer.header.Class[:], LocalClass())
	return writer, nil
}

// WriteAttachment stores what write produces as the image's opaque attachment.
func (w *Writer) WriteAttachment(write func(io.Writer) error) error {
	return w.writeSection(&w.header.Attachment, write)
}

// WritePageHistories stores the result of ReadPageHistories. Finish returns its error.
func (w *Writer) WritePageHistories(histories []byte) {
	w.header.PageHistories.Start = w.AlignToPage()
	w.SetTier(pagefile.Cold)
	_, _ = w.Write(histories)
	w.header.PageHistories.End = w.Offset()
}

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
	return nil
}

func (w *Writer) writeMetadata(state *State, program []byte) error {
	w.header.Program.Start = w.AlignToPage()
	w.SetTier(pagefile.Startup)
	_, _ = w.Write(program) // Finish returns the error
	w.header.Program.End = w.AlignToPage()
	w.SetTier(pagefile.Cold)

	if err := w.writeSection(&w.header.State, func(output io.Writer) error { return gob.NewEncoder(output).Encode(state) }); err != nil {
		return err
	}
	if err := w.writeSection(&w.header.Summary, func(output io.Writer) error { return gob.NewEncoder(output).Encode(state.Summarize()) }); err != nil {
		return err
	}
	encoded, err := binary.Append(nil, binary.LittleEndian, &w.header)
	if err != nil {
		return err
	}
	return w.Writer.Finish(encoded)
}
