package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestBurstToDormantServiceIsBounded(t *testing.T) {
	const (
		requestCount        = 5000
		window              = 100 * time.Millisecond
		maxConcurrency      = 1000
		instanceConcurrency = 100
		hostCount           = 3
		// A burst that saturates the CPUs of its home spreads, and each host may have a partly used instance.
		maxInstanceCount = maxConcurrency/instanceConcurrency + hostCount
	)
	cluster := harness.StartCluster(t, harness.Options{Hosts: hostCount})
	cluster.CheckLeaksAtEnd(t)
	cluster.DeployTestApp(t, "burst", "--idle-timeout", "10m", "--env", "LOG_REQUESTS=1",
		"--max-concurrency", fmt.Sprint(maxConcurrency), "--instance-concurrency", fmt.Sprint(instanceConcurrency))
	cluster.WaitUntilAsleep(t, "burst")
	routers := cluster.ListNodes(pki.RoleRouter)
	connections := make([]*harness.Connection, requestCount)
	for index := range connections {
		connections[index] = harness.Connect(t, routers[index%len(routers)])
	}

	responses := make([]harness.Response, requestCount)
	var requests errgroup.Group
	var finishedCount atomic.Int64
	start := time.Now()
	for index, connection := range connections {
		requests.Go(func() (err error) {
			defer finishedCount.Add(1)
			time.Sleep(time.Until(start.Add(window * time.Duration(index) / requestCount)))
			responses[index], err = connection.Get("burst", fmt.Sprintf("/work?id=%d&size=100&delay=300ms", index))
			return err
		})
	}
	processes := map[int]bool{}
	for isFinished := false; !isFinished; {
		isFinished = finishedCount.Load() == requestCount
		for _, pid := range cluster.ListInstanceProcesses("burst") {
			processes[pid] = true
		}
	}
	require.NoError(t, requests.Wait())

	var servedIDs []string
	for index, response := range responses {
		if response.Status != http.StatusOK {
			require.Contains(t, []string{"concurrency_limit", "queue_full"}, response.Header.Get("Cirrus-Error"))
			require.NotEmpty(t, response.Header.Get("Retry-After"))
			require.Equal(t, "none", response.Header.Get("Cirrus-Delivery"))
			continue
		}
		servedIDs = append(servedIDs, fmt.Sprint(index))
		require.NoError(t, payload.Verify(strings.NewReader(response.Body), fmt.Sprint(index), 100))
		var activeCount int
		_, err := fmt.Sscan(response.Header.Get("App-Active-Count"), &activeCount)
		require.NoError(t, err)
		require.LessOrEqual(t, activeCount, instanceConcurrency)
	}
	t.Logf("%d requests served by %d instances", len(servedIDs), len(processes))
	require.GreaterOrEqual(t, len(servedIDs), maxConcurrency, "a request below the cap was refused")
	require.NotEmpty(t, processes)
	require.LessOrEqual(t, len(processes), maxInstanceCount)
	instanceCounts := map[string]int{}
	for _, instance := range cluster.GetStatus(t, "burst").GetInstances() {
		instanceCounts[instance.GetHost()]++
	}
	for host, count := range instanceCounts {
		require.LessOrEqual(t, count, maxConcurrency/instanceConcurrency+1, "instances on %s", host)
	}
	requireEachDeliveredOnce(t, cluster, "burst", servedIDs)

	peakTotal := 0.0
	for _, router := range routers {
		peak := harness.ReadMetric(t, router, "cirrus_router_buffer_peak_requests")
		require.LessOrEqual(t, peak, harness.ReadMetric(t, router, "cirrus_router_buffer_service_limit_requests"))
		require.Zero(t, harness.ReadMetric(t, router, "cirrus_router_buffer_requests"))
		peakTotal += peak
	}
	require.Positive(t, peakTotal)
	cluster.WaitForLeaseCount(t, "burst", 0)
}

// requireEachDeliveredOnce compares expectedIDs with the requests that the app itself logged.
func requireEachDeliveredOnce(t *testing.T, cluster *harness.Cluster, service string, expectedIDs []string) {
	t.Helper()
	var lines []string
	harness.WaitUntil(t, service+" has logged every request", func() bool {
		lines = filterLines(cluster.ReadAppLog(t, service), "begin ")
		return len(lines) >= len(expectedIDs)
	})
	deliveryCounts := map[string]int{}
	for _, line := range lines {
		deliveryCounts[strings.Fields(line)[1]]++
	}
	for _, id := range expectedIDs {
		require.Equal(t, 1, deliveryCounts[id], "deliveries of request %s to %s", id, service)
	}
	require.Equal(t, len(expectedIDs), len(lines), "%s received a request that was refused", service)
}
