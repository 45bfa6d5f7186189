package ingress_test

import (
	"fmt"
	"io"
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

// unreadResponseSize fits the router's socket buffer, but not the client's.
const unreadResponseSize = 512 << 10

func writeUnreadResponse(w http.ResponseWriter, _ *http.Request) {
	_, _ = w.Write(make([]byte, unreadResponseSize))
}

func TestDrainWaitsUntilTheClientHasAcknowledgedItsResponse(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"keep-alive", "close"} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			f := routertest.Start(t, writeUnreadResponse)
			client := f.SendRaw("GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: " + option + "\r\n\r\n")
			f.WaitForMetric("responses_total", 1)
			f.Ingress.Drain()
			time.Sleep(2 * time.Second) // a drain closes an idle connection after 1 s
			require.EqualValues(t, 1, f.ReadMetric("connections"))
			require.Equal(t, unreadResponseSize, len(client.ReadResponse().Text))
			client.RequireEOF()
			f.WaitForMetric("connections", 0)
		})
	}
}

func TestUnreadResponseDelaysADrainOnlyForItsTimeout(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, writeUnreadResponse, func(f *routertest.Fixture) { f.Options.UnreadResponseTimeout = 3 * time.Second })
	client := f.SendRaw(routertest.GetRequest)
	f.WaitForMetric("responses_total", 1)
	f.Ingress.Drain()
	f.WaitForMetric("connections", 0)
	require.Equal(t, unreadResponseSize, len(client.ReadResponse().Text))
}

func TestPausedDownloadOutlastsTheIdleTimeout(t *testing.T) {
	t.Parallel()
	for _, option := range []string{"keep-alive", "close"} {
		t.Run(option, func(t *testing.T) {
			t.Parallel()
			const idleTimeout = 3 * time.Second
			f := routertest.Start(t, writeUnreadResponse, func(f *routertest.Fixture) { f.Options.IdleTimeout = idleTimeout })
			client := f.SendRaw("GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: " + option + "\r\n\r\n")
			f.WaitForMetric("responses_total", 1)
			time.Sleep(3 * idleTimeout) // The idle timer and linger.Closer.OutputTimeout expire meanwhile.
			require.EqualValues(t, 1, f.ReadMetric("connections"))
			require.NoError(t, client.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
			require.Equal(t, unreadResponseSize, len(client.ReadResponse().Text))
			f.WaitForMetric("connections", 0)
		})
	}
}

func TestUnreadResponsesDoNotFillTheRouter(t *testing.T) {
	t.Parallel()
	const maxConnections = 16
	f := routertest.Start(t, writeUnreadResponse, func(f *routertest.Fixture) { f.MaxClients = maxConnections })
	const request = "GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: close\r\n\r\n"
	var clients []*routertest.RawClient
	for index := range maxConnections - 1 {
		clients = append(clients, f.SendRaw(request))
		f.WaitForMetric("responses_total", float64(index+1))
		f.WaitForMetric("open_requests", 0)
	}
	refused := f.SendRaw(request)
	require.Equal(t, http.StatusServiceUnavailable, refused.ReadResponse().StatusCode)
	require.NoError(t, refused.Close())
	f.WaitForMetric("connections", maxConnections-1)
	for _, client := range append(clients, f.SendRaw("GET / HTTP/1.1\r\nHost: app.other.localhost\r\n\r\n")) {
		require.Equal(t, unreadResponseSize, len(client.ReadResponse().Text))
	}
}

func TestUnreadClosedWebSocketsDoNotFillTheRouter(t *testing.T) {
	t.Parallel()
	const maxConnections = 16
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
			_, _ = conn.Write(make([]byte, unreadResponseSize))
		}
	}, func(f *routertest.Fixture) { f.MaxClients = maxConnections })
	openWebSocket := func(host string, expectedStatus int) *routertest.RawClient {
		client := f.SendRaw("GET / HTTP/1.1\r\nHost: " + host + "\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		var status int
		_, err := fmt.Fscanf(client, "HTTP/1.1 %d", &status)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, status)
		f.WaitForMetric("open_requests", 0)
		return client
	}
	// The second iteration fails unless the closes of the first have released their charges.
	for range 2 {
		var clients []*routertest.RawClient
		for range maxConnections - 1 {
			clients = append(clients, openWebSocket("app.localhost", http.StatusSwitchingProtocols))
		}
		require.NoError(t, openWebSocket("app.localhost", http.StatusServiceUnavailable).Close())
		f.WaitForMetric("connections", maxConnections-1)
		for _, client := range append(clients, openWebSocket("app.other.localhost", http.StatusSwitchingProtocols)) {
			require.NoError(t, client.Close())
		}
		f.WaitForMetric("connections", 0)
	}
}

func TestPausedDownloadOutlastsADrainOrAFullRouter(t *testing.T) {
	t.Parallel()
	for name, isDraining := range map[string]bool{"drain": true, "connection limit": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const maxConnections = 8
			f := routertest.Start(t, func(w http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/open" {
					<-t.Context().Done()
					return
				}
				writeUnreadResponse(w, request)
			}, func(f *routertest.Fixture) { f.Options.IdleTimeout, f.MaxClients = 3*time.Second, maxConnections })
			client := f.SendRaw(routertest.GetRequest)
			f.WaitForMetric("responses_total", 1)
			if isDraining {
				f.Ingress.Drain()
			} else {
				hostNames := []string{"app.localhost", "app.other.localhost"} // Each project stays within its share.
				for index := range maxConnections - 1 {
					f.SendRaw("GET /open HTTP/1.1\r\nHost: " + hostNames[index%2] + "\r\n\r\n")
				}
				f.WaitForMetric("open_requests", maxConnections-1)
			}
			time.Sleep(2 * f.Options.IdleTimeout) // The idle timer and linger.Closer.OutputTimeout expire meanwhile.

			// A pipelined request would make the kernel discard a closed socket's output now, instead of after minutes.
			require.NoError(t, client.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
			_, err := io.WriteString(client, routertest.GetRequest)
			require.NoError(t, err)
			byteCount, err := io.CopyN(io.Discard, client, unreadResponseSize)
			require.NoError(t, err, "after %d bytes", byteCount)
		})
	}
}
