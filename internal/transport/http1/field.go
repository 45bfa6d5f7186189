package http1

import "bytes"

// FieldKind classifies the fields that a gateway must treat specially.
type FieldKind uint8

// The field kinds. Those from FieldConnection on are hop-by-hop.
const (
	FieldOther FieldKind = iota
	FieldHost
	FieldContentLength
	FieldContentType
	FieldDate
	FieldExpect
	FieldTraceparent
	FieldMaxForwards
	FieldForwarded
	FieldXForwardedFor
	FieldXForwardedHost
	FieldXForwardedProto
	FieldXForwardedOther // X-Real-Ip and any other X-Forwarded-*
	FieldPlatform        // Cirrus-*

	FieldConnection
	FieldTransferEncoding
	FieldUpgrade
	FieldTE
	FieldOtherHopByHop // Keep-Alive, Proxy-Connection, HTTP2-Settings and fields that Connection names
)

// IsHopByHop reports whether a gateway removes fields of this kind (RFC 9110, section 7.6.1).
func (k FieldKind) IsHopByHop() bool { return k >= FieldConnection }

// Field is one header or trailer field. Value has no surrounding whitespace.
type Field struct {
	Name, Value []byte
	Kind        FieldKind
}

type knownField struct {
	name string
	kind FieldKind
}

var knownFieldsByLength = func() (table [18][]knownField) {
	for _, field := range []knownField{
		{"host", FieldHost},
		{"content-length", FieldContentLength},
		{"content-type", FieldContentType},
		{"date", FieldDate},
		{"expect", FieldExpect},
		{"traceparent", FieldTraceparent},
		{"max-forwards", FieldMaxForwards},
		{"forwarded", FieldForwarded},
		{"x-forwarded-for", FieldXForwardedFor},
		{"x-forwarded-host", FieldXForwardedHost},
		{"x-forwarded-proto", FieldXForwardedProto},
		{"x-real-ip", FieldXForwardedOther},
		{"connection", FieldConnection},
		{"transfer-encoding", FieldTransferEncoding},
		{"upgrade", FieldUpgrade},
		{"te", FieldTE},
		{"keep-alive", FieldOtherHopByHop},
		{"proxy-connection", FieldOtherHopByHop},
		{"http2-settings", FieldOtherHopByHop},
	} {
		table[len(field.name)] = append(table[len(field.name)], field)
	}
	return table
}()

// ClassifyField returns the kind of the field called name, in any letter case.
func ClassifyField[T []byte | string](name T) FieldKind {
	if len(name) < len(knownFieldsByLength) {
		for _, field := range knownFieldsByLength[len(name)] {
			if EqualFold(name, field.name) {
				return field.kind
			}
		}
	}
	switch {
	case HasPrefixFold(name, "cirrus-"):
		return FieldPlatform
	case HasPrefixFold(name, "x-forwarded-"):
		return FieldXForwardedOther
	}
	return FieldOther
}

// EqualFold reports whether text equals lowercase when ASCII case is ignored.
func EqualFold[T []byte | string](text T, lowercase string) bool {
	return len(text) == len(lowercase) && HasPrefixFold(text, lowercase)
}

// HasPrefixFold reports whether text starts with lowercase when ASCII case is ignored.
func HasPrefixFold[T []byte | string](text T, lowercase string) bool {
	if len(text) < len(lowercase) {
		return false
	}
	for index := range len(lowercase) {
		if lowercaseBytes[text[index]] != lowercase[index] {
			return false
		}
	}
	return true
}

// AppendField appends one field line. The caller guarantees that name and value are valid.
func AppendField[N, V []byte | string](output []byte, name N, value V) []byte {
	output = append(append(output, name...), ':', ' ')
	return append(append(output, value...), '\r', '\n')
}

// ParseFields parses field lines that each end in CRLF, with no final empty
// line, and appends them to fields. BodyDecoder.Trailers has this form.
func ParseFields(fields []Field, lines []byte) ([]Field, error) {
	for len(lines) > 0 {
		line, rest, found := bytes.Cut(lines, crlf)
		if !found {
			return fields, errLineEnding
		}
		field, err := parseField(line)
		if err != nil {
			return fields, err
		}
		fields, lines = append(fields, field), rest
	}
	return fields, nil
}

func parseField(line []byte) (Field, error) {
	nameLength := countLeading(line, &tokenBytes)
	if nameLength == 0 || nameLength == len(line) || line[nameLength] != ':' {
		return Field{}, errFieldName
	}
	name, value := line[:nameLength], trimWhitespace(line[nameLength+1:])
	if countLeading(value, &valueBytes) != len(value) {
		return Field{}, errFieldValue
	}
	return Field{Name: name, Value: value, Kind: ClassifyField(name)}, nil
}

// cutListElement splits off the first element of a comma-separated field value.
func cutListElement(list []byte) (element, rest []byte) {
	element, rest, _ = bytes.Cut(list, []byte{','})
	return trimWhitespace(element), rest
}

func trimWhitespace(text []byte) []byte {
	for len(text) > 0 && isWhitespace(text[0]) {
		text = text[1:]
	}
	for len(text) > 0 && isWhitespace(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return text
}

func isWhitespace(character byte) bool { return character == ' ' || character == '\t' }
