package http2server

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
)

// The layout of a frame header (RFC 9113, section 4.1).
const (
	frameHeaderSize = 9
	frameTypeIndex  = 3
	frameFlagsIndex = 4
)

// readBufferSize fits a typical head, which then arrives in one read and needs no deadline.
const readBufferSize = 2 << 10

// headScanner follows the frame boundaries of a client's input. net/http validates the frames.
type headScanner struct {
	header     [frameHeaderSize]byte
	headerSize int
	// remainingSize counts the bytes before the next frame header.
	remainingSize int
	// isInHead is true from the type byte of a HEADERS frame to the end of the frame with END_HEADERS.
	isInHead  bool
	headCount uint64
}

func (s *headScanner) scanInput(input []byte) {
	for len(input) > 0 {
		if s.remainingSize > 0 {
			byteCount := min(s.remainingSize, len(input))
			s.remainingSize -= byteCount
			input = input[byteCount:]
		} else {
			byteCount := copy(s.header[s.headerSize:], input)
			s.headerSize += byteCount
			input = input[byteCount:]
			if !s.isInHead && s.headerSize > frameTypeIndex && http2.FrameType(s.header[frameTypeIndex]) == http2.FrameHeaders {
				s.isInHead = true
				s.headCount++
			}
			if s.headerSize < frameHeaderSize {
				return
			}
			s.headerSize, s.remainingSize = 0, int(s.header[0])<<16|int(s.header[1])<<8|int(s.header[2])
		}
		if s.remainingSize == 0 && http2.Flags(s.header[frameFlagsIndex]).Has(http2.FlagHeadersEndHeaders) {
			s.isInHead = false
		}
	}
}

// headTimeoutReader fails when a request head stays incomplete for timeout, and
// net/http then closes the connection. No other frame may interrupt a head, so
// its stream cannot be refused alone.
type headTimeoutReader struct {
	conn    net.Conn
	input   io.Reader
	timeout time.Duration
	scanner headScanner
	// timedHead is the headCount of the head whose deadline is set, or zero.
	timedHead uint64
}

func (r *headTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.updateDeadline(); err != nil {
		return 0, err
	}
	byteCount, err := r.input.Read(buffer)
	r.scanner.scanInput(buffer[:byteCount])
	return byteCount, err
}

func (r *headTimeoutReader) updateDeadline() error {
	switch {
	case r.scanner.isInHead && r.timedHead != r.scanner.headCount:
		r.timedHead = r.scanner.headCount
		return r.conn.SetReadDeadline(time.Now().Add(r.timeout))
	case !r.scanner.isInHead && r.timedHead != 0:
		r.timedHead = 0
		return r.conn.SetReadDeadline(time.Time{})
	}
	return nil
}

type readerConn struct {
	net.Conn
	reader io.Reader
}

func (c *readerConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// applyHeadTimeout returns a connection that reads input and then conn, starting
// at the preface. It hides TLS from net/http, which serves it as h2c.
func applyHeadTimeout(conn net.Conn, input []byte, timeout time.Duration) net.Conn {
	return &readerConn{Conn: conn, reader: bufio.NewReaderSize(&headTimeoutReader{
		conn:    conn,
		input:   io.MultiReader(bytes.NewReader(input), conn),
		timeout: timeout,
		scanner: headScanner{remainingSize: len(http2.ClientPreface)},
	}, readBufferSize)}
}
