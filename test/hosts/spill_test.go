package hosts

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestBusyServiceSpillsBeyondItsReplicasWithinItsCap(t *testing.T) {
	t.Parallel()
	const maxConcurrency = 120
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 6})
	cluster.DeployTestApp(t, "web", fmt.Sprint("--max-concurrency=", maxConcurrency), "--instance-concurrency=1", "--idle-timeout=100ms")
	var sockets []*harness.WebSocket
	for range maxConcurrency * 2 / 3 {
		sockets = append(sockets, openWebSocket(t, cluster, "web"))
	}
	replicas := cluster.GetStatus(t, "web").Replicas
	harness.WaitUntil(t, "a host outside the replicas has a stream", func() bool {
		socket := openWebSocket(t, cluster, "web")
		if slices.Contains(replicas, parseHostName(socket.Header)) {
			require.NoError(t, socket.CloseNow())
			return false
		}
		sockets = append(sockets, socket)
		return true
	})
	cluster.WaitForLeaseCount(t, "web", len(sockets))
	for len(sockets) < maxConcurrency {
		sockets = append(sockets, openWebSocket(t, cluster, "web"))
	}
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
