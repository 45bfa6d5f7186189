package ingress_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestSlowHTTP2DownloadSurvivesTheCloseAfterGoAway(t *testing.T) {
	const size = 512 << 10 // fits the router's socket buffer, but not the client's
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, size)) })
	client := f.SendRaw(http2.ClientPreface)
	framer := http2.NewFramer(client, client)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}))
	require.NoError(t, framer.WriteWindowUpdate(0, size))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: encodeFieldBlock(t, "GET"), EndStream: true, EndHeaders: true}))
	f.WaitForMetric("responses_total", 1)
	f.Ingress.Drain()
	time.Sleep(1500 * time.Millisecond) // a close without lingering would happen meanwhile

	require.NoError(t, framer.WriteWindowUpdate(0, 1))
	for received := 0; received < size; {
		data, err := readNextData(framer)
		require.NoError(t, err, "after %d bytes", received)
		received += len(data)
	}
}
