package hosts

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestLogsIncludeFormerHostsAndNameThoseThatAreDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 4, Arguments: []string{"--restart=false"}})
	cluster.Deploy(t, "web", harness.BuildTestApp(t), []string{harness.CloneFlag}, []string{"sh", "-c", "echo first boot; exec ./testapp"})
	getLogs := func() *cirrusv1.GetLogsResponse {
		response, err := cluster.API.GetLogs(t.Context(), &cirrusv1.GetLogsRequest{Service: "web"})
		require.NoError(t, err)
		return response
	}
	harness.WaitUntil(t, "the log has a line", func() bool { return len(getLogs().Entries) > 0 })
	line := getLogs().Entries[0]
	cluster.RunCommand(t, "node", "drain", line.Host)
	harness.WaitUntil(t, "the drained host has left every shard", func() bool {
		response, err := cluster.API.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
		require.NoError(t, err)
		return slices.ContainsFunc(response.Nodes, func(node *cirrusv1.Node) bool { return node.Name == line.Host && node.ReplicaShardCount == 0 })
	})
	harness.WaitUntil(t, "the drained host is no holder", func() bool {
		// A paused host counts as unreachable while the shard lists it.
		cluster.SignalNode(line.Host, syscall.SIGSTOP)
		defer cluster.SignalNode(line.Host, syscall.SIGCONT)
		return len(cluster.GetStatus(t, "web").UnreachableHosts) == 0
	})
	harness.WaitUntil(t, "the log has the former host's line", func() bool {
		return slices.ContainsFunc(getLogs().Entries, func(entry *cirrusv1.LogEntry) bool { return entry.String() == line.String() })
	})
	cluster.SignalNode(line.Host, syscall.SIGKILL)
	require.Contains(t, getLogs().UnreachableHosts, line.Host)
}

func TestUpdatedBootTimeoutAppliesAndStatusShowsFailedStarts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 1, Arguments: []string{"--restart=false"}})
	flags := []string{"--start-mode=boot", "--idle-timeout=10ms"}
	cluster.Deploy(t, "web", harness.BuildTestApp(t), flags, []string{"sh", "-c", "sleep 1; exec ./testapp"})
	waitForState := func(state string) {
		harness.WaitUntil(t, "the service is "+state, func() bool { return cluster.GetStatus(t, "web").Service.State == state })
	}
	cluster.RunCommand(t, "update", "web", "--boot-timeout=100ms")
	require.Equal(t, http.StatusServiceUnavailable, cluster.Get(t, "web", "/").Status)
	waitForState("failing")
	harness.WaitUntil(t, "the log names the timeout", func() bool {
		return slices.ContainsFunc(cluster.ReadAppLog(t, "web"), func(line string) bool { return strings.Contains(line, "within 100ms") })
	})

	cluster.RunCommand(t, "update", "web", "--boot-timeout=1m")
	cluster.GetAppInfo(t, "web")
	waitForState("asleep")

	cluster.SignalNode(findHome(t, cluster, "web").Name, syscall.SIGTERM)
	waitForState("unavailable")
}

func TestQueuedRequestHasNoRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--max-concurrency=1", "--queue-timeout=1m")
	openWebSocket(t, cluster, "web")
	client := cluster.NewHTTPClient()
	go func() { _, _ = harness.Fetch(client, harness.FormatURL("web", "/")) }()
	var output string
	harness.WaitUntil(t, "two requests are listed", func() bool {
		output = cluster.RunCommand(t, "leases", "web")
		return strings.Count(output, "router-") == 2
	})
	require.Regexp(t, ` - +waiting `, output)
}
