package forwarder

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/transport/session"
)

var (
	percentEncodedByte = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	segmentParameters  = regexp.MustCompile(`;[^/]*`)
)

// privatePath is a request target that only the platform may send to an app.
type privatePath struct {
	path       string   // from normalizePath
	queryNames []string // a request matches only if it has them all
}

// HidePath answers clients' requests for target with 404. It must precede the first lease.
func (e *Endpoint) HidePath(target string) {
	if target != "" {
		rawPath, query := splitTarget(target)
		e.privatePath = &privatePath{path: normalizePath(rawPath), queryNames: listQueryNames(query)}
	}
}

func splitTarget(target string) (rawPath, query string) {
	target, _, _ = strings.Cut(target, "#")
	rawPath, query, _ = strings.Cut(target, "?")
	return rawPath, query
}

// decodeToLowercase keeps invalid escapes, as many servers do, where url.PathUnescape fails.
func decodeToLowercase(text string) string {
	return strings.ToLower(percentEncodedByte.ReplaceAllStringFunc(text, func(escape string) string {
		decoded, _ := hex.DecodeString(escape[1:]) // the pattern matched two digits
		return string(decoded)
	}))
}

// normalizePath removes the differences that common frameworks ignore when they route.
func normalizePath(rawPath string) string {
	return path.Clean(strings.ReplaceAll(decodeToLowercase(segmentParameters.ReplaceAllString(rawPath, "")), `\`, "/"))
}

func listQueryNames(query string) (names []string) {
	for parameter := range strings.FieldsFuncSeq(query, func(separator rune) bool { return separator == '&' || separator == ';' }) {
		name, _, _ := strings.Cut(parameter, "=")
		names = append(names, decodeToLowercase(name))
	}
	return names
}

// matchesRequest is true for any method, because many handlers do not check it. The
// root path is the exception, since it is also the home page. p may be nil.
func (p *privatePath) matchesRequest(head []byte) bool {
	if p == nil {
		return false
	}
	method, rest, _ := bytes.Cut(head, []byte(" "))
	target, _, _ := bytes.Cut(rest, []byte(" "))
	rawPath, query := splitTarget(string(target))
	requestPath := normalizePath(rawPath)
	if p.path == "/" {
		if requestPath != "/" || string(method) != http.MethodPost {
			return false
		}
	} else if requestPath != p.path && requestPath != p.path+path.Ext(requestPath) { // Rails accepts a format suffix
		return false
	}
	names := listQueryNames(query)
	return !slices.ContainsFunc(p.queryNames, func(name string) bool { return !slices.Contains(names, name) })
}

// answerNotFound ends an exchange that has no app connection.
func (e *exchange) answerNotFound() {
	e.release(OutcomeCanceled)
	e.sendDeferredLeased()
	e.stream.WriteHead(&session.ResponseHead{Status: http.StatusNotFound, Text: []byte("HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n")})
	e.stream.End(nil)
}
