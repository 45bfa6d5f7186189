package artifact

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

const (
	gzipMagic = "\x1f\x8b"
	// maxPaddingSize bounds the decompression after the end marker. tar pads to 10 KiB by default.
	maxPaddingSize = 64 << 20
)

var errNoEndMarker = fmt.Errorf("%w: the archive is truncated before its end marker", io.ErrUnexpectedEOF)

// tarStream yields the uncompressed bytes of a plain or gzipped archive.
type tarStream struct {
	input *bufio.Reader
	// decompressor is nil for a plain archive. It reads one gzip member at a time,
	// because its multistream mode fails on the zeros that bsdtar appends in a pipe.
	decompressor *gzip.Reader
}

func openTarStream(input io.Reader) (*tarStream, error) {
	stream := &tarStream{input: bufio.NewReader(input)}
	magic, err := stream.input.Peek(len(gzipMagic))
	if string(magic) == gzipMagic {
		stream.decompressor = &gzip.Reader{}
		err = stream.startGzipMember()
	}
	return stream, err
}

func (s *tarStream) startGzipMember() error {
	err := s.decompressor.Reset(s.input)
	s.decompressor.Multistream(false)
	return err
}

// Read never returns io.EOF, which archive/tar would accept in place of the end marker.
func (s *tarStream) Read(buffer []byte) (count int, err error) {
	if s.decompressor == nil {
		count, err = s.input.Read(buffer)
	} else {
		count, err = s.decompressor.Read(buffer)
		if count == 0 && errors.Is(err, io.EOF) {
			err = s.startGzipMember()
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return count, err
	case count > 0:
		return count, nil
	}
	return 0, errNoEndMarker
}

// verifyChecksum reads from the end marker to the gzip trailer.
func (s *tarStream) verifyChecksum() error {
	if s.decompressor == nil {
		return nil
	}
	return discardPadding(s.decompressor)
}

func discardPadding(input io.Reader) error {
	count, err := io.Copy(io.Discard, io.LimitReader(input, maxPaddingSize+1))
	if count > maxPaddingSize {
		return fmt.Errorf("more than %d MiB follow the end marker", maxPaddingSize>>20)
	}
	return err
}
