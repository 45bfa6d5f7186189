package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func TestRouterAddressAsAPIURLIsReported(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Cirrus-Error", "service_not_found")
		w.WriteHeader(http.StatusNotFound)
	}))
	defer router.Close()
	api, err := New(Config{URLs: []string{router.URL}, Token: "token"})
	require.NoError(t, err)
	defer api.Close()

	_, err = api.ListServices(t.Context(), &cirrusv1.ListServicesRequest{})
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	require.ErrorContains(t, err, `"`+router.URL+`" is the address of a router`)
}
