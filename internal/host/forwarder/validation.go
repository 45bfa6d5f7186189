package forwarder

import (
	"bytes"
	"net/http"
	"slices"

	"cirrus.example/cirrus/internal/model/dateset"
	"cirrus.example/cirrus/internal/transport/http1"
)

// removeAmbiguousValidation makes a GET or HEAD unconditional if the client's copy has one of dates, so
// that a file server sends the whole file. If-None-Match goes with If-Modified-Since, because
// such servers derive ETag from the same time. It does not modify headText.
func removeAmbiguousValidation(headText []byte, dates *dateset.Set) []byte {
	if dates == nil || !bytes.HasPrefix(headText, []byte("GET ")) && !bytes.HasPrefix(headText, []byte("HEAD ")) {
		return headText
	}
	var removedPrefixes []string
	for line := range bytes.Lines(headText) {
		for _, prefixes := range [...][2]string{{"if-modified-since:", "if-none-match:"}, {"if-range:", "range:"}} {
			if !http1.HasPrefixFold(line, prefixes[0]) || slices.Contains(removedPrefixes, prefixes[0]) {
				continue
			}
			if date, err := http.ParseTime(string(bytes.TrimSpace(line[len(prefixes[0]):]))); err == nil && dates.Contains(date) {
				removedPrefixes = append(removedPrefixes, prefixes[:]...)
			}
		}
	}
	if removedPrefixes == nil {
		return headText
	}
	output := make([]byte, 0, len(headText))
	for line := range bytes.Lines(headText) {
		if !slices.ContainsFunc(removedPrefixes, func(prefix string) bool { return http1.HasPrefixFold(line, prefix) }) {
			output = append(output, line...)
		}
	}
	return output
}
