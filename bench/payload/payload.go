// Package payload derives message bodies from request IDs, so that a client and
// the test app can each verify every byte that the other sent.
package payload

import (
	"bytes"
	"crypto/sha3"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// patternLength is prime, so a body shifted by any buffer size does not match.
const patternLength = 65521

var pattern = generatePattern()

// generatePattern uses only letters, so that a body is also valid inside a server-sent event.
func generatePattern() []byte {
	letters := sha3.SumSHAKE128(nil, patternLength) // A generator of math/rand would select boot mode for the test app.
	for index, value := range letters {
		letters[index] = 'a' + value%26
	}
	return letters
}

// Body is the not yet consumed part of the body that belongs to an ID. Reading
// produces it; writing compares the written bytes with it.
type Body struct {
	offset    int
	remaining int64
}

// NewBody returns the body of size bytes that belongs to id.
func NewBody(id string, size int64) *Body {
	return &Body{offset: int(crc32.ChecksumIEEE([]byte(id)) % patternLength), remaining: size}
}

func (b *Body) takeBytes(limit int) []byte {
	count := int(min(int64(limit), int64(patternLength-b.offset), b.remaining))
	part := pattern[b.offset : b.offset+count]
	b.offset = (b.offset + count) % patternLength
	b.remaining -= int64(count)
	return part
}

func (b *Body) Read(buffer []byte) (int, error) {
	if b.remaining == 0 {
		return 0, io.EOF
	}
	return copy(buffer, b.takeBytes(len(buffer))), nil
}

// WriteTo writes the body without a copy buffer.
func (b *Body) WriteTo(writer io.Writer) (total int64, err error) {
	for b.remaining > 0 && err == nil {
		var count int
		count, err = writer.Write(b.takeBytes(patternLength))
		total += int64(count)
	}
	return total, err
}

// ErrMismatch means that a body had other bytes than expected, or ended cleanly at another length.
var ErrMismatch = errors.New("body differs from the expected payload")

func (b *Body) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		expected := b.takeBytes(len(rest))
		if len(expected) == 0 || !bytes.HasPrefix(rest, expected) {
			return 0, ErrMismatch
		}
		rest = rest[len(expected):]
	}
	return len(data), nil
}

// Close returns ErrMismatch unless the whole body has been written.
func (b *Body) Close() error {
	if b.remaining != 0 {
		return fmt.Errorf("%w: %d bytes are missing", ErrMismatch, b.remaining)
	}
	return nil
}

// Verify reads reader to its end and compares it with the body of id and size.
func Verify(reader io.Reader, id string, size int64) error {
	body := NewBody(id, size)
	if _, err := io.CopyBuffer(body, reader, make([]byte, min(size+1, patternLength))); err != nil {
		return err
	}
	return body.Close()
}
