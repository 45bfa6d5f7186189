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

// The fields are those that Chromium sends.
func TestImportOfAServiceWorkerIsNoPageLoad(t *testing.T) {
	const (
		browser = "GET /lib.js HTTP/1.1|Host: h|Connection: keep-alive|User-Agent: Mozilla/5.0|Sec-Fetch-Site: same-origin|"
		classic = browser + "Sec-Fetch-Mode: no-cors|Sec-Fetch-Dest: script|"
	)
	for head, expected := range map[string]bool{
		classic + "Referer: https://h/sw.js|":                                                    false,
		classic + "Referer: https://h/sw.js?v=2|":                                                false,
		classic + "Cache-Control: max-age=0|":                                                    false,
		browser + "Sec-Fetch-Mode: cors|Sec-Fetch-Dest: serviceworker|Referer: https://h/sw.js|": false,

		classic: true,
		classic + "Referer: https://h/|Cache-Control: max-age=0|":                           true,
		browser + "Sec-Fetch-Mode: cors|Sec-Fetch-Dest: script|Referer: https://h/main.js|": true,
	} {
		var request http1.Request
		_, err := request.Parse(expandLineEndings(head + "|"))
		require.NoError(t, err, head)
		require.Equal(t, expected, IsPageLoad(&request, &Peer{}), head)
	}
}
