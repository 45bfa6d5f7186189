package hosts

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestLogsLeasesAndUsageNeverWakeAService(t *testing.T) {
	t.Parallel()
	harness.SkipInShortTier(t)
	for name, test := range map[string]observationCase{
		"clone with replicas": {3, []string{"--start-mode=clone"}},
		"clone":               {1, []string{"--start-mode=clone"}},
		"boot":                {1, []string{"--start-mode=boot", "--suspend=never"}},
		"suspension":          {1, []string{"--suspend=always"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.WaitUntil(t, "a wake is not hedged", func() (isChecked bool) {
				hasPassed := t.Run("attempt", func(t *testing.T) { isChecked = test.checkObservation(t) })
				return isChecked || !hasPassed
			})
		})
	}
}

type observationCase struct {
	hostCount int
	flags     []string
}

// isWakeHedged reports whether a node had a cause, which no observation has, to start a second instance for one
// request: the router found the home silent, the home's disk was slow, or the restore was.
func isWakeHedged(t *testing.T, cluster *harness.Cluster, wakeDuration time.Duration) bool {
	const slowRestoreTimeout = 2 * time.Second
	return wakeDuration >= slowRestoreTimeout || sumHostMetric(t, cluster, "cirrus_host_diverted_requests_total") > 0 ||
		harness.ReadMetric(t, cluster.GetNode("router-0"), "cirrus_router_failovers_total") > 0
}

// checkObservation requires exactly one restore. It returns false, before it counts them, after a hedged wake.
func (c observationCase) checkObservation(t *testing.T) (isChecked bool) {
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: c.hostCount})
	cluster.DeployTestApp(t, "web", append(c.flags, "--idle-timeout=10ms", "--env=LOG_REQUESTS=1")...)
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
	countRestores := func() float64 { return sumHostMetric(t, cluster, "cirrus_host_restores_total") }
	require.Zero(t, countRestores())

	requestTime := time.Now()
	socket := openWebSocket(t, cluster, "web")
	if isWakeHedged(t, cluster, time.Since(requestTime)) {
		return false
	}
	readUntil("begin " + t.Name())
	leases := cluster.RunCommand(t, "leases", "web")
	require.Contains(t, leases, socket.Header.Get("Cirrus-Instance"))
	require.Contains(t, leases, "router-0")
	require.EqualValues(t, 1, sumHostMetric(t, cluster, "cirrus_host_leases"))
	require.NoError(t, socket.CloseNow())
	cluster.WaitUntilAsleep(t, "web")
	harness.WaitUntil(t, "every restore has ended", func() bool { return sumHostMetric(t, cluster, "cirrus_host_instances") == 0 })
	require.Contains(t, cluster.RunCommand(t, "logs", "web", "--requests"), "GET /websocket 101")
	cluster.RunCommand(t, "metrics", "web")
	require.Contains(t, cluster.RunCommand(t, "logs", "web"), "end "+t.Name())
	require.NotContains(t, cluster.RunCommand(t, "leases", "web"), "router-0")

	getUsage := func(service string) *cirrusv1.GetUsageResponse {
		response, err := cluster.API.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: service})
		require.NoError(t, err)
		return response
	}
	harness.WaitUntil(t, "usage is reported", func() bool { return getUsage("web").RequestCount == 1 })
	require.EqualValues(t, 1, getUsage("web").WakeCount)
	require.Positive(t, getUsage("web").InstanceSeconds)
	require.Zero(t, getUsage("dormant").InstanceSeconds)
	require.EqualValues(t, 1, countRestores())
	return true
}

func TestLogsLeasesAndUsageWakeNoOtherReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1})
	cluster.DeployTestApp(t, "dormant")
	cluster.RunCommand(t, "logs", "dormant")
	cluster.RunCommand(t, "logs", "dormant", "--requests")
	cluster.RunCommand(t, "metrics", "dormant")
	cluster.RunCommand(t, "leases", "dormant")
	usage, err := cluster.API.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: "dormant"})
	require.NoError(t, err)
	require.Zero(t, usage.InstanceSeconds)
	require.Zero(t, sumHostMetric(t, cluster, "cirrus_host_restores_total"))
}
