package hosts

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/host/forwarder/silence"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// longPollServer never answers /poll. Node closes a connection at its client's FIN, unless /deadlock has blocked the event loop.
const longPollServer = `
let count = 0;
require("http").createServer((request, response) => {
  require("fs").writeSync(1, "received " + request.url + "\n");
  if (request.url.startsWith("/deadlock")) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);
  if (request.url.startsWith("/fail")) response.statusCode = 500;
  if (!request.url.startsWith("/poll")) response.end(String(request.url === "/count" ? ++count : count));
}).listen(process.env.PORT);
process.on("SIGTERM", () => {
  require("fs").writeSync(1, "SIGTERM at count " + count + "\n");
  process.exit(0);
});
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

func waitForSuspendedStatus(t *testing.T, cluster *harness.Cluster, service string) {
	harness.WaitUntil(t, service+" is suspended", func() bool { return cluster.GetStatus(t, service).GetSuspension().GetIsSuspended() })
}

// deployLongPollServer returns when an instance whose count is 1 is suspended.
func deployLongPollServer(t *testing.T, cluster *harness.Cluster, service string, flags ...string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(longPollServer), 0o644))
	cluster.Deploy(t, service, directory, append(flags, "--idle-timeout=1s", "--suspend=always"), []string{"node", "server.js"})
	require.Equal(t, "1", cluster.Get(t, service, "/count").Body)
	waitForSuspendedStatus(t, cluster, service)
}

func TestSuspensionAfterAnUnansweredRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	runScenario := func(service, flag string, sendRequests func(t *testing.T, service string)) {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			deployLongPollServer(t, cluster, service, flag)
			sendRequests(t, service)
			harness.WaitUntil(t, "the status reports the unanswered request", func() bool {
				return strings.Contains(cluster.GetStatus(t, service).GetSuspension().GetReason(), "left its last request unanswered")
			})
			require.Equal(t, "1", cluster.Get(t, service, "/count").Body)
		})
	}
	runScenario("poll", "--deadline=1h", func(t *testing.T, service string) {
		require.Equal(t, "2", cluster.Get(t, service, "/count").Body)
		abandonRequest(t, cluster, service, "/poll")
		harness.WaitUntil(t, "the app has handled SIGTERM", func() bool {
			return strings.Contains(cluster.RunCommand(t, "logs", service), "SIGTERM at count 2")
		})
	})
	runScenario("deadlock", "--shutdown-timeout=1s", func(t *testing.T, service string) {
		abandonRequest(t, cluster, service, "/deadlock")
	})
	runScenario("deadline", "--deadline=5s", func(t *testing.T, service string) {
		require.Equal(t, http.StatusGatewayTimeout, cluster.Get(t, service, "/poll").Status)
	})
}

func TestLastResponseDecidesTheSuspension(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	deployLongPollServer(t, cluster, "web")
	require.Equal(t, http.StatusInternalServerError, cluster.Get(t, "web", "/fail").Status)
	harness.WaitUntil(t, "the app has handled SIGTERM", func() bool {
		return strings.Contains(cluster.RunCommand(t, "logs", "web"), "SIGTERM at count 1")
	})
	require.Contains(t, cluster.GetStatus(t, "web").GetSuspension().GetReason(), "5xx")

	cluster.RunCommand(t, "update", "web", "--idle-timeout=5s")
	require.Equal(t, http.StatusInternalServerError, cluster.Get(t, "web", "/fail").Status)
	require.Equal(t, "1", cluster.Get(t, "web", "/count").Body)
	cluster.WaitUntilAsleep(t, "web")
	waitForSuspendedStatus(t, cluster, "web")
	require.Equal(t, "2", cluster.Get(t, "web", "/count").Body)
}

func TestResumedInstanceWithoutADeliveredRequestIsSuspended(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	deployLongPollServer(t, cluster, "web", "--after-restore-path=/hook")
	// The host answers a request for the after-restore path itself, after the wake.
	require.Equal(t, http.StatusNotFound, cluster.Get(t, "web", "/hook").Status)
	cluster.WaitUntilAsleep(t, "web")
	waitForSuspendedStatus(t, cluster, "web")
	require.Equal(t, "2", cluster.Get(t, "web", "/count").Body)
}

func TestInstanceSurvivesAnAbandonedLongPoll(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	deployLongPollServer(t, cluster, "web")
	abandonRequest(t, cluster, "web", "/poll")
	harness.WaitUntil(t, "the instance is suspended or stopped", func() bool {
		status := cluster.GetStatus(t, "web").GetSuspension()
		return status.GetIsSuspended() || strings.Contains(status.GetReason(), "unanswered")
	})
	var violation error
	if count := cluster.Get(t, "web", "/count").Body; count != "2" {
		violation = fmt.Errorf("count is %s, expected 2", count)
	}
	knownbug.Expect(t, "an abandoned long poll prevents the suspension of a healthy instance", violation)
}

func TestAbortedUploadPreventsSuspension(t *testing.T) {
	t.Parallel()
	requireStopAfterAbort(t, 20, func(_ *harness.Cluster, conn net.Conn) { require.NoError(t, conn.Close()) })
}

func TestRouterCrashPreventsSuspension(t *testing.T) {
	t.Parallel()
	requireStopAfterAbort(t, 2, func(cluster *harness.Cluster, _ net.Conn) { cluster.SignalNode("router-0", syscall.SIGKILL) })
}

// requireStopAfterAbort sends 2 of contentLength body bytes, and calls abortRequest while the handler runs.
func requireStopAfterAbort(t *testing.T, contentLength int, abortRequest func(*harness.Cluster, net.Conn)) {
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	deployLongPollServer(t, cluster, "web")
	require.Equal(t, "2", cluster.Get(t, "web", "/count").Body) // A wake without any response ends in a stop.
	conn, err := net.Dial("tcp", cluster.ListNodes(pki.RoleRouter)[0].Address)
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST /poll HTTP/1.1\r\nHost: web.localhost\r\nContent-Length: %d\r\n\r\nab", contentLength)
	require.NoError(t, err)
	harness.WaitUntil(t, "web has received /poll", func() bool {
		return strings.Contains(cluster.RunCommand(t, "logs", "web"), "received /poll")
	})
	time.Sleep(3 * silence.MinTimeoutWait)
	abortRequest(cluster, conn)
	harness.WaitUntil(t, "the app has handled SIGTERM", func() bool {
		return strings.Contains(cluster.RunCommand(t, "logs", "web"), "SIGTERM at count 2")
	})
}
