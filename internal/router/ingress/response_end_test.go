package ingress_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestEarlyCloseDelimitedResponseEndsBeforeItsUpload(t *testing.T) {
	t.Parallel()
	bodies := make(chan string, 1)
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, reader, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n")
		body, _ := io.ReadAll(io.LimitReader(reader, 4))
		bodies <- string(body)
	})
	client := f.SendRaw("POST / HTTP/1.0\r\nHost: app.localhost\r\nContent-Length: 4\r\n\r\nab")
	require.Equal(t, "ok", client.ReadResponse().Text)
	client.SendText("cd")
	require.Equal(t, "abcd", <-bodies)
}

func TestResponseMayPauseAfterALateHalfClose(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ version, contentLength, rest string }{
		"chunked":         {"1.1", "", "b"},
		"last chunk":      {"1.1", "", ""},
		"sized":           {"1.1", "2", "b"},
		"close-delimited": {"1.0", "", "b"},
	} {
		t.Run(name, func(t *testing.T) {
			f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
				if test.contentLength != "" {
					w.Header().Set("Content-Length", test.contentLength)
				}
				fmt.Fprint(w, "a")
				_ = http.NewResponseController(w).Flush()
				time.Sleep(400 * time.Millisecond)
				fmt.Fprint(w, test.rest)
			})
			client := f.SendRaw("GET / HTTP/" + test.version + "\r\nHost: app.localhost\r\n\r\n")
			response, err := http.ReadResponse(client.Reader, nil)
			require.NoError(t, client.CloseWrite())
			result := routertest.ReadResult(response, err)
			require.NoError(t, result.Err)
			require.Equal(t, "a"+test.rest, result.Text)
		})
	}
}
