package http1

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const browserRequest = "GET /api/items?page=2 HTTP/1.1\r\nHost: hello.localhost:8080\r\n" +
	"User-Agent: Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0 Safari/537.36\r\n" +
	"Accept: text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8\r\nAccept-Language: en-US,en;q=0.5\r\n" +
	"Accept-Encoding: gzip, deflate, br\r\nConnection: keep-alive\r\nCookie: session=0123456789abcdef0123456789abcdef\r\n\r\n"

const postPrefix = "POST / HTTP/1.1\r\nHost: a\r\n"

var invalidRequests = map[string]struct {
	head   string
	status int
}{
	"length and chunked":     {postPrefix + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
	"repeated length":        {postPrefix + "Content-Length: 1\r\nContent-Length: 1\r\n\r\n", 400},
	"length list":            {postPrefix + "Content-Length: 1, 1\r\n\r\n", 400},
	"signed length":          {postPrefix + "Content-Length: +1\r\n\r\n", 400},
	"overflowing length":     {postPrefix + "Content-Length: 18446744073709551617\r\n\r\n", 400},
	"repeated chunked":       {postPrefix + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
	"chunked is not last":    {postPrefix + "Transfer-Encoding: chunked, gzip\r\n\r\n", 400},
	"identity coding":        {postPrefix + "Transfer-Encoding: identity\r\n\r\n", 400},
	"empty coding":           {postPrefix + "Transfer-Encoding:\r\n\r\n", 400},
	"unsupported coding":     {postPrefix + "Transfer-Encoding: gzip, chunked\r\n\r\n", 501},
	"chunked in HTTP/1.0":    {"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n", 400},
	"space before colon":     {postPrefix + "Content-Length : 1\r\n\r\n", 400},
	"folded line":            {postPrefix + "A: b\r\n c\r\n\r\n", 400},
	"bare LF":                {postPrefix + "A: b\nC: d\r\n\r\n", 400},
	"bare CR":                {postPrefix + "A: b\rC: d\r\n\r\n", 400},
	"NUL in value":           {postPrefix + "A: b\x00\r\n\r\n", 400},
	"repeated host":          {postPrefix + "Host: b\r\n\r\n", 400},
	"missing host":           {"GET / HTTP/1.1\r\n\r\n", 400},
	"quote in host":          {"GET / HTTP/1.1\r\nHost: a\"b\r\n\r\n", 400},
	"user in target":         {"GET http://user@a/ HTTP/1.1\r\nHost: a\r\n\r\n", 400},
	"relative target":        {"GET a HTTP/1.1\r\nHost: a\r\n\r\n", 400},
	"two spaces":             {"GET  / HTTP/1.1\r\n", 400},
	"TLS record":             {"\x16\x03\x01", 400},
	"CONNECT":                {"CONNECT a:443 HTTP/1.1\r\nHost: a\r\n\r\n", 501},
	"major version 3":        {"GET / HTTP/3.0\r\n", 505},
	"unknown expectation":    {postPrefix + "Expect: 200-ok\r\n\r\n", 417},
	"many options":           {postPrefix + "Connection: " + strings.Repeat("a,", 40) + "\r\n\r\n", 400},
	"oversized request line": {"GET /" + strings.Repeat("a", MaxHeadSize), 414},
	"oversized head":         {postPrefix + "A: " + strings.Repeat("a", MaxHeadSize), 431},
	"many fields":            {postPrefix + strings.Repeat("A: b\r\n", MaxFieldCount), 431},
}

func TestRequestParseRejectsInvalidHeads(t *testing.T) {
	for name, test := range invalidRequests {
		t.Run(name, func(t *testing.T) {
			_, err := new(Request).Parse([]byte(test.head))
			var parseError *ParseError
			require.ErrorAs(t, err, &parseError)
			require.Equal(t, test.status, parseError.Status)
		})
	}
}

func TestRequestParseWaitsForTheWholeHead(t *testing.T) {
	var request Request
	head := []byte("\r\n" + browserRequest)
	for length := range len(head) {
		consumed, err := request.Parse(head[:length])
		require.NoError(t, err)
		require.Zero(t, consumed)
		require.Equal(t, length+1 == len(head), NeedsParse(head[:length+1], length))
	}
	consumed, err := request.Parse(append(head, "GET"...))
	require.NoError(t, err)
	require.Len(t, head, consumed)
	require.Equal(t, "GET /api/items?page=2 hello.localhost:8080", string(bytes.Join([][]byte{request.Method, request.Target, request.Host}, []byte(" "))))
	require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = request.Parse(head) }))
}

