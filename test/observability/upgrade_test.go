package observability

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestObservationDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	executable := filepath.Join(t.TempDir(), "cirrus")
	installExecutable := func(source string) {
		require.NoError(t, exec.Command("cp", source, executable+".new").Run())
		require.NoError(t, os.Rename(executable+".new", executable))
	}
	installExecutable(harness.BuildRelease(t, harness.ThirdRelease))
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 2, Hosts: 1, Executable: executable})
	cluster.DeployTestApp(t, "web", "--env=LOG_REQUESTS=1")
	installExecutable(harness.BuildProgram(t, "cmd/cirrus"))
	upgradeNode := func(name string) {
		node := cluster.GetNode(name)
		cluster.SignalNode(name, syscall.SIGTERM)
		harness.WaitUntil(t, name+" has restarted", func() bool { return cluster.GetNode(name).PID != node.PID })
		harness.WaitUntilReady(t, node)
	}
	fetchThrough := func(router, path string) harness.Response {
		response, err := harness.Fetch(cluster.NewHTTPClient(router), harness.FormatURL("web", path))
		require.NoError(t, err)
		return response
	}

	require.Contains(t, cluster.RunCommand(t, "logs", "web"), "boot")
	for _, flags := range []string{"--requests", "--since=1h", "--revision=r1", "--contains=boot", "--requests --follow"} {
		output, err := cluster.TryCommand(append([]string{"logs", "web"}, strings.Fields(flags)...)...)
		require.ErrorContains(t, err, "the controller's release does not support", flags)
		require.Empty(t, output)
	}

	upgradeNode("controller-0")
	upgradeNode("router-0")
	require.Equal(t, http.StatusOK, fetchThrough("router-0", "/work?id=first").Status)
	require.Equal(t, "instance_failed", fetchThrough("router-0", "/drop").Header.Get("Cirrus-Error"))
	for _, arguments := range [][]string{{"metrics", "web"}, {"logs", "web", "--requests"}} {
		output, warnings := runWithWarnings(t, cluster, arguments...)
		require.Contains(t, warnings, "did not answer: host-0")
		require.NotContains(t, output, "first")
	}
	harness.WaitUntil(t, "the filter applies to the earlier host's log", func() bool {
		return len(readLog(t, cluster, "web", "--contains", "end first")) == 1
	})

	// The new router has kept its refusal for the host, and the earlier router's requests count too.
	upgradeNode("host-0")
	waitForRequestCount(t, cluster, 1, "web")
	var response harness.Response
	harness.WaitUntil(t, "the earlier router reaches the host", func() bool {
		response = fetchThrough("router-1", "/status")
		return response.Status == http.StatusOK
	})
	waitForRequestCount(t, cluster, 2, "web")
	require.Contains(t, cluster.RunCommand(t, "logs", "web", "--requests"), response.Header.Get("Cirrus-Request-Id")+" GET /status 200")
	waitForEvent(t, cluster, `start +host-0 `)
}
