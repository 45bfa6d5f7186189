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
	for name, test := range map[string]observationCase{
		// A router tries another replica after 100 ms of silence from the home.
		"clone with replicas": {3, nil, 100 * time.Millisecond},
		// A host starts a second instance beside a slow restore, but not beside a slow boot.
		"clone":      {1, nil, 2 * time.Second},
		"boot":       {1, []string{"--start-mode=boot", "--suspend=never"}, time.Hour},
		"suspension": {1, []string{"--suspend=always"}, 2 * time.Second},
	} {
		t.Run(name, test.checkObservation)
	}
}

type observationCase struct {
	hostCount int
	flags     []string
	// secondStartDelay is the wait after which one request may start a second instance.
	secondStartDelay time.Duration
}

func (c observationCase) checkObservation(t *testing.T) {
	t.Parallel()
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
	wakeDuration := time.Since(requestTime)
	readUntil("begin " + t.Name())
	leases := cluster.RunCommand(t, "leases", "web")
	require.Contains(t, leases, socket.Header.Get("Cirrus-Instance"))
	require.Contains(t, leases, "router-0")
	require.EqualValues(t, 1, sumHostMetric(t, cluster, "cirrus_host_leases"))
	require.NoError(t, socket.CloseNow())
	cluster.WaitUntilAsleep(t, "web")
	harness.WaitUntil(t, "every restore has ended", func() bool { return sumHostMetric(t, cluster, "cirrus_host_instances") == 0 })
	expectedRestoreCount := 1.0
	if wakeDuration >= c.secondStartDelay || sumHostMetric(t, cluster, "cirrus_host_diverted_requests_total") > 0 {
		expectedRestoreCount = countRestores()
		t.Logf("a wake of %v started %v restores", wakeDuration, expectedRestoreCount)
	}
	require.Contains(t, cluster.RunCommand(t, "logs", "web"), "end "+t.Name())
	require.NotContains(t, cluster.RunCommand(t, "leases", "web"), "router-0")

	getUsage := func(service string) *cirrusv1.GetUsageResponse {
		response, err := cluster.API.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: service})
		require.NoError(t, err)
		return response
	}
	harness.WaitUntil(t, "usage is reported", func() bool { return getUsage("web").RequestCount == 1 })
	require.Positive(t, getUsage("web").WakeCount)
	require.LessOrEqual(t, float64(getUsage("web").WakeCount), expectedRestoreCount) // A canceled restore is no wake.
	require.Positive(t, getUsage("web").InstanceSeconds)
	require.Zero(t, getUsage("dormant").InstanceSeconds)
	require.Equal(t, expectedRestoreCount, countRestores())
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
