// Package http1 parses and frames HTTP/1.0 and HTTP/1.1 messages for event loops.
//
// The parsers never block or read: they take the bytes received so far. Parsed
// heads consist of slices into the caller's buffer, so a reused Request or
// Response allocates nothing and is valid until that buffer is overwritten.
// Where RFC 9112 lets a recipient either repair or reject a request, this
// package rejects it, so that no two hops can disagree on where it ends.
package http1

import "bytes"

// Limits on one message.
const (
	MaxHeadSize    = 64 << 10
	MaxFieldCount  = 1024
	MaxTrailerSize = 16 << 10

	// maxConnectionOptions bounds the work of matching options against field names.
	maxConnectionOptions = 32
)

// Head holds what requests and responses have in common.
type Head struct {
	// Fields lists every field in order, hop-by-hop ones included.
	Fields []Field
	// ContentLength is -1 when the field is absent.
	ContentLength int64
	// MinorVersion is 0 for HTTP/1.0 and 1 for any later HTTP/1.x.
	MinorVersion uint8
	// Chunked reports Transfer-Encoding: chunked.
	Chunked bool
	// Close reports that the sender will not reuse the connection: it sent
	// Connection: close, or uses HTTP/1.0 without Connection: keep-alive.
	Close bool
	// HasUpgradeOption reports that Connection lists "upgrade" in HTTP/1.1. An Upgrade field has no effect without it.
	HasUpgradeOption bool
}

// GetValue returns the value of the first field of the given kind, or nil.
func (h *Head) GetValue(kind FieldKind) []byte {
	for index := range h.Fields {
		if h.Fields[index].Kind == kind {
			return h.Fields[index].Value
		}
	}
	return nil
}

// NeedsParse reports whether Parse can make progress on buffer, given that its
// first previousLength bytes were an incomplete head. It examines only the new
// bytes, so a head that arrives one byte at a time costs linear time.
func NeedsParse(buffer []byte, previousLength int) bool {
	added := buffer[max(previousLength-2, 0):]
	return len(buffer) >= MaxHeadSize || bytes.Contains(added, []byte("\n\r\n")) || bytes.Contains(added, []byte("\n\n"))
}

// lineScanner splits at most MaxHeadSize bytes into lines.
type lineScanner struct {
	buffer []byte
	offset int
	// allowBareLF is set for responses: the gateway rewrites their line endings,
	// and no earlier hop has interpreted them.
	allowBareLF bool
}

func newLineScanner(buffer []byte, allowBareLF bool) lineScanner {
	return lineScanner{buffer: buffer[:min(len(buffer), MaxHeadSize)], allowBareLF: allowBareLF}
}

// scanLine returns the next line without its ending. ok is false when the line
// is incomplete or invalid; err is tooLarge if it can never be completed.
func (s *lineScanner) scanLine(tooLarge *ParseError) (line []byte, ok bool, err error) {
	length := bytes.IndexByte(s.buffer[s.offset:], '\n')
	if length < 0 {
		if len(s.buffer) == MaxHeadSize {
			return nil, false, tooLarge
		}
		return nil, false, nil
	}
	line = s.buffer[s.offset : s.offset+length]
	s.offset += length + 1
	if length > 0 && line[length-1] == '\r' {
		return line[:length-1], true, nil
	}
	if !s.allowBareLF {
		return nil, false, errLineEnding
	}
	return line, true, nil
}

// parseHeaderSection parses the fields after the start line and returns the
// length of the whole head, or 0 if it is incomplete.
func (h *Head) parseHeaderSection(scanner *lineScanner) (int, error) {
	h.Fields = h.Fields[:0]
	for {
		line, ok, err := scanner.scanLine(errHeadTooLarge)
		if !ok {
			return 0, err
		}
		if len(line) == 0 {
			break
		}
		if len(h.Fields) == MaxFieldCount {
			return 0, errTooManyFields
		}
		field, err := parseField(line)
		if err != nil {
			return 0, err
		}
		h.Fields = append(h.Fields, field)
	}
	if err := h.interpretFraming(); err != nil {
		return 0, err
	}
	if err := h.interpretConnection(); err != nil {
		return 0, err
	}
	return scanner.offset, nil
}

func (h *Head) interpretFraming() error {
	const maxLengthDigits = 18 // cannot overflow an int64
	h.ContentLength, h.Chunked = -1, false
	hasTransferEncoding, hasOtherCoding := false, false
	for index := range h.Fields {
		switch field := &h.Fields[index]; field.Kind {
		case FieldContentLength:
			digitCount := countLeading(field.Value, &digitBytes)
			if h.ContentLength >= 0 || digitCount == 0 || digitCount != len(field.Value) || digitCount > maxLengthDigits {
				return errContentLength
			}
			h.ContentLength = parseDigits(field.Value)
		case FieldTransferEncoding:
			hasTransferEncoding = true
			for list := field.Value; list != nil; {
				if h.Chunked {
					return errCodingAfterChunked
				}
				var coding []byte
				coding, list = cutListElement(list)
				h.Chunked = EqualFold(coding, "chunked")
				hasOtherCoding = hasOtherCoding || !h.Chunked
			}
		}
	}
	if hasTransferEncoding && (!h.Chunked || h.ContentLength >= 0 || h.MinorVersion == 0) {
		return errAmbiguousFraming
	}
	if hasOtherCoding {
		return errTransferCoding
	}
	return nil
}

func (h *Head) interpretConnection() error {
	h.Close, h.HasUpgradeOption = false, false
	keepAlive, optionCount := h.MinorVersion > 0, 0
	for index := range h.Fields {
		if h.Fields[index].Kind != FieldConnection {
			continue
		}
		for list := h.Fields[index].Value; len(list) > 0; optionCount++ {
			var option []byte
			switch option, list = cutListElement(list); {
			case optionCount == maxConnectionOptions:
				return errTooManyOptions
			case EqualFold(option, "close"):
				h.Close = true
			case EqualFold(option, "keep-alive"):
				keepAlive = true
			case EqualFold(option, "upgrade"):
				h.HasUpgradeOption = h.MinorVersion > 0
			default:
				h.markHopByHop(option)
			}
		}
	}
	h.Close = h.Close || !keepAlive
	return nil
}

// markHopByHop applies one Connection option. It leaves classified fields
// alone, so that a peer cannot have Host or Content-Length removed.
func (h *Head) markHopByHop(name []byte) {
	for index := range h.Fields {
		if field := &h.Fields[index]; field.Kind == FieldOther && len(field.Name) == len(name) && bytes.EqualFold(field.Name, name) {
			field.Kind = FieldOtherHopByHop
		}
	}
}

// parseVersion parses "HTTP/1.x", and returns malformed for other syntax.
func (h *Head) parseVersion(version []byte, malformed *ParseError) error {
	if len(version) != len("HTTP/1.1") || string(version[:5]) != "HTTP/" || !isDigit(version[5]) || version[6] != '.' || !isDigit(version[7]) {
		return malformed
	}
	if version[5] != '1' {
		return errVersion
	}
	h.MinorVersion = min(version[7]-'0', 1)
	return nil
}

func parseDigits(digits []byte) (number int64) {
	for _, digit := range digits {
		number = number*10 + int64(digit-'0')
	}
	return number
}
