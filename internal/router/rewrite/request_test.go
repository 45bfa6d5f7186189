package rewrite

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	forwardedRequest = "GET /a HTTP/1.0|Host: h:1|X-Forwarded-For: 192.0.2.1|X-Forwarded-For: 192.0.2.2|X-Forwarded-Proto: https|" +
		"X-Real-Ip: 192.0.2.1|Forwarded: for=192.0.2.1|Cirrus-Request-Id: 1|traceparent: p|tracestate: s||"
	aliasRequest  = "GET / HTTP/1.1|Host: h:1|X_Forwarded_For: 1|x-forwarded_proto: 1|X.Real.IP: 1|Cirrus_Request_Id: 1|Transfer_Encoding: 1|api_key: 1||"
	defaultFields = `X-Forwarded-For: ::1|X-Forwarded-Host: h:1|X-Forwarded-Proto: http|Forwarded: for="[::1]";host="h:1";proto=http|`
)

func expandLineEndings(text string) []byte { return []byte(strings.ReplaceAll(text, "|", "\r\n")) }

func TestAppendAppHead(t *testing.T) {
	for name, test := range map[string]struct {
		isTrusted         bool
		request, expected string
	}{
		"untrusted client": {false, forwardedRequest, "GET /a HTTP/1.1|Host: h:1|traceparent: p|tracestate: s|" + defaultFields + "Via: 1.0 cirrus|"},
		"trusted proxy": {true, forwardedRequest, "GET /a HTTP/1.1|Host: h:1|X-Forwarded-Proto: https|X-Real-Ip: 192.0.2.1|traceparent: p|tracestate: s|" +
			`X-Forwarded-For: 192.0.2.1, 192.0.2.2, ::1|X-Forwarded-Host: h:1|Forwarded: for=192.0.2.1, for="[::1]";host="h:1";proto=https|Via: 1.0 cirrus|`},
		"proxy without Forwarded": {true, `GET / HTTP/1.1|Host: h:1|X-Forwarded-For: 192.0.2.1:5, fe80::1%";a=", b|X-Forwarded-Proto: HTTPS, http|X-Forwarded-Host: p||`,
			`GET / HTTP/1.1|Host: h:1|X-Forwarded-Proto: HTTPS, http|X-Forwarded-Host: p|X-Forwarded-For: 192.0.2.1:5, fe80::1%";a=", b, ::1|` +
				`Forwarded: for=192.0.2.1;host="p";proto=https, for="[fe80::1]";host="p";proto=https, for=unknown;host="p";proto=https, for="[::1]";host="p";proto=https|Via: 1.1 cirrus|`},
		"proxy with only Forwarded": {true, `GET / HTTP/1.1|Host: h:1|Forwarded: for=192.0.2.1;Proto="https"||`,
			`GET / HTTP/1.1|Host: h:1|X-Forwarded-For: ::1|X-Forwarded-Host: h:1|X-Forwarded-Proto: https|` +
				`Forwarded: for=192.0.2.1;Proto="https", for="[::1]";host="h:1";proto=https|Via: 1.1 cirrus|`},
		"aliases from a client": {false, aliasRequest, "GET / HTTP/1.1|Host: h:1|api_key: 1|" + defaultFields + "Via: 1.1 cirrus|"},
		"aliases from a proxy":  {true, aliasRequest, "GET / HTTP/1.1|Host: h:1|api_key: 1|" + defaultFields + "Via: 1.1 cirrus|"},
		"hop-by-hop fields": {false, "OPTIONS * HTTP/1.1|Host: h:1|Connection: Upgrade, A|Upgrade: H2C|HTTP2-Settings: x|A: 1|Keep-Alive: 1|Max-Forwards: 3||",
			"OPTIONS * HTTP/1.1|Host: h:1|Max-Forwards: 2|" + defaultFields + "Via: 1.1 cirrus|"},
	} {
		var request http1.Request
		_, err := request.Parse(expandLineEndings(test.request))
		require.NoError(t, err)
		head := AppendAppHead(nil, &request, &Peer{Address: netip.IPv6Loopback(), IsTrusted: test.isTrusted}, &session.RequestID{})
		require.Equal(t, string(expandLineEndings(test.expected+"Cirrus-Request-Id: "+strings.Repeat("0", 32)+"||")), string(head), name)
	}
}

// FuzzAppendAppHead checks that the app gets exactly one head, with the client's host and framing.
func FuzzAppendAppHead(f *testing.F) {
	f.Add(expandLineEndings(forwardedRequest), true)
	f.Add(expandLineEndings("PUT http://a?b HTTP/1.1|Host: h|Connection: content-length, te|Content-Length: 3|TE: trailers||"), false)
	f.Add(expandLineEndings("POST / HTTP/1.1|Host: h|Connection: upgrade|Upgrade: websocket|Transfer-Encoding: chunked||"), false)
	f.Fuzz(func(t *testing.T, input []byte, isTrusted bool) {
		var request, rewritten http1.Request
		if length, _ := request.Parse(input); length == 0 || length > 2048 {
			return
		}
		head := AppendAppHead(nil, &request, &Peer{Address: netip.IPv6Loopback(), IsTrusted: isTrusted}, &session.RequestID{})
		length, err := rewritten.Parse(head)
		require.NoError(t, err)
		require.Len(t, head, length)
		require.Equal(t, string(request.Host), string(rewritten.Host))
		require.Equal(t, request.NewBodyDecoder(), rewritten.NewBodyDecoder())
		require.Equal(t, SelectFraming(&request), SelectFraming(&rewritten))
	})
}
