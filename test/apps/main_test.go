//go:build linux

// Package apps deploys the examples and other unmodified apps on real clusters.
package apps

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

const (
	service        = "app"
	installCommand = "npm ci --no-audit --no-fund --prefer-offline"
)

var smallestCluster = harness.Options{Controllers: 1, Routers: 1, Hosts: 1}

func TestMain(m *testing.M) { harness.Main(m) }

// buildApp copies a directory of the repository, runs script in the copy and returns its path.
func buildApp(t *testing.T, path, script string) string {
	harness.SkipInShortTier(t)
	command := exec.CommandContext(t.Context(), "sh", "-ec",
		`tar -c -C "$0" --exclude=node_modules --exclude=.next . | tar -x --no-same-owner; `+script, harness.GetRepositoryPath(path))
	command.Dir, command.Env = t.TempDir(), append(os.Environ(), "NEXT_TELEMETRY_DISABLED=1")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return command.Dir
}

// waitForLogEntries returns the service's log entries that contain text, once there is one.
func waitForLogEntries(t *testing.T, cluster *harness.Cluster, text string) (entries []*cirrusv1.LogEntry) {
	harness.WaitUntil(t, "the app logs "+text, func() bool {
		response, err := cluster.API.GetLogs(t.Context(), &cirrusv1.GetLogsRequest{Service: service, Tail: 10000})
		require.NoError(t, err)
		for _, entry := range response.GetEntries() {
			if strings.Contains(entry.GetText(), text) {
				entries = append(entries, entry)
			}
		}
		return len(entries) > 0
	})
	return entries
}

// deployAndDrainBuilder deploys an app with --start-mode clone on a new cluster and drains the host that
// took its snapshot. verifyPlacement requires that the app runs on other
// hosts and has not booted again.
func deployAndDrainBuilder(t *testing.T, arguments ...string) (cluster *harness.Cluster, verifyPlacement func()) {
	cluster = harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 3})
	cluster.RunCommand(t, append([]string{"deploy", service, harness.CloneFlag}, arguments...)...)
	bootEntries := waitForLogEntries(t, cluster, "booted")
	builder := bootEntries[0].GetHost()
	cluster.RunCommand(t, "node", "drain", builder)
	harness.WaitUntil(t, "the home has left "+builder, func() bool { return cluster.GetStatus(t, service).GetHome() != builder })
	return cluster, func() {
		instances := cluster.GetStatus(t, service).GetInstances()
		require.NotEmpty(t, instances)
		for _, instance := range instances {
			require.NotEqual(t, builder, instance.GetHost())
		}
		require.Len(t, waitForLogEntries(t, cluster, "booted"), len(bootEntries))
	}
}
