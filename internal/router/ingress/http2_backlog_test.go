package ingress_test

import (
	"net/http"
	"strings"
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

func TestThrottledStreamsOfASlowReaderAreAllServed(t *testing.T) {
	t.Parallel()
	const streamCount, backlogInterval, waitTimeout = 18, 4 * time.Second, 5 * time.Second
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, backlogResponseSize)) },
		func(f *routertest.Fixture) {
			f.Options.MaxBacklogSize, f.Options.BacklogInterval, f.Dispatch.WaitTimeout = 128<<10, backlogInterval, waitTimeout
		})
	client := openStalledStreams(t, f, 16)
	f.WaitForCount(&f.AppCalls, 16)
	f.WaitForMetric("open_requests", 0)
	require.NoError(t, client.WriteWindowUpdate(0, streamCount*backlogResponseSize))
	for index := uint32(16); index < streamCount; index++ {
		client.sendHead(1+2*index, true)
	}
	// 35 KB/s for 13 s, which completes no response.
	for range 26 {
		for index := range uint32(16) {
			require.NoError(t, client.WriteWindowUpdate(1+2*index, 1100))
		}
		time.Sleep(500 * time.Millisecond)
	}
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: backlogResponseSize}))
	for headCount := 0; headCount < streamCount; {
		if event := client.readEvent(); !strings.HasPrefix(event, "DATA") {
			require.Equal(t, "HEADERS 200", event)
			headCount++
		}
	}
}
