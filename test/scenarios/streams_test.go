package scenarios

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

const wakeTimeout = 10 * time.Second

func TestSlowStreamsOutlastIdleTimeoutsRolloutsAndGracefulShutdown(t *testing.T) {
	const size, stepSize, idleTimeout = 64 << 20, 1000, 20 * time.Millisecond
	cluster := startCluster(t)
	cluster.Deploy(t, "web", harness.BuildTestApp(t), []string{"--idle-timeout", idleTimeout.String(), harness.CloneFlag}, []string{"./testapp", cluster.GetMarker("original")})
	router, client := cluster.GetNode("router-0"), cluster.NewHTTPClient("router-0")
	socket, err := harness.OpenWebSocket(t.Context(), client, "web", "silent")
	require.NoError(t, err)
	download := openResponse(t, client, "web", fmt.Sprint("/work?size=", size), nil)
	upload := harness.Connect(t, router)
	fmt.Fprintf(upload, "PUT /work?upload=%d HTTP/1.1\r\nHost: web.localhost\r\nContent-Length: %d\r\n\r\n", size, size)
	uploadBody, downloadVerifier := payload.NewBody("", size), payload.NewBody("", size)
	transferBytes := func(byteCount int64) {
		_, err := io.Copy(upload, io.LimitReader(uploadBody, byteCount))
		require.NoError(t, err)
		_, err = io.Copy(downloadVerifier, io.LimitReader(download.Body, byteCount))
		require.NoError(t, err)
	}
	cluster.WaitForLeaseCount(t, "web", 3)
	stopping := []clusterfile.Node{router}
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		if strings.HasPrefix(socket.Header.Get("Cirrus-Instance"), host.Name+"-") {
			stopping = append(stopping, host)
		}
	}

	for _, version := range []string{"2", "3", "4"} {
		cluster.DeployTestApp(t, "web", "--env=VERSION="+version)
		for range 10 {
			require.Equal(t, version, cluster.GetAppInfo(t, "web").Version)
			transferBytes(stepSize)
			time.Sleep(2 * idleTimeout)
		}
	}
	for _, node := range stopping {
		cluster.SignalNode(node.Name, syscall.SIGTERM)
		harness.WaitUntil(t, node.Name+" drains", func() bool {
			response, err := harness.Fetch(http.DefaultClient, "http://"+node.AdminAddress+"/readyz")
			require.NoError(t, err)
			return response.Status == http.StatusServiceUnavailable
		})
	}
	for range 20 {
		require.Equal(t, "4", openResponse(t, cluster.NewHTTPClient("router-1"), "web", "/", nil).Header.Get("App-Version"))
		transferBytes(stepSize)
		time.Sleep(5 * idleTimeout)
	}

	transferBytes(size)
	require.NoError(t, downloadVerifier.Close())
	response, err := http.ReadResponse(upload.Reader, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, upload.Close())
	time.Sleep(10 * idleTimeout)
	require.NotEmpty(t, cluster.ListInstanceProcesses("original"))
	require.NoError(t, socket.ExchangeMessage(t.Context()))
	require.NoError(t, socket.CloseNow())
	harness.WaitUntil(t, "the original revision stops", func() bool { return len(cluster.ListInstanceProcesses("original")) == 0 })
	for _, node := range stopping {
		harness.WaitUntil(t, node.Name+" has exited and restarted", func() bool { return cluster.GetNode(node.Name).PID != node.PID })
		harness.WaitUntilReady(t, node)
	}
}

func TestWakingStreamOutlastsWakeAndHeaderTimeouts(t *testing.T) {
	const silence = wakeTimeout + 3*time.Second
	cluster := startCluster(t, "--router-arg=--header-timeout=5s")
	var streams errgroup.Group
	startWake := func(service string, run func() (http.Header, error)) {
		cluster.DeployTestApp(t, service, "--idle-timeout=10ms")
		cluster.WaitUntilAsleep(t, service)
		streams.Go(func() error {
			header, err := run()
			if err != nil || header.Get("Cirrus-Wake") != "true" || header.Get("Cirrus-Error") != "" {
				return fmt.Errorf("%s: header %v: %w", service, header, err)
			}
			return nil
		})
	}
	for _, protocol := range []string{"http1", "h2c"} {
		client := newClient(t, cluster, protocol)
		startWake("events-"+protocol, func() (http.Header, error) {
			stream, err := harness.OpenEventStream(client, "events-"+protocol, "id", 2, silence)
			if err != nil {
				return nil, err
			}
			defer stream.Close()
			return stream.Header, stream.ReadEvent()
		})
		startWake("late-head-"+protocol, func() (http.Header, error) {
			response, err := harness.Fetch(client, harness.FormatURL("late-head-"+protocol, "/work?delay="+silence.String()))
			return response.Header, err
		})
	}
	client := cluster.NewHTTPClient()
	startWake("socket", func() (http.Header, error) {
		socket, err := harness.OpenWebSocket(t.Context(), client, "socket", "id")
		if err != nil {
			return nil, err
		}
		time.Sleep(silence)
		return socket.Header, errors.Join(socket.ExchangeMessage(t.Context()), socket.CloseNow())
	})
	require.NoError(t, streams.Wait())
}

