package hosts

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder/silence"
	"cirrus.example/cirrus/test/harness"
)

// longPollServer never answers /poll. Node closes a connection at its client's FIN, unless /deadlock has blocked the event loop.
const longPollServer = `
let count = 0;
require("http").createServer((request, response) => {
  require("fs").writeSync(1, "received " + request.url + "\n");
  if (request.url.startsWith("/deadlock")) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  if (!request.url.startsWith("/poll")) response.end(String(request.url === "/count" ? ++count : count));
}).listen(process.env.PORT);
`

// abandonRequest disconnects after the app has had the request for long enough that it counts as a timeout.
func abandonRequest(t *testing.T, cluster *harness.Cluster, service, path string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, harness.FormatURL(service, path), nil)
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() {
		response, err := cluster.NewHTTPClient().Do(request)
		if err == nil {
			err = response.Body.Close()
		}
		result <- err
	}()
	harness.WaitUntil(t, service+" has received "+path, func() bool {
		return strings.Contains(cluster.RunCommand(t, "logs", service), "received "+path)
	})
	time.Sleep(3 * silence.MinTimeoutWait)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
}

func TestSuspensionAfterAnUnansweredRequest(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(longPollServer), 0o644))
	waitForSuspension := func(t *testing.T, service string) {
		harness.WaitUntil(t, service+" is suspended", func() bool { return cluster.GetStatus(t, service).GetSuspension().GetIsSuspended() })
	}
	runScenario := func(service, deadline, expectedReason string, sendRequests func(t *testing.T, service string)) {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			cluster.Deploy(t, service, directory, []string{"--idle-timeout=1s", "--suspend=always", "--deadline=" + deadline}, []string{"node", "server.js"})
			require.Equal(t, "1", cluster.Get(t, service, "/count").Body)
			waitForSuspension(t, service)
			sendRequests(t, service)
			harness.WaitUntil(t, "the status contains "+expectedReason, func() bool {
				return strings.Contains(cluster.GetStatus(t, service).GetSuspension().GetReason(), expectedReason)
			})
			require.Equal(t, "1", cluster.Get(t, service, "/count").Body)
		})
	}
	runScenario("poll", "1h", "unanswered in 3 consecutive wakes", func(t *testing.T, service string) {
		require.Equal(t, "2", cluster.Get(t, service, "/count").Body)
		abandonRequest(t, cluster, service, "/poll/first")
		waitForSuspension(t, service)
		require.Equal(t, "3", cluster.Get(t, service, "/count").Body)
		for index := range 3 {
			waitForSuspension(t, service)
			abandonRequest(t, cluster, service, "/poll/"+strconv.Itoa(index))
		}
	})
	runScenario("deadlock", "1h", "neither answered nor closed", func(t *testing.T, service string) {
		abandonRequest(t, cluster, service, "/deadlock")
	})
	runScenario("deadline", "5s", "failed its last request", func(t *testing.T, service string) {
		require.Equal(t, http.StatusGatewayTimeout, cluster.Get(t, service, "/poll").Status)
	})
}
