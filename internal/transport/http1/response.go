package http1

import (
	"bytes"
	"net/http"
	"strconv"
)

// Response is a parsed response head. The zero value is ready for Parse.
type Response struct {
	Head
	Status int
	Reason []byte
}

// Parse parses the response head at the start of buffer and returns its length.
// It returns 0 and no error while the head is incomplete. Errors are *ParseError.
func (r *Response) Parse(buffer []byte) (int, error) {
	const prefix = "HTTP/"
	if length := min(len(buffer), len(prefix)); string(buffer[:length]) != prefix[:length] {
		return 0, errStatusLine
	}
	scanner := newLineScanner(buffer, true)
	line, ok, err := scanner.scanLine(errStartLineTooLarge)
	if !ok {
		return 0, err
	}
	version, line, _ := bytes.Cut(line, []byte{' '})
	if err := r.parseVersion(version, errStatusLine); err != nil {
		return 0, err
	}
	status, reason, _ := bytes.Cut(line, []byte{' '})
	if len(status) != 3 || countLeading(status, &digitBytes) != 3 || status[0] == '0' || countLeading(reason, &valueBytes) != len(reason) {
		return 0, errStatusLine
	}
	r.Status, r.Reason = int(parseDigits(status)), reason
	return r.parseHeaderSection(&scanner)
}

// IsInterim reports a 1xx status other than 101: another head follows this one.
func (r *Response) IsInterim() bool {
	return r.Status < http.StatusOK && r.Status != http.StatusSwitchingProtocols
}

// AllowsBody reports whether this response can have content, whatever its fields say.
func (r *Response) AllowsBody(isHeadRequest bool) bool {
	return !isHeadRequest && r.Status >= http.StatusOK && r.Status != http.StatusNoContent && r.Status != http.StatusNotModified
}

// NewBodyDecoder returns the decoder for the bytes that follow the head. After
// status 101 it passes all bytes through until the connection closes.
func (r *Response) NewBodyDecoder(isHeadRequest bool) BodyDecoder {
	switch {
	case r.Status == http.StatusSwitchingProtocols:
		return NewCloseDelimitedDecoder()
	case !r.AllowsBody(isHeadRequest):
		return BodyDecoder{}
	case r.Chunked:
		return BodyDecoder{state: stateChunkSize}
	case r.ContentLength >= 0:
		return newLengthDecoder(r.ContentLength)
	}
	return NewCloseDelimitedDecoder()
}

// AppendStatusLine appends an HTTP/1.1 status line.
func AppendStatusLine[T []byte | string](output []byte, status int, reason T) []byte {
	output = strconv.AppendInt(append(output, "HTTP/1.1 "...), int64(status), 10)
	return append(append(append(output, ' '), reason...), '\r', '\n')
}