func TestEventsThatWaitForConfirmationAreNotBuffered(t *testing.T) {
	const eventCount = 20
	cluster := startCluster(t)
	length := 0
	for index := range eventCount {
		length += len(payload.FormatEvent("id", index))
	}
	for _, appProtocol := range []string{"http1", "h2c"} {
		service := "app-" + appProtocol
		cluster.DeployTestApp(t, service, "--idle-timeout=10m", "--protocol="+appProtocol, "--max-concurrency=3") // too small for a grant to a second host
		runForEachProtocol(t, cluster, func(t *testing.T, client *http.Client) {
			for _, framing := range []string{"", fmt.Sprint("&length=", length)} {
				events := bufio.NewReader(openResponse(t, client, service, fmt.Sprint("/confirmed-events?id=id&count=", eventCount, framing), nil).Body)
				for index := range eventCount {
					if index > 0 {
						openResponse(t, client, service, "/confirm", nil).Body.Close()
					}
					require.NoError(t, payload.ReadEvent(events, "id", index))
				}
				require.ErrorIs(t, payload.ReadEvent(events, "id", eventCount), io.EOF)
			}

			// Here the confirmations are the body of the same request.
			upload, confirmations := io.Pipe()
			events := bufio.NewReader(openResponse(t, client, service, "/echo", io.MultiReader(strings.NewReader(payload.FormatEvent("id", 0)), upload)).Body)
			for index := range eventCount {
				require.NoError(t, payload.ReadEvent(events, "id", index))
				fmt.Fprint(confirmations, payload.FormatEvent("id", index+1))
			}
			require.NoError(t, errors.Join(confirmations.Close(), payload.ReadEvent(events, "id", eventCount)))
			require.ErrorIs(t, payload.ReadEvent(events, "id", eventCount+1), io.EOF)
		})
	}
}

func TestStalledReaderHoldsBoundedMemoryAndBlocksNoOtherStream(t *testing.T) {
	const (
		size = 256 << 20
		// The limit includes the socket buffers between the router and the client.
		maxBufferedBytes = 32 << 20
	)
	// With one event loop, a router has one session to each host.
	cluster := startCluster(t, "--router-arg=--event-loops=1")
	cluster.DeployTestApp(t, "web", "--idle-timeout=10m", "--max-concurrency=3")
	readForwardedBytes := func() float64 { return cluster.SumMetric(t, pki.RoleRouter, "cirrus_router_response_body_bytes_total") }
	runForEachProtocol(t, cluster, func(t *testing.T, client *http.Client) {
		socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient("router-0"), "web", "id")
		require.NoError(t, err)
		initialBytes, initialMemory := readForwardedBytes(), map[clusterfile.Node]float64{}
		for _, name := range []string{"router-0", cluster.GetStatus(t, "web").Home} {
			initialMemory[cluster.GetNode(name)] = harness.ReadMetric(t, cluster.GetNode(name), "process_resident_memory_bytes")
		}
		stalled := openResponse(t, client, "web", fmt.Sprint("/work?size=", size), nil)

		// These would never end if they waited for the stalled stream.
		for count, start := 0, time.Now(); count < 500 || time.Since(start) < 2*time.Second; count++ {
			require.NoError(t, socket.ExchangeMessage(stalled.Request.Context()))
			require.NoError(t, payload.Verify(openResponse(t, client, "web", "/work?size=10", nil).Body, "", 10))
		}
		require.Less(t, readForwardedBytes()-initialBytes, float64(maxBufferedBytes))
		for node, initial := range initialMemory {
			require.Less(t, harness.ReadMetric(t, node, "process_resident_memory_bytes")-initial, float64(size/4), node.Name)
		}
		require.NoError(t, payload.Verify(stalled.Body, "", size))
		require.NoError(t, socket.CloseNow())
	})
}
