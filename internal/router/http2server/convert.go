package http2server

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/http1"
)

// convertRequest returns r as a parsed HTTP/1.1 head, so that the same checks
// and rewriting apply to both protocols. net/http has rejected CR and LF in
// every field, and the parser rejects whatever else HTTP/1.1 cannot carry.
func convertRequest(r *http.Request) (*http1.Request, error) {
	text := http1.AppendRequestLine(make([]byte, 0, 512), r.Method, r.RequestURI)
	text = http1.AppendField(text, "Host", r.Host)
	text = appendHeader(text, r.Header, func(kind http1.FieldKind) bool {
		return kind != http1.FieldHost && kind != http1.FieldContentLength
	})
	switch {
	case r.ContentLength < 0:
		text = append(text, "Transfer-Encoding: chunked\r\n"...)
	case r.ContentLength > 0, r.Method == http.MethodPost, r.Method == http.MethodPut, r.Method == http.MethodPatch:
		text = http1.AppendField(text, "Content-Length", strconv.FormatInt(r.ContentLength, 10))
	}
	head := &http1.Request{Head: http1.Head{Fields: make([]http1.Field, 0, len(r.Header)+2)}}
	if _, err := head.Parse(append(text, "\r\n"...)); err != nil {
		return nil, err
	}
	return head, nil
}

func formatTrailers(trailers http.Header) []byte {
	return appendHeader(nil, trailers, func(kind http1.FieldKind) bool { return kind == http1.FieldOther })
}

func appendHeader(text []byte, header http.Header, isIncluded func(http1.FieldKind) bool) []byte {
	for name, values := range header {
		if isIncluded(http1.ClassifyField(name)) {
			for _, value := range values {
				text = http1.AppendField(text, name, value)
			}
		}
	}
	return text
}

// addFields adds field lines that a host has validated, with prefix before each name.
func addFields(header http.Header, prefix string, lines []byte) {
	for line := range strings.Lines(string(lines)) {
		name, value, _ := strings.Cut(line, ":")
		name = prefix + http.CanonicalHeaderKey(name)
		header[name] = append(header[name], strings.Trim(value, " \t\r\n"))
	}
}

func cutStatusLine(head []byte) []byte {
	_, fieldLines, _ := bytes.Cut(head, []byte("\n"))
	return fieldLines
}
