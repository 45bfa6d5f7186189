// Package privatepath recognizes requests for a target that only the platform may send to an app.
package privatepath

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	percentEncodedByte = regexp.MustCompile(`%[[:xdigit:]]{2}`)
	segmentParameters  = regexp.MustCompile(`;[^/]*`)
)

// Matcher matches the equivalent spellings of one request target.
type Matcher struct {
	path       string   // from normalizePath
	queryNames []string // a request matches only if it has them all
}

// NewMatcher returns nil, which matches nothing, if target is empty.
func NewMatcher(target string) *Matcher {
	if target == "" {
		return nil
	}
	rawPath, query := splitTarget(target)
	return &Matcher{path: normalizePath(rawPath), queryNames: listQueryNames(query)}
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

// MatchesRequest is true for any method, because many handlers do not check it. The
// root path is the exception, since it is also the home page. m may be nil.
func (m *Matcher) MatchesRequest(head []byte) bool {
	if m == nil {
		return false
	}
	method, rest, _ := bytes.Cut(head, []byte(" "))
	target, _, _ := bytes.Cut(rest, []byte(" "))
	rawPath, query := splitTarget(string(target))
	requestPath := normalizePath(rawPath)
	if m.path == "/" {
		if requestPath != "/" || string(method) != http.MethodPost {
			return false
		}
	} else if requestPath != m.path && requestPath != m.path+path.Ext(requestPath) { // Rails accepts a format suffix
		return false
	}
	names := listQueryNames(query)
	return !slices.ContainsFunc(m.queryNames, func(name string) bool { return !slices.Contains(names, name) })
}
