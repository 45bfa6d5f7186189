package publicapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/cluster/node"
)

func TestWaitingUploadsDoNotBlockTheirHTTP2Connection(t *testing.T) {
	certificateSource := httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = true
	certificateSource.StartTLS()
	defer certificateSource.Close()
	client := certificateSource.Client()
	client.Transport.(*http.Transport).MaxConnsPerHost = 1
	listener, err := tls.Listen("tcp", "127.0.0.1:0", certificateSource.TLS)
	require.NoError(t, err)
	handler := limitUploads(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.Copy(io.Discard, r.Body); err != nil || r.ProtoMajor != 2 {
			w.WriteHeader(http.StatusBadRequest)
		}
	}), 1, uploadStallTimeout)
	go func() { _ = node.ServeAPI(t.Context(), listener, handler) }()

	var uploads errgroup.Group
	body := make([]byte, 4<<20)
	for range 8 {
		uploads.Go(func() error {
			response, err := client.Post("https://"+listener.Addr().String(), "application/x-tar", bytes.NewReader(body))
			if err != nil {
				return err
			}
			assert.Equal(t, http.StatusOK, response.StatusCode)
			return response.Body.Close()
		})
	}
	require.NoError(t, uploads.Wait())
}

func TestWaitingHTTP2UploadsAreBounded(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	handler := limitUploads(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ctx.Done() }), 1, uploadStallTimeout)
	responses := make(chan *httptest.ResponseRecorder, maxProjectStreamCount+1)
	for range cap(responses) {
		go func() {
			request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), httptest.NewRecorder()
			request.ProtoMajor = 2
			handler.ServeHTTP(response, request)
			responses <- response
		}()
	}
	first := <-responses
	require.Equal(t, http.StatusServiceUnavailable, first.Code)
	require.Equal(t, "application/json", first.Header().Get("Content-Type"))
	require.Contains(t, first.Body.String(), "unfinished uploads")
}
