//go:build linux

package differential

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// The fields that docs/using/requests.md says a router adds, hop-by-hop fields, and the time.
var (
	ignoredRequestField  = regexp.MustCompile(`^(:.*|cirrus-request-id|forwarded|x-forwarded-(for|host|proto)|via|connection|transfer-encoding|expect)$`)
	ignoredResponseField = regexp.MustCompile(`^(Cirrus-(Request-Id|Revision|Instance|Wake)|Server-Timing|Connection|Keep-Alive|Date)$`)
)

type uploadKind string

const (
	noUpload        uploadKind = "none"
	sizedUpload     uploadKind = "sized"
	streamedUpload  uploadKind = "streamed"  // with a trailer
	continuedUpload uploadKind = "continued" // with Expect: 100-continue
)

// exchangeCase is one request, and the response that it asks the app for.
type exchangeCase struct {
	method, path, responseFraming   string
	upload                          uploadKind
	status, uploadSize, repeatCount int
}

func listCases() (cases []exchangeCase) {
	random := rand.New(rand.NewPCG(1, 2))
	paths, uploadSizes, repeatCounts := []string{"/", "/a%2Fb/../c;d", "//double"}, []int{1, 2 << 10, 300 << 10}, []int{0, 1, 1000, 30_000}
	framings := []string{"sized", "streamed"}
	uploads := []uploadKind{noUpload, sizedUpload, streamedUpload, continuedUpload}
	for methodIndex, method := range []string{"GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "PROPFIND"} {
		for statusIndex, status := range []int{200, 201, 204, 206, 302, 304, 404, 429, 500, 503} {
			upload := uploads[(methodIndex+statusIndex)%len(uploads)] // each method and each status meets every kind
			added := exchangeCase{method, paths[random.IntN(3)], framings[random.IntN(2)], upload, status, uploadSizes[random.IntN(3)], repeatCounts[random.IntN(4)]}
			if status == http.StatusNoContent || status == http.StatusNotModified {
				added.repeatCount = 0
			}
			if method == http.MethodHead {
				added.upload = noUpload
			}
			cases = append(cases, added)
		}
	}
	return cases
}

func (c exchangeCase) newRequest(ctx context.Context, service string) (*http.Request, error) {
	target := fmt.Sprintf("%s?status=%d&framing=%s&repeat=%d&empty&escaped=%%20+", c.path, c.status, c.responseFraming, c.repeatCount)
	request, err := http.NewRequestWithContext(ctx, c.method, harness.FormatURL(service, target), nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"User-Agent": {"test"}, "Cookie": {"a=1; b=2"}, "X-Repeated": {"1", "2"}, "X-Empty": {""}, "Authorization": {"Basic YTpi"}}
	if c.upload != noUpload {
		request.Body, request.ContentLength = io.NopCloser(io.LimitReader(rand.NewChaCha8([32]byte{}), int64(c.uploadSize))), int64(c.uploadSize)
	}
	switch c.upload {
	case streamedUpload:
		request.ContentLength, request.Trailer = -1, http.Header{"X-Checksum": {"abc"}}
	case continuedUpload:
		request.Header.Set("Expect", "100-continue")
	}
	return request, nil
}

// observation is what the client and the app have received.
type observation struct {
	InterimStatuses []int
	Status          int
	Header, Trailer http.Header
	BodyDigest      string
	Request         struct {
		Method, Target, Digest string
		Fields                 map[string]string
	}
}

func observeExchange(t *testing.T, client http.RoundTripper, service string, test exchangeCase) (observed observation) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	request, err := test.newRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status != http.StatusContinue { // without it, the client would not send the body
			observed.InterimStatuses = append(observed.InterimStatuses, status)
		}
		return nil
	}}), service)
	require.NoError(t, err)
	response, err := client.RoundTrip(request)
	require.NoError(t, err, "%+v", test)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err, "%+v", test)
	require.NoError(t, json.Unmarshal([]byte(response.Header.Get("X-Received")), &observed.Request), "%+v: %s %.200s", test, response.Status, body)

	maps.DeleteFunc(observed.Request.Fields, func(name, _ string) bool { return ignoredRequestField.MatchString(name) })
	maps.DeleteFunc(response.Header, func(name string, _ []string) bool {
		return name == "X-Received" || ignoredResponseField.MatchString(name)
	})
	if response.StatusCode == http.StatusNoContent {
		response.Header.Del("Content-Length") // RFC 9110, section 8.6, forbids it
	}
	if len(response.Trailer) > 0 {
		response.Header.Del("Content-Length") // HTTP/1.1 cannot combine them, so the host removes it
	}
	// Go's clients differ in where they put the names that a response announces.
	response.Header.Del("Trailer")
	maps.DeleteFunc(response.Trailer, func(_ string, values []string) bool { return values == nil })
	if len(response.Trailer) == 0 {
		response.Trailer = nil
	}
	observed.Status, observed.Header, observed.Trailer = response.StatusCode, response.Header, response.Trailer
	observed.BodyDigest = fmt.Sprintf("%d bytes, %x", len(body), sha256.Sum256(body))
	return observed
}

// limitToHTTP10 removes what that version cannot carry.
func (o observation) limitToHTTP10() observation {
	o.InterimStatuses, o.Trailer = nil, nil
	return o
}

func TestEveryClientGetsTheDirectResult(t *testing.T) {
	cluster, cases := startCluster(t), listCases()
	for service, command := range serverCommands {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			deployServer(t, cluster, service, command)
			directClient := startDirectServer(t, service)
			var expected []observation
			for _, test := range cases {
				expected = append(expected, observeExchange(t, directClient, service, test))
			}
			for _, clientProtocol := range clientProtocols {
				t.Run(string(clientProtocol), func(t *testing.T) {
					client := newRouterClient(t, cluster, clientProtocol)
					for index, test := range cases {
						if clientProtocol != http10 {
							require.Equal(t, expected[index], observeExchange(t, client, service, test), "%+v", test)
						} else if test.upload != streamedUpload {
							require.Equal(t, expected[index].limitToHTTP10(), observeExchange(t, client, service, test).limitToHTTP10(), "%+v", test)
						}
					}
				})
			}
			cluster.WaitForLeaseCount(t, service, 0)
		})
	}
}
