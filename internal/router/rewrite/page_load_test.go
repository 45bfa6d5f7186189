package rewrite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/http1"
)

func TestIsPageLoad(t *testing.T) {
	const (
		client     = " HTTP/1.1|Host: h:1|"
		browser    = client + "Connection: keep-alive|User-Agent: Mozilla/5.0|"
		navigation = browser + "Upgrade-Insecure-Requests: 1|"
		resource   = browser + "Referer: http://h:1/page|"
	)
	for head, expected := range map[string]bool{
		"GET /a?b" + navigation:                                                       true,
		"GET /" + browser + "Sec-Fetch-Mode: navigate|":                               true,
		"POST /" + navigation + "Content-Length: 10|":                                 true,
		"GET /a.js" + resource + "Sec-Fetch-Dest: script|":                            true,
		"GET /a.js" + browser + "Sec-Fetch-Site: same-origin|Sec-Fetch-Dest: script|": true,

		"GET /" + browser: false,
		"GET /" + browser + "Sec-Fetch-Site: same-origin|Sec-Fetch-Dest: empty|": false,
		"GET //other.test/" + navigation:                                         false,
		`GET /\other.test/` + navigation:                                         false,
		"POST /" + navigation + "Content-Length: 100000|":                        false,
		"GET /" + navigation + "Via: 1.1 cache|":                                 false,
		"GET /" + resource + "Sec-Fetch-Dest: empty|":                            false,
		"GET /" + resource + "Service-Worker: script|":                           false,
		"GET /" + browser + "Referer: http://h:12/|":                             false,

		"GET /" + client + "User-Agent: Mozilla/5.0|Upgrade-Insecure-Requests: 1|":          false,
		"GET /" + client + "Connection: keep-alive|User-Agent: curl/8|Referer: http://h:1|": false,
	} {
		var request http1.Request
		_, err := request.Parse(expandLineEndings(head + "|"))
		require.NoError(t, err, head)
		require.Equal(t, expected, IsPageLoad(&request, &Peer{}), head)
	}
}
