package http1

import (
	"bytes"
	"net/http"
)

// Request is a parsed request head. The zero value is ready for Parse.
type Request struct {
	Head
	Method []byte
	// Target is the path and query, or "*". For a target in absolute form it is
	// the part after the authority, which may lack the leading slash.
	Target []byte
	// Host is the authority of a target in absolute form, else the Host field.
	Host []byte
	// ExpectContinue reports Expect: 100-continue in an HTTP/1.1 request.
	ExpectContinue bool
	// AcceptsTrailers reports TE: trailers.
	AcceptsTrailers bool
}

// Parse parses the request head at the start of buffer and returns its length.
// It returns 0 and no error while the head is incomplete. Errors are *ParseError.
func (r *Request) Parse(buffer []byte) (int, error) {
	scanner := newLineScanner(buffer, false)
	for bytes.HasPrefix(scanner.buffer[scanner.offset:], crlf) { // RFC 9112, section 2.2
		scanner.offset += len(crlf)
	}
	// Another protocol, such as TLS, may never send a line ending.
	if rest := scanner.buffer[scanner.offset:]; len(rest) > 0 && !tokenBytes[rest[0]] && rest[0] != '\r' {
		return 0, errRequestLine
	}
	line, ok, err := scanner.scanLine(errStartLineTooLarge)
	if !ok {
		return 0, err
	}
	if err := r.parseRequestLine(line); err != nil {
		return 0, err
	}
	length, err := r.parseHeaderSection(&scanner)
	if length == 0 {
		return 0, err
	}
	if err := r.interpretRequestFields(); err != nil {
		return 0, err
	}
	if err := r.interpretTarget(); err != nil {
		return 0, err
	}
	return length, nil
}

// HasBody reports whether body bytes follow the head.
func (r *Request) HasBody() bool { return r.Chunked || r.ContentLength > 0 }

// IsHead reports whether the method is HEAD.
func (r *Request) IsHead() bool { return string(r.Method) == http.MethodHead }

// NewBodyDecoder returns the decoder for the bytes that follow the head.
func (r *Request) NewBodyDecoder() BodyDecoder {
	if r.Chunked {
		return BodyDecoder{state: stateChunkSize}
	}
	return newLengthDecoder(r.ContentLength)
}

// AppendRequestLine appends an HTTP/1.1 request line with the target in origin or asterisk form.
func AppendRequestLine[T []byte | string](output []byte, method, target T) []byte {
	output = append(append(output, method...), ' ')
	if len(target) == 0 || target[0] == '?' {
		output = append(output, '/')
	}
	return append(append(output, target...), " HTTP/1.1\r\n"...)
}

func (r *Request) parseRequestLine(line []byte) error {
	var hasMethod, hasTarget bool
	r.Method, line, hasMethod = cutWord(line, &tokenBytes)
	r.Target, line, hasTarget = cutWord(line, &targetBytes)
	if !hasMethod || !hasTarget {
		return errRequestLine
	}
	return r.parseVersion(line, errRequestLine)
}

// cutWord splits off one or more bytes of set and the space that follows them.
func cutWord(line []byte, set *byteSet) (word, rest []byte, ok bool) {
	length := countLeading(line, set)
	if length == 0 || length == len(line) || line[length] != ' ' {
		return nil, nil, false
	}
	return line[:length], line[length+1:], true
}

func (r *Request) interpretRequestFields() error {
	r.Host, r.ExpectContinue, r.AcceptsTrailers = nil, false, false
	hostCount := 0
	for index := range r.Fields {
		switch field := &r.Fields[index]; field.Kind {
		case FieldHost:
			r.Host = field.Value
			hostCount++
		case FieldExpect:
			if !EqualFold(field.Value, "100-continue") {
				return errExpectation
			}
			r.ExpectContinue = r.MinorVersion > 0
		case FieldTE:
			for list := field.Value; len(list) > 0 && !r.AcceptsTrailers; {
				var coding []byte
				coding, list = cutListElement(list)
				r.AcceptsTrailers = EqualFold(coding, "trailers")
			}
		}
	}
	if hostCount > 1 || hostCount == 0 && r.MinorVersion > 0 || !isValidHost(r.Host) {
		return errHost
	}
	return nil
}

func (r *Request) interpretTarget() error {
	switch {
	case string(r.Method) == http.MethodConnect:
		return errConnect
	case r.Target[0] == '/', string(r.Target) == "*" && string(r.Method) == http.MethodOptions:
		return nil
	case !HasPrefixFold(r.Target, "http://") && !HasPrefixFold(r.Target, "https://"):
		return errTarget
	}
	_, rest, _ := bytes.Cut(r.Target, []byte("//"))
	authorityLength := bytes.IndexAny(rest, "/?")
	if authorityLength < 0 {
		authorityLength = len(rest)
	}
	r.Host, r.Target = rest[:authorityLength], rest[authorityLength:]
	if len(r.Host) == 0 || !isValidHost(r.Host) {
		return errTarget
	}
	return nil
}

func isValidHost(host []byte) bool { return countLeading(host, &hostBytes) == len(host) }
