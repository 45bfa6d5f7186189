package publicapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestStalledUploadReleasesItsSlot(t *testing.T) {
	started, readErrors := make(chan struct{}, 2), make(chan error, 2)
	server := httptest.NewServer(limitUploads(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		started <- struct{}{}
		_, err := io.Copy(io.Discard, r.Body)
		readErrors <- err
	}), 1, 200*time.Millisecond))
	defer server.Close()
	stalled, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer stalled.Close()
	_, err = fmt.Fprint(stalled, "POST / HTTP/1.1\r\nHost: controller\r\nContent-Length: 100\r\n\r\nx")
	require.NoError(t, err)
	<-started

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, strings.NewReader(""))
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-readErrors))
	require.NoError(t, <-readErrors)
}
