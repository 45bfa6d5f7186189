package client

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/model/apiheader"
)

// startController answers every call with an empty message.
func startController(t *testing.T) (url string, callCount *atomic.Int32) {
	callCount = &atomic.Int32{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		callCount.Add(1)
		w.Header().Set("Content-Type", "application/proto")
	}))
	t.Cleanup(server.Close)
	return server.URL, callCount
}

func newClient(t *testing.T, config Config) *Client {
	api, err := New(config)
	require.NoError(t, err)
	t.Cleanup(api.Close)
	return api
}

func TestOnlyCallsWithoutEffectMoveToNextController(t *testing.T) {
	for name, test := range map[string]struct {
		handler            http.HandlerFunc
		expectedWriteCount int32
	}{
		"broken connection": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, 0},
		"bad gateway":       {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }, 0},
		"refusal": {func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(apiheader.Delivery, apiheader.DeliveryNone)
			w.WriteHeader(http.StatusServiceUnavailable)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			failing := httptest.NewServer(test.handler)
			defer failing.Close()
			url, callCount := startController(t)
			config := Config{URLs: []string{failing.URL, url}}

			_, _ = newClient(t, config).CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{})
			require.Equal(t, test.expectedWriteCount, callCount.Load())
			_, err := newClient(t, config).ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
			require.NoError(t, err)
		})
	}
}

func TestDiscoveredPlainHTTPURLGetsNoToken(t *testing.T) {
	stopped := httptest.NewServer(http.NotFoundHandler())
	url, callCount := startController(t)
	stopped.Close()
	_, err := newClient(t, Config{URLs: []string{stopped.URL}, DiscoveredURLs: []string{url}}).ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
	require.ErrorContains(t, err, "no controller is reachable")
	require.Zero(t, callCount.Load())
}

func TestResetConnectionIsUnavailable(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_ = connection.(*net.TCPConn).SetLinger(0)
			_ = connection.Close()
		}
	}))
	defer server.Close()
	api := newClient(t, Config{URLs: []string{server.URL}})
	_, err := api.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
	_, err = api.CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
}