func TestRequestParseInterpretsConnectionOptions(t *testing.T) {
	var request Request
	_, err := request.Parse([]byte("GET HTTP://b:1?q HTTP/1.1\r\nHost: a\r\nConnection: Upgrade, x-hop, host, CLOSE\r\nUpgrade: websocket\r\nX-Hop: 1\r\nTE: gzip, trailers\r\n\r\n"))
	require.NoError(t, err)
	require.Equal(t, "b:1", string(request.Host))
	require.Equal(t, "GET /?q HTTP/1.1\r\n", string(AppendRequestLine(nil, request.Method, request.Target)))
	require.True(t, request.HasUpgradeOption && request.HasOnlyUpgradeProtocol(UpgradeWebSocket))
	require.True(t, request.Close)
	require.True(t, request.AcceptsTrailers)
	require.Equal(t, FieldHost, request.Fields[0].Kind)
	require.True(t, request.Fields[3].Kind.IsHopByHop())
}

func TestResponseParseSelectsBodyFraming(t *testing.T) {
	for _, test := range []struct {
		head          string
		isHeadRequest bool
		expected      bodyState
	}{
		{"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n", false, stateFixedLength},
		{"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n", true, stateDone},
		{"HTTP/1.1 304\r\nContent-Length: 3\r\n\r\n", false, stateDone},
		{"HTTP/1.1 204 \r\n\r\n", false, stateDone},
		{"HTTP/1.1 103 Early Hints\r\n\r\n", false, stateDone},
		{"HTTP/1.1 200 OK\r\nTransfer-Encoding: Chunked\r\n\r\n", false, stateChunkSize},
		{"HTTP/1.0 200 OK\nA: b\n\n", false, stateCloseDelimited},
		{"HTTP/1.1 101 Switching Protocols\r\n\r\n", false, stateCloseDelimited},
	} {
		var response Response
		consumed, err := response.Parse([]byte(test.head))
		require.NoError(t, err, test.head)
		require.Len(t, test.head, consumed)
		require.Equal(t, test.expected, response.NewBodyDecoder(test.isHeadRequest).state, test.head)
	}
}

// FuzzRequestParse checks that net/http agrees on the length and framing of every accepted head.
func FuzzRequestParse(f *testing.F) {
	f.Add([]byte(browserRequest))
	for _, test := range invalidRequests {
		f.Add([]byte(test.head[:min(len(test.head), 200)]))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var request Request
		consumed, _ := request.Parse(input)
		if consumed == 0 {
			return
		}
		reader := bufio.NewReaderSize(bytes.NewReader(bytes.TrimLeft(input, "\r\n")), len(input))
		expected, err := http.ReadRequest(reader)
		if err != nil {
			return // net/http also validates URL escapes, which a gateway leaves to the app.
		}
		require.Equal(t, len(input)-reader.Buffered(), consumed)
		require.Equal(t, len(expected.TransferEncoding) > 0, request.Chunked)
		require.Equal(t, max(expected.ContentLength, 0), max(request.ContentLength, 0))
	})
}

// FuzzResponseParse checks that an accepted head parses to the same value after serialization.
func FuzzResponseParse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 3\r\nConnection: a\r\nA: b\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 200\nTransfer-Encoding: chunked\n\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var first, second Response
		if consumed, _ := first.Parse(input); consumed == 0 || consumed > MaxHeadSize/2 {
			return
		}
		head := AppendStatusLine(nil, first.Status, first.Reason)
		for _, field := range first.Fields {
			head = AppendField(head, field.Name, field.Value)
		}
		consumed, err := second.Parse(append(head, crlf...))
		require.NoError(t, err)
		require.Equal(t, len(head)+len(crlf), consumed)
		require.Equal(t, first.Fields, second.Fields)
	})
}

func BenchmarkRequestParse(b *testing.B) {
	var request Request
	head := []byte(browserRequest)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = request.Parse(head)
	}
}
