package http1

import (
	"bytes"
	"strconv"
)

// maxChunkLineSize bounds a chunk size line with its extensions, which are discarded.
const maxChunkLineSize = 4096

type bodyState uint8

const (
	stateDone bodyState = iota
	stateFixedLength
	stateCloseDelimited
	stateChunkSize
	stateChunkWhitespace // between the size and a semicolon
	stateChunkExtension
	stateChunkSizeLF
	stateChunkData
	stateChunkDataCR
	stateChunkDataLF
	stateTrailers
	stateFinalLF
)

// BodyDecoder removes the framing from one message body. It retains no input
// except trailers, and accepts the input in pieces of any size. The zero value
// decodes an absent body.
type BodyDecoder struct {
	remaining  int64   // payload bytes left in the body or the current chunk
	trailers   *[]byte // allocated only for a body that has trailers
	lineLength uint16  // bytes of the current chunk size line
	state      bodyState
}

// NewCloseDelimitedDecoder returns a decoder that passes every byte through.
func NewCloseDelimitedDecoder() BodyDecoder { return BodyDecoder{state: stateCloseDelimited} }

func newLengthDecoder(length int64) BodyDecoder {
	if length <= 0 {
		return BodyDecoder{}
	}
	return BodyDecoder{state: stateFixedLength, remaining: length}
}

// IsDone reports whether the whole body has been decoded. It is never true for
// a close-delimited body.
func (d *BodyDecoder) IsDone() bool { return d.state == stateDone }

// IsCloseDelimited reports whether the body ends where the connection does.
func (d *BodyDecoder) IsCloseDelimited() bool { return d.state == stateCloseDelimited }

// Trailers returns the validated trailer field lines of a finished body, each
// ending in CRLF, or nil. Fields that are not of kind FieldOther are removed.
func (d *BodyDecoder) Trailers() []byte {
	if d.trailers == nil || !d.IsDone() {
		return nil
	}
	return *d.trailers
}

// Decode consumes a prefix of input and returns the payload within it, which is
// a subslice of input and may be empty. Call it again with input[consumed:]
// until that is empty or IsDone. Errors are *ParseError.
func (d *BodyDecoder) Decode(input []byte) (payload []byte, consumed int, err error) {
	for ; consumed < len(input) && d.state != stateDone; consumed++ {
		switch d.state {
		case stateCloseDelimited:
			return input, len(input), nil
		case stateFixedLength:
			payload = d.takePayload(input, stateDone)
			return payload, len(payload), nil
		case stateChunkData:
			payload = d.takePayload(input[consumed:], stateChunkDataCR)
			return payload, consumed + len(payload), nil
		case stateChunkSize, stateChunkWhitespace, stateChunkExtension, stateChunkSizeLF:
			err = d.decodeSizeByte(input[consumed])
		case stateChunkDataCR:
			err = d.expectByte(input[consumed], '\r', stateChunkDataLF)
		case stateChunkDataLF:
			err = d.expectByte(input[consumed], '\n', stateChunkSize)
		case stateTrailers:
			err = d.decodeTrailerByte(input[consumed])
		case stateFinalLF:
			err = d.expectByte(input[consumed], '\n', stateDone)
		}
		if err != nil {
			return nil, consumed, err
		}
	}
	return nil, consumed, nil
}

func (d *BodyDecoder) takePayload(input []byte, nextState bodyState) []byte {
	payload := input[:min(int64(len(input)), d.remaining)]
	if d.remaining -= int64(len(payload)); d.remaining == 0 {
		d.state = nextState
	}
	return payload
}

func (d *BodyDecoder) expectByte(actual, expected byte, nextState bodyState) error {
	if actual != expected {
		return errChunkEnding
	}
	d.state = nextState
	return nil
}

func (d *BodyDecoder) decodeSizeByte(character byte) error {
	const maxSizeBeforeDigit = 1 << 56
	d.lineLength++
	digit, isHexDigit := parseHexDigit(character)
	switch {
	case d.lineLength > maxChunkLineSize:
		return errChunkSize
	case d.state == stateChunkSize && isHexDigit && d.remaining < maxSizeBeforeDigit:
		d.remaining = d.remaining<<4 | digit
	case d.lineLength == 1:
		return errChunkSize
	case d.state == stateChunkSizeLF:
		if character != '\n' {
			return errChunkSize
		}
		d.state, d.lineLength = stateChunkData, 0
		if d.remaining == 0 {
			d.state = stateTrailers
		}
	case character == '\r' && d.state != stateChunkWhitespace:
		d.state = stateChunkSizeLF
	case character == ';', d.state == stateChunkExtension && valueBytes[character]:
		d.state = stateChunkExtension
	case isWhitespace(character):
		d.state = stateChunkWhitespace
	default:
		return errChunkSize
	}
	return nil
}

func parseHexDigit(character byte) (value int64, ok bool) {
	if isDigit(character) {
		return int64(character - '0'), true
	}
	letter := lowercaseBytes[character]
	return int64(letter-'a') + 10, 'a' <= letter && letter <= 'f'
}

func (d *BodyDecoder) decodeTrailerByte(character byte) error {
	if character == '\r' && (d.trailers == nil || bytes.HasSuffix(*d.trailers, crlf)) {
		d.state = stateFinalLF
		return d.filterTrailers()
	}
	if d.trailers == nil {
		d.trailers = new([]byte)
	}
	if character == '\n' && !bytes.HasSuffix(*d.trailers, crlf[:1]) {
		return errLineEnding
	}
	if *d.trailers = append(*d.trailers, character); len(*d.trailers) > MaxTrailerSize {
		return ErrTrailersTooLarge
	}
	return nil
}

func (d *BodyDecoder) filterTrailers() error {
	if d.trailers == nil {
		return nil
	}
	var allowed []byte
	for line := range bytes.Lines(*d.trailers) {
		field, err := parseField(bytes.TrimSuffix(line, crlf))
		if err != nil {
			return err
		}
		if field.Kind == FieldOther {
			allowed = append(allowed, line...)
		}
	}
	*d.trailers = allowed
	return nil
}

// AppendChunkSize appends the line that precedes size bytes of chunk data.
func AppendChunkSize(output []byte, size int) []byte {
	return append(strconv.AppendInt(output, int64(size), 16), '\r', '\n')
}

// AppendLastChunk ends a chunked body. trailers has the form of BodyDecoder.Trailers.
func AppendLastChunk(output, trailers []byte) []byte {
	return append(append(append(output, "0\r\n"...), trailers...), '\r', '\n')
}
