package privatepath

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPrivatePathMatchesEquivalentTargets(t *testing.T) {
	for target, requests := range map[string]map[string]bool{
		"/hooks/restored": {
			"POST /hooks/restored": true, "GET /hooks/restored?a=b": true, "POST /HOOKS/Restored/": true, "POST //hooks//restored#a": true,
			"POST /hooks%2f%72estored": true, "POST /%zz/%2e%2e/hooks/./restored": true, "POST /hooks;a/restored;b": true,
			`POST /hooks\restored`: true, "POST /hooks/restored.json": true,
			"POST /hooks": false, "POST /hooks/restored-count": false, "POST /hooks/restored/list": false, "GET /?next=/hooks/restored": false,
		},
		"/":                   {"POST /": true, "GET /": false, "POST /form": false},
		"/index.php?restored": {"POST /index.php?a=b&%72estored=1": true, "POST /index.php?a=b": false},
		"":                    {"POST /": false},
	} {
		matcher := NewMatcher(target)
		for request, expected := range requests {
			assert.Equal(t, expected, matcher.MatchesRequest([]byte(request+" HTTP/1.1\r\n\r\n")), "%s against %s", request, target)
		}
	}
}
