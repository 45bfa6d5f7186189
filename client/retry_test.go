package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func TestRequestThatCannotBeEncodedIsNotTransient(t *testing.T) {
	controller := httptest.NewServer(http.NotFoundHandler())
	defer controller.Close()
	api, err := New(Config{URLs: []string{controller.URL}, Token: "token"})
	require.NoError(t, err)
	defer api.Close()
	request := &cirrusv1.DeployRequest{Command: []string{"caf\xe9"}}
	_, unaryError := api.Deploy(t.Context(), request)
	_, streamError := api.DeployWithProgress(t.Context(), request)
	for _, err := range []error{unaryError, streamError} {
		require.ErrorContains(t, err, "UTF-8")
		require.False(t, isTransient(err), err)
	}
}
