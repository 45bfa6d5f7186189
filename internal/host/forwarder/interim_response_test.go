package forwarder

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterimResponsesNeverFailARequest(t *testing.T) {
	const head = "HTTP/1.1 102 Processing\r\n"
	for sentCount, expectedCount := range map[int]int{16: 16, 1000: 1000, 100_000: maxInterimHeadBytes/len(head) + 1} {
		f := newFixture(t, ProtocolHTTP1)
		f.serveRaw(respondWith(strings.Repeat(head+"\r\n", sentCount)+okResponse, false))
		response := f.performCall(getHead)
		response.requireComplete(t, "ok")
		require.Equal(t, expectedCount, len(response.heads)-1)
	}
}
