package hosts

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness"
)

func TestInstanceSleepsOnAfterAKeepAliveConnectionCloses(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	api := &httptest.Server{Config: &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The test verifies the echo.
		_, _ = w.Write(body)
	})}}
	sandboxtest.AddRemoteMachine(t, func() {
		var err error
		api.Listener, err = net.Listen("tcp", sandboxtest.RemoteAddress+":80")
		require.NoError(t, err)
	})
	api.Start()
	defer api.Close()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	directory := filepath.Dir(harness.BuildProgram(t, "test/hosts/testdata/apiclient"))
	cluster.Deploy(t, "web", directory, []string{"--idle-timeout=10ms", "--suspend=always", "--env=API_URL=" + api.URL}, []string{"./apiclient"})
	waitForConnections := func(expectedCount int) {
		harness.WaitUntil(t, "web is suspended with "+strconv.Itoa(expectedCount)+" connections", func() bool {
			suspension := cluster.GetStatus(t, "web").GetSuspension()
			require.NotContains(t, suspension.GetReason(), "was stopped")
			return suspension.GetIsSuspended() && len(suspension.GetConnections()) == expectedCount
		})
	}
	for count := range 3 {
		require.Equal(t, strconv.Itoa(count+1), cluster.Get(t, "web", "/count").Body)
		waitForConnections(1)
		api.CloseClientConnections()
		waitForConnections(0)
	}
}
