package imagesource

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// requestFromSilentServer returns the response of a server that sends text, and then nothing.
func requestFromSilentServer(t *testing.T, text string) (*http.Response, error) {
	client, server := net.Pipe()
	t.Cleanup(func() { server.Close() })
	go func() {
		_, _ = server.Read(make([]byte, 4096))
		_, _ = io.WriteString(server, text)
	}()
	base := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return client, nil }}
	return (&http.Client{Transport: stallGuard{base}}).Get("http://localhost/v2/")
}

func TestSilentRegistryTimesOutButSlowReaderDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := requestFromSilentServer(t, "")
		require.ErrorIs(t, err, errStalled)

		response, err := requestFromSilentServer(t, "HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\npart")
		require.NoError(t, err)
		defer response.Body.Close()
		time.Sleep(2 * stallTimeout)
		startTime := time.Now()
		content, err := io.ReadAll(response.Body)
		require.ErrorIs(t, err, errStalled)
		require.Equal(t, "part", string(content))
		require.Equal(t, stallTimeout, time.Since(startTime))
	})
}
