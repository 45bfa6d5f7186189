package scenarios

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestFailingRestoresAreRefusedWithBackoff(t *testing.T) {
	const requestCount = 200
	t.Parallel()
	for _, fault := range []string{"hang", "exit"} {
		t.Run(fault, func(t *testing.T) {
			cluster := startCluster(t)
			client := cluster.NewHTTPClient()
			client.Timeout = 2 * wakeTimeout
			cluster.DeployTestApp(t, "healthy", "--idle-timeout=10ms")
			setFault := deployWithRestoreFault(t, cluster, "broken", "--instance-concurrency=10")
			setFault(fault)
			requireRefusal := func(response harness.Response) {
				requirePlatformError(t, response, http.StatusServiceUnavailable, "none", "restore_failed", "wake_timeout")
			}

			responses := make([]harness.Response, requestCount)
			requests, pending := errgroup.WithContext(t.Context())
			for index := range responses {
				requests.Go(func() (err error) {
					responses[index], err = harness.Fetch(client, harness.FormatURL("broken", "/"))
					return err
				})
			}
			result := make(chan error, 1)
			go func() { result <- requests.Wait() }()
			for isPending := true; isPending; isPending = pending.Err() == nil {
				cluster.WaitUntilAsleep(t, "healthy")
				cluster.GetAppInfo(t, "healthy")
			}
			require.NoError(t, <-result)
			for _, response := range responses {
				requireRefusal(response)
			}
			require.Zero(t, cluster.SumMetric(t, pki.RoleRouter, "cirrus_router_buffer_requests"))

			countStartedRestores := func() float64 {
				return cluster.SumMetric(t, pki.RoleHost, "cirrus_host_instances") + cluster.SumMetric(t, pki.RoleHost, "cirrus_host_restores_total")
			}
			harness.WaitUntil(t, "ten requests are refused without a wait or a restore", func() bool {
				initialCount := countStartedRestores()
				for range 10 {
					response := cluster.Get(t, "broken", "/")
					if requireRefusal(response); response.Header.Get("Cirrus-Error") != "restore_failed" {
						return false
					}
				}
				return countStartedRestores() == initialCount
			})
			setFault("")
			harness.WaitUntil(t, "the service recovers", func() bool { return cluster.Get(t, "broken", "/").Status == http.StatusOK })
		})
	}
}

func TestAbortAtEachStageFreesTheSlot(t *testing.T) {
	cluster := startCluster(t)
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms", "--max-concurrency=1", "--queue-timeout=1m")
	runForEachProtocol(t, cluster, func(t *testing.T, client *http.Client) {
		for stage, abortRequest := range map[string]func(){
			"queued": func() {
				defer openResponse(t, client, "web", "/events?count=2&interval=1h", nil).Body.Close()
				abortWaitingRequest(t, cluster, client)
			},
			"before the response head": func() {
				defer startRequest(t, client, "web", "/work?delay=1h")()
				waitForHostMetric(t, cluster, "cirrus_host_leases", 1)
			},
			"in a silent response body": func() { openResponse(t, client, "web", "/events?count=2&interval=1h", nil).Body.Close() },
			"in a large response body":  func() { openResponse(t, client, "web", fmt.Sprint("/work?size=", 1<<40), nil).Body.Close() },
			"in the request body": func() {
				upload, writer := io.Pipe()
				go fmt.Fprint(writer, "start")
				openResponse(t, client, "web", "/echo", upload)
				writer.CloseWithError(io.ErrUnexpectedEOF)
			},
		} {
			t.Log("aborting a request", stage)
			abortRequest()
			waitForHostMetric(t, cluster, "cirrus_host_leases", 0)
			cluster.GetAppInfo(t, "web")
		}
	})
}

func TestAbortDuringTheRestoreFreesTheSlot(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"http1", "h2c"} {
		t.Run(protocol, func(t *testing.T) {
			cluster := startCluster(t)
			setFault := deployWithRestoreFault(t, cluster, "web", "--max-concurrency=1")
			setFault("hang")
			for range 3 { // Each request needs the slot of the previous one.
				abortWaitingRequest(t, cluster, newClient(t, cluster, protocol))
			}
			setFault("")
			harness.WaitUntil(t, "the service answers", func() bool { return cluster.Get(t, "web", "/").Status == http.StatusOK })
		})
	}
}

// abortWaitingRequest requires that the abort ends the wait, and not a timeout, which is a rejection.
func abortWaitingRequest(t *testing.T, cluster *harness.Cluster, client *http.Client) {
	home := cluster.GetNode(cluster.GetStatus(t, "web").Home)
	waitForWaiterCount := func(expected float64) {
		harness.WaitUntil(t, fmt.Sprint(expected, " requests wait"), func() bool { return harness.ReadMetric(t, home, "cirrus_host_waiting_requests") == expected })
	}
	abort := startRequest(t, client, "web", "/")
	waitForWaiterCount(1)
	expectedCount := harness.ReadMetric(t, home, "cirrus_host_rejections_total")
	abort()
	waitForWaiterCount(0)
	require.Equal(t, expectedCount, harness.ReadMetric(t, home, "cirrus_host_rejections_total"))
}
