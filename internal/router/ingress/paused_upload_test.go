package ingress_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestRefusedUploadThatPausesGetsTheAppsResponse(t *testing.T) {
	t.Parallel()
	const (
		bodySize      = 16 << 20        // exceeds the socket buffers, so a write to a closed connection fails
		pauseDuration = 9 * time.Second // exceeds the host's refusedUploadTimeout plus the router's lingerTimeout
	)
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n")
		_, _ = io.Copy(io.Discard, buffered)
	}, func(f *routertest.Fixture) { f.Options.IdleTimeout = time.Hour })
	client := f.SendRaw(fmt.Sprintf("POST / HTTP/1.1\r\nHost: app.localhost\r\nContent-Length: %d\r\n\r\na", bodySize))
	f.WaitForMetric("responses_total", 1)
	time.Sleep(pauseDuration)

	require.NoError(t, client.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
	_, err := client.Write(make([]byte, bodySize-1))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
