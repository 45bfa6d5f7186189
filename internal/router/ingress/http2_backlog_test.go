package ingress_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/router/routertest"
)

const backlogResponseSize = 60_000

// startBacklog returns a router at which a client that accepts no data has exceeded the project's share.
func startBacklog(t *testing.T, interval time.Duration) (*routertest.Fixture, frameClient) {
	const streamCount = 16
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, backlogResponseSize)) },
		func(f *routertest.Fixture) { f.Options.MaxBacklogSize, f.Options.BacklogInterval = 512<<10, interval })
	stalled := openStalledStreams(t, f, streamCount)
	f.WaitForCount(&f.AppCalls, streamCount)
	f.WaitForMetric("open_requests", 0)
	return f, stalled
}

func openStalledStreams(t *testing.T, f *routertest.Fixture, streamCount uint32) frameClient {
	client := newFrameClient(t, f)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	for index := range streamCount {
		client.sendHead(1+2*index, true)
	}
	return client
}

func TestUnreadHTTP2ResponsesLimitTheStreamsOfTheirProject(t *testing.T) {
	t.Parallel()
	f, _ := startBacklog(t, time.Hour)
	openStalledStreams(t, f, 250)
	f.WaitForCount(&f.AppCalls, 16+16)
	f.WaitForMetric("open_requests", 0)
	f.WaitForMetric("buffer_requests", 250-16)

	reader := f.NewClient("h2c")
	reader.Fetch(http.MethodGet, "app", nil)
	results := reader.StartRequests("app", 100)
	for range 100 {
		result := <-results
		require.NoError(t, result.Err)
		require.Equal(t, backlogResponseSize, len(result.Text))
	}
	require.EqualValues(t, 16+16+101, f.AppCalls.Load())
}

func TestStalledHTTP2ClientLosesItsResponsesAboveTheProjectShare(t *testing.T) {
	t.Parallel()
	_, stalled := startBacklog(t, 50*time.Millisecond)
	for event := stalled.readEvent(); event != "RST_STREAM CANCEL"; event = stalled.readEvent() {
		require.Equal(t, "HEADERS 200", event)
	}
}
