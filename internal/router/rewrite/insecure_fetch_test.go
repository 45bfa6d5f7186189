package rewrite

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// Browsers send no Sec-Fetch-* field to an insecure origin, so a script's request has these same fields.
func TestFetchOnAnInsecureOriginIsNoPageLoad(t *testing.T) {
	var request http1.Request
	_, err := request.Parse(expandLineEndings("GET /poll HTTP/1.1|Host: h|Connection: keep-alive|User-Agent: Mozilla/5.0|Accept: */*|Referer: http://h/||"))
	require.NoError(t, err)
	if IsPageLoad(&request, &Peer{}) {
		err = errors.New("IsPageLoad is true")
	}
	knownbug.Expect(t, "without TLS, fetch() gets 307 after a deploy", err)
}
