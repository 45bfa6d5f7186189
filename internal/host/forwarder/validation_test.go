package forwarder

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/dateset"
)

func TestRemoveAmbiguousValidation(t *testing.T) {
	dates := dateset.New([]*clusterv1.DateRange{{FirstUnixSeconds: 1, LastUnixSeconds: 1}})
	replacer := strings.NewReplacer("|", "\r\n", "AMBIGUOUS", "Thu, 01 Jan 1970 00:00:01 GMT", "OTHER", "Thu, 01 Jan 1970 00:00:02 GMT")
	for _, test := range []struct{ method, keptFields, removedFields string }{
		{"GET", "Range: bytes=1-|If-Match: *|If-Unmodified-Since: AMBIGUOUS|", `If-None-Match: "a"|If-Modified-Since: AMBIGUOUS|`},
		{"HEAD", "", "if-modified-since: AMBIGUOUS|"},
		{"GET", "", "Range: bytes=1-|If-Range: AMBIGUOUS|"},
		{"GET", `If-None-Match: "a"|If-Modified-Since: OTHER|Range: bytes=1-|If-Range: OTHER|`, ""},
		{"GET", `If-None-Match: "a"|Range: bytes=1-|If-Range: "a"|`, ""},
		{"PUT", "If-None-Match: *|If-Modified-Since: AMBIGUOUS|", ""},
	} {
		prefix := test.method + " / HTTP/1.1|Host: h|" + test.keptFields
		actual := removeAmbiguousValidation([]byte(replacer.Replace(prefix+test.removedFields+"|")), dates)
		require.Equal(t, replacer.Replace(prefix+"|"), string(actual))
	}
}
