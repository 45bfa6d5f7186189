package http2server

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/transport/http1"
)

// isMalformed applies the rules of RFC 9113, sections 8.2.2 and 8.3.1, that the framer leaves out.
func isMalformed(frame *http2.MetaHeadersFrame) bool {
	if frame.PseudoValue("protocol") != "" || slices.ContainsFunc(frame.RegularFields(), isConnectionSpecific) {
		return true
	}
	method, scheme, path := frame.PseudoValue("method"), frame.PseudoValue("scheme"), frame.PseudoValue("path")
	if method == http.MethodConnect {
		return false // the parser refuses it with a response
	}
	return method == "" || scheme != "http" && scheme != "https" || path != "*" && !strings.HasPrefix(path, "/")
}

func isConnectionSpecific(field hpack.HeaderField) bool {
	switch field.Name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	case "te":
		return field.Value != "" && !http1.EqualFold(field.Value, "trailers")
	}
	return false
}

// appendRequestHead appends frame as an HTTP/1.1 head, so that the same checks
// and rewriting apply to both protocols. The framer has rejected CR and LF in
// every field, and the parser rejects whatever else HTTP/1.1 cannot carry.
func appendRequestHead(text []byte, frame *http2.MetaHeadersFrame) (_ []byte, expectsContinue bool) {
	method, authority := frame.PseudoValue("method"), frame.PseudoValue("authority")
	text = http1.AppendRequestLine(text, method, frame.PseudoValue("path"))
	var cookies []string
	hasLength := false
	for _, field := range frame.RegularFields() {
		switch {
		case field.Name == "cookie":
			cookies = append(cookies, field.Value)
		case field.Name == "expect" && http1.EqualFold(field.Value, "100-continue"):
			expectsContinue = true
		case field.Name != "host":
			hasLength = hasLength || field.Name == "content-length"
			text = appendCanonicalField(text, field)
		case authority == "":
			authority = field.Value
		}
	}
	text = http1.AppendField(text, "Host", authority)
	if len(cookies) > 0 {
		text = http1.AppendField(text, "Cookie", strings.Join(cookies, "; "))
	}
	switch {
	case hasLength:
	case !frame.StreamEnded():
		text = append(text, "Transfer-Encoding: chunked\r\n"...)
	case method == http.MethodPost, method == http.MethodPut, method == http.MethodPatch:
		text = append(text, "Content-Length: 0\r\n"...)
	}
	return append(text, "\r\n"...), expectsContinue
}

func announcesTrailers(frame *http2.MetaHeadersFrame) bool {
	return slices.ContainsFunc(frame.Fields, func(field hpack.HeaderField) bool { return field.Name == "trailer" })
}

func omitContentLength(frame *http2.MetaHeadersFrame) *http2.MetaHeadersFrame {
	fields := slices.DeleteFunc(slices.Clone(frame.Fields), func(field hpack.HeaderField) bool { return field.Name == "content-length" })
	return &http2.MetaHeadersFrame{HeadersFrame: frame.HeadersFrame, Fields: fields}
}

func formatTrailers(fields []hpack.HeaderField) (text []byte) {
	for _, field := range fields {
		if http1.ClassifyField(field.Name) == http1.FieldOther {
			text = appendCanonicalField(text, field)
		}
	}
	return text
}

// appendCanonicalField capitalizes the name as HTTP/1.1 clients do, for apps that compare it exactly.
func appendCanonicalField(text []byte, field hpack.HeaderField) []byte {
	return http1.AppendField(text, http.CanonicalHeaderKey(field.Name), field.Value)
}
