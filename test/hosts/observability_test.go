package hosts

import (
	"bufio"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestLogsLeasesAndUsageNeverWakeAService(t *testing.T) {
	t.Parallel()
	// With a second replica, one request can cause two wakes if the home is briefly silent.
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	// A host starts a second instance beside a slow restore, but not beside a slow boot.
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms", "--env=LOG_REQUESTS=1", "--start-mode=boot", "--suspend=never")
	cluster.DeployTestApp(t, "dormant")
	follow := cluster.NewCommand("logs", "web", "-f")
	output, err := follow.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follow.Start())
	t.Cleanup(func() { _ = follow.Wait() })
	lines := bufio.NewScanner(output)
	readUntil := func(text string) {
		for !strings.Contains(lines.Text(), text) {
			require.True(t, lines.Scan(), "cirrus logs -f ended before %q", text)
		}
	}
	readUntil("boot ")

	socket := openWebSocket(t, cluster, "web")
	readUntil("begin " + t.Name())
	leases := cluster.RunCommand(t, "leases", "web")
	require.Contains(t, leases, socket.Header.Get("Cirrus-Instance"))
	require.Contains(t, leases, "router-0")
	require.EqualValues(t, 1, sumHostMetric(t, cluster, "cirrus_host_leases"))
	require.NoError(t, socket.CloseNow())
	cluster.WaitUntilAsleep(t, "web")
	require.Contains(t, cluster.RunCommand(t, "logs", "web"), "end "+t.Name())

	getUsage := func(service string) *cirrusv1.GetUsageResponse {
		response, err := cluster.API.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: service})
		require.NoError(t, err)
		return response
	}
	harness.WaitUntil(t, "usage is reported", func() bool { return getUsage("web").RequestCount == 1 })
	require.EqualValues(t, 1, getUsage("web").WakeCount)
	require.Positive(t, getUsage("web").InstanceSeconds)
	require.Zero(t, getUsage("dormant").InstanceSeconds)
	require.EqualValues(t, 1, sumHostMetric(t, cluster, "cirrus_host_restores_total"))
}

func TestLogsLeasesAndUsageWakeNoOtherReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1})
	cluster.DeployTestApp(t, "dormant")
	cluster.RunCommand(t, "logs", "dormant")
	cluster.RunCommand(t, "leases", "dormant")
	usage, err := cluster.API.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: "dormant"})
	require.NoError(t, err)
	require.Zero(t, usage.InstanceSeconds)
	require.Zero(t, sumHostMetric(t, cluster, "cirrus_host_restores_total"))
}
