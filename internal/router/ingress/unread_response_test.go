package ingress_test

import (
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// sendFailingPipeline returns a client that has read nothing, and whose second request has failed after its response head.
func sendFailingPipeline(t *testing.T, protocol string, options ...func(*routertest.Fixture)) (*routertest.Fixture, *routertest.RawClient) {
	f := routertest.Start(t, func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/fail" {
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
		writeUnreadResponse(w, request)
	}, options...)
	client := f.SendRaw(routertest.GetRequest + "GET /fail " + protocol + "\r\nHost: app.localhost\r\n\r\n")
	f.WaitForMetric("responses_total", 2)
	f.WaitForMetric("open_requests", 0)
	return f, client
}

func TestCompleteResponseSurvivesAFailedPipelinedRequest(t *testing.T) {
	t.Parallel()
	for framing, protocol := range map[string]string{"chunked": "HTTP/1.1", "close-delimited": "HTTP/1.0"} {
		t.Run(framing, func(t *testing.T) {
			t.Parallel()
			f, client := sendFailingPipeline(t, protocol)
			response := routertest.ReadResult(http.ReadResponse(client.Reader, nil))
			require.NoError(t, response.Err)
			require.Equal(t, unreadResponseSize, len(response.Text))
			require.ErrorIs(t, routertest.ReadResult(http.ReadResponse(client.Reader, nil)).Err, syscall.ECONNRESET)
			f.WaitForMetric("connections", 0)
		})
	}
}

func TestDelayedResetEndsWhenTheClientCloses(t *testing.T) {
	t.Parallel()
	f, client := sendFailingPipeline(t, "HTTP/1.1")
	require.NoError(t, client.Close())
	f.WaitForMetric("connections", 0)
}

func TestDelayedResetDelaysADrainOnlyForItsTimeout(t *testing.T) {
	t.Parallel()
	f, client := sendFailingPipeline(t, "HTTP/1.0", func(f *routertest.Fixture) { f.Options.UnreadResponseTimeout = 3 * time.Second })
	f.Ingress.Drain()
	f.WaitForMetric("connections", 0)
	require.NoError(t, client.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
	_, err := io.Copy(io.Discard, client.Reader)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestResetIsNotDelayedWithoutPipelining(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(w http.ResponseWriter, request *http.Request) {
		writeUnreadResponse(w, request)
		if request.URL.Path == "/fail" {
			panic(http.ErrAbortHandler)
		}
	})
	client := f.SendRaw("HEAD / HTTP/1.1\r\nHost: app.localhost\r\n\r\n")
	require.NoError(t, routertest.ReadResult(http.ReadResponse(client.Reader, &http.Request{Method: http.MethodHead})).Err)
	_, err := io.WriteString(client, "GET /fail HTTP/1.1\r\nHost: app.localhost\r\n\r\n")
	require.NoError(t, err)
	f.WaitForMetric("connections", 0)
}

func TestRefusalReachesAClientThatFinishesASlowUploadFirst(t *testing.T) {
	t.Parallel()
	const writeInterval, bodySize = 100 * time.Millisecond, 900 // 90 s, three times maxLingerDuration
	f := routertest.Start(t, routertest.WriteOK)
	client := f.SendRaw(fmt.Sprintf("POST / HTTP/1.1\r\nHost: unknown.example\r\nContent-Length: %d\r\n\r\n", bodySize))
	require.NoError(t, client.SetDeadline(time.Time{}))
	f.WaitForMetric("responses_total", 1)
	var violation error
	for offset := 0; offset < bodySize && violation == nil; offset++ {
		time.Sleep(writeInterval)
		_, violation = io.WriteString(client, "x")
	}
	knownbug.Expect(t, "the router resets an upload whose client has not read the refusal", violation)
}
