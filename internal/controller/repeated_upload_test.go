package controller_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
	"cirrus.example/cirrus/internal/controller"
)

func TestDeployTakesEffectOnceAcrossRepeatedUpload(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	directory := writeApp(t, "one")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.configs[0].APIListen})
	// The server retains the first deploy as a paused controller does, and answers as one that lacks the upload.
	var delayedRequest atomic.Pointer[http.Request]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		assert.NoError(t, err)
		r = r.Clone(context.WithoutCancel(r.Context()))
		r.Body = io.NopCloser(bytes.NewReader(body))
		if r.URL.Path != cirrusv1connect.CirrusServiceDeployWithProgressProcedure || !delayedRequest.CompareAndSwap(nil, r) {
			proxy.ServeHTTP(w, r)
			return
		}
		assert.NoError(t, os.WriteFile(filepath.Join(directory, "created-after-the-scan"), nil, 0o600))
		assert.NoError(t, connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeAborted, errors.New("upload it again"))))
	}))
	defer server.Close()
	api := c.newClient(c.secrets.AdminToken, controller.Config{APIListen: server.Listener.Addr().String()})
	require.NoError(t, getError(api.DeployDirectory(t.Context(), directory, newDeployRequest("web"), nil)))
	require.Equal(t, "r2", c.deployApp("web", "two"))

	response := httptest.NewRecorder()
	proxy.ServeHTTP(response, delayedRequest.Load())
	require.Equal(t, "r2", c.getService("web").Service.Revision)
	require.Contains(t, response.Body.String(), "r1--web")
}
