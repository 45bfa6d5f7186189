package scenarios

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestNineInstancesServeWhenTheTenthIsBroken(t *testing.T) {
	const instanceCount, instanceConcurrency = 10, 2
	cluster := startCluster(t)
	// A request that the broken instance has read cannot be repeated, and five such failures retire it.
	for fault, maxFailureCount := range map[string]int{"exit": 0, "refuse": 0, "drop": 5} {
		t.Run(fault, func(t *testing.T) {
			service, client := fault, cluster.NewHTTPClient()
			cluster.DeployTestApp(t, service, "--idle-timeout=10m", fmt.Sprint("--instance-concurrency=", instanceConcurrency))
			sockets := map[string]*harness.WebSocket{} // by instance
			var surplus []*harness.WebSocket
			for len(sockets) < instanceCount {
				socket, err := harness.OpenWebSocket(t.Context(), client, service, "id")
				require.NoError(t, err)
				t.Cleanup(func() { _ = socket.CloseNow() })
				if instance := socket.Header.Get("Cirrus-Instance"); sockets[instance] == nil {
					sockets[instance] = socket
				} else {
					surplus = append(surplus, socket)
				}
			}
			for _, socket := range surplus {
				require.NoError(t, socket.CloseNow())
			}
			cluster.WaitForLeaseCount(t, service, instanceCount)

			// This breaks the instance that the gate prefers.
			cluster.Get(t, service, "/break?fault="+fault)
			failureCount := 0
			for range 200 {
				if response := cluster.Get(t, service, "/"); response.Status != http.StatusOK {
					requirePlatformError(t, response, http.StatusBadGateway, "unknown", "instance_failed")
					failureCount++
				}
			}
			require.LessOrEqual(t, failureCount, maxFailureCount)
			intactCount := 0
			for _, socket := range sockets {
				if socket.ExchangeMessage(t.Context()) == nil {
					intactCount++
				}
			}
			if fault == "exit" {
				intactCount++
			}
			require.Equal(t, instanceCount, intactCount)
		})
	}
}

func TestDeathAfterOneChunkIsAReadErrorInEveryFraming(t *testing.T) {
	cluster := startCluster(t)
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms")
	runForEachProtocol(t, cluster, func(t *testing.T, client *http.Client) {
		for _, framing := range []string{"length", "chunked", "close"} {
			for _, delay := range []string{"0s", "1ms", "200ms"} {
				path := "/crash?framing=" + framing + "&delay=" + delay
				// The reset may overtake bytes that the client has not read.
				response, err := harness.Fetch(client, harness.FormatURL("web", path))
				require.Error(t, err, "%s: %+v", path, response)
				require.Contains(t, []string{"", "partial"}, response.Body, path)
				cluster.WaitUntilAsleep(t, "web")
			}
		}
	})
	t.Run("HTTP/1.0", func(t *testing.T) {
		for _, framing := range []string{"chunked", "close"} {
			connection := harness.Connect(t, cluster.GetNode("router-0"))
			fmt.Fprintf(connection, "GET /crash?framing=%s&delay=200ms HTTP/1.0\r\nHost: web.localhost\r\n\r\n", framing)
			received, err := io.ReadAll(connection)
			require.ErrorIs(t, err, syscall.ECONNRESET, "a close would end this body cleanly")
			require.Regexp(t, `(^|\r\n\r\n(partial)?)$`, string(received))
			cluster.WaitUntilAsleep(t, "web")
		}
	})
}

func TestRequestDroppedOnAReusedConnectionRunsOnce(t *testing.T) {
	cluster := startSingleHostCluster(t, "--host-arg=--event-loops=1") // Each loop has its own connections to an app.
	serviceCount := 0
	countConnections := func() float64 { return cluster.SumMetric(t, pki.RoleHost, "cirrus_host_app_connections_opened_total") }
	runForEachProtocol(t, cluster, func(t *testing.T, client *http.Client) {
		client.Transport.(*http.Transport).DisableKeepAlives = false // Only one client connection can reuse an app connection.
		defer client.CloseIdleConnections()
		reuseCount := 0
		harness.WaitUntil(t, "the app has dropped five reused connections", func() bool {
			// A drop ends the reuse of an app's connections, so each one needs a new app.
			serviceCount++
			service := fmt.Sprint("web", serviceCount)
			cluster.DeployTestApp(t, service, "--idle-timeout=10m", "--max-concurrency=1", "--start-mode=boot", "--env=SERVICE="+service)
			initialRequestCount := cluster.GetAppInfo(t, service).RequestCount
			// One new connection carries both requests.
			initialConnectionCount := countConnections()
			_, err := harness.Fetch(client, harness.FormatURL(service, "/"))
			require.NoError(t, err)
			response, err := harness.Fetch(client, harness.FormatURL(service, "/drop"))
			require.NoError(t, err)
			requirePlatformError(t, response, http.StatusBadGateway, "unknown", "instance_failed")
			if countConnections()-initialConnectionCount <= 1 {
				reuseCount++
			}
			require.Equal(t, initialRequestCount+3, cluster.GetAppInfo(t, service).RequestCount)
			return reuseCount == 5
		})
	})
}

func TestPostsAroundTheKeepAliveTimeoutEachSucceedOnce(t *testing.T) {
	const requestCount = 300
	cluster := startSingleHostCluster(t)
	cluster.DeployTestApp(t, "web", "--idle-timeout=10m", "--max-concurrency=1", "--env=KEEP_ALIVE_TIMEOUT=50ms")
	client, random := cluster.NewHTTPClient(), rand.New(rand.NewPCG(1, 1))
	client.Transport.(*http.Transport).DisableKeepAlives = false
	defer client.CloseIdleConnections()
	for index := range requestCount {
		id := fmt.Sprint(index)
		response := openResponse(t, client, "web", "/work?upload=100&size=100&id="+id, payload.NewBody(id, 100))
		require.NoError(t, payload.Verify(response.Body, id, 100))
		time.Sleep(45*time.Millisecond + time.Duration(random.Int64N(int64(10*time.Millisecond))))
	}
	require.Equal(t, requestCount+1, cluster.GetAppInfo(t, "web").RequestCount)
}
