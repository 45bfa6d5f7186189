package hosts

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestBusyServiceSpillsBeyondItsReplicasWithinItsCap(t *testing.T) {
	t.Parallel()
	const maxConcurrency, replicaCount = 120, 3
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 6})
	cluster.DeployTestApp(t, "web", fmt.Sprint("--max-concurrency=", maxConcurrency), "--instance-concurrency=1", "--idle-timeout=100ms")
	var sockets []*harness.WebSocket
	countByHost := map[string]int{}
	for range maxConcurrency {
		socket := openWebSocket(t, cluster, "web")
		countByHost[parseHostName(socket.Header)]++
		sockets = append(sockets, socket)
	}
	require.Greater(t, len(countByHost), replicaCount, "streams by host: %v", countByHost)
	require.Len(t, cluster.ListInstanceProcesses("web"), maxConcurrency)
	require.Equal(t, maxConcurrency, cluster.CountLeases(t, "web"))
	for range 10 {
		require.Equal(t, http.StatusTooManyRequests, cluster.Get(t, "web", "/").Status)
	}

	for _, socket := range sockets {
		require.NoError(t, socket.ExchangeMessage(t.Context()))
		require.NoError(t, socket.CloseNow())
	}
	cluster.WaitUntilAsleep(t, "web")
	require.Zero(t, sumHostMetric(t, cluster, "cirrus_host_leases"))
}
