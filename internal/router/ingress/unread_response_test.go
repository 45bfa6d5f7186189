package ingress_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestCompleteResponseSurvivesAFailedPipelinedRequest(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/fail" {
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
		writeUnreadResponse(w, request)
	})
	client := f.SendRaw(routertest.GetRequest + "GET /fail HTTP/1.1\r\nHost: app.localhost\r\n\r\n")
	f.WaitForMetric("responses_total", 2)
	f.WaitForMetric("open_requests", 0)
	response := routertest.ReadResult(http.ReadResponse(client.Reader, nil))
	knownbug.Expect(t, "the reset for a failed request discards the previous response", response.Err)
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
