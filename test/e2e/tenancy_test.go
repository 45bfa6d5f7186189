package e2e

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestStaleRouterNeverReachesPreviousOwnerOfDomain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	for _, project := range []string{"previous", "current"} {
		cluster.RunCommand(t, "project", "set", project)
		cluster.DeployTestApp(t, "web", "--project", project, "--env", "VERSION="+project)
	}
	cluster.RunCommand(t, "domain", "add", "web", "shop.test", "--project", "previous")
	waitForOwner := func(project string) {
		harness.WaitUntil(t, "the domain reaches project "+project, func() bool {
			response, err := harness.Fetch(cluster.NewHTTPClient(), "http://shop.test/")
			return err == nil && response.Header.Get("App-Version") == project
		})
	}
	restartRouter := func(signal syscall.Signal) {
		pid := cluster.GetNode("router-0").PID
		cluster.SignalNode("router-0", signal)
		harness.WaitUntil(t, "the router has restarted", func() bool {
			if cluster.GetNode("router-0").PID == pid {
				return false
			}
			response, err := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL("web.previous", "/"))
			return err == nil && response.Status == http.StatusOK
		})
	}
	waitForOwner("previous")
	restartRouter(syscall.SIGTERM) // It writes the domain to its disk.

	cluster.SignalNode("router-0", syscall.SIGSTOP)
	defer cluster.SignalNode("router-0", syscall.SIGCONT)
	cluster.RunCommand(t, "domain", "remove", "shop.test", "--project", "previous")
	cluster.RunCommand(t, "domain", "add", "web", "shop.test", "--project", "current")
	cluster.SignalNode("controller-0", syscall.SIGSTOP)
	defer cluster.SignalNode("controller-0", syscall.SIGCONT)
	restartRouter(syscall.SIGKILL)
	response, err := harness.Fetch(cluster.NewHTTPClient(), "http://shop.test/")
	require.NoError(t, err)
	require.Equal(t, "unavailable", response.Header.Get("Cirrus-Error"), "the answer came from project %q", response.Header.Get("App-Version"))
	cluster.SignalNode("controller-0", syscall.SIGCONT)
	waitForOwner("current")
}

func TestRecreatedProjectInheritsNothing(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1}), t.Context()
	request := &cirrusv1.DeployRequest{
		Project: "acme", Service: "web", Command: []string{"./testapp"}, Env: map[string]string{"LOG_REQUESTS": "1"}, IdempotencyKey: "release-1",
		Settings: &cirrusv1.Settings{MaxConcurrency: new(int32(1)), ShareSnapshot: new(true), StartMode: new("clone")},
	}
	runInProject := func(arguments ...string) string {
		return cluster.RunCommand(t, append(arguments, "--project", "acme")...)
	}
	cluster.RunCommand(t, "project", "set", "acme")
	_, err := cluster.TryCommand("deploy", "broken", t.TempDir(), "--project", "acme", "--", "sh", "-c", "echo private-output; exit 1")
	require.ErrorContains(t, err, "private-output")
	_, err = cluster.API.DeployDirectory(ctx, harness.BuildTestApp(t), request, nil)
	require.NoError(t, err)
	digest, err := cluster.API.UploadDirectory(ctx, "acme", harness.BuildTestApp(t), nil)
	require.NoError(t, err)
	previousBootID := cluster.GetAppInfo(t, "web.acme").BootID
	cluster.Get(t, "web.acme", "/?id=private-output")
	harness.WaitUntil(t, "the log has the request", func() bool { return strings.Contains(runInProject("logs", "web"), "private-output") })
	socket, err := harness.OpenWebSocket(ctx, cluster.NewHTTPClient(), "web.acme", "private-output")
	require.NoError(t, err)
	runInProject("update", "web", "--secret", "PASSWORD=private")

	runInProject("delete", "web")
	cluster.RunCommand(t, "project", "delete", "acme")
	cluster.RunCommand(t, "project", "set", "acme")
	_, err = cluster.API.Deploy(ctx, &cirrusv1.DeployRequest{Project: "acme", Service: "web", Command: request.Command, ArtifactDigest: digest})
	require.Equal(t, connect.CodeAborted, connect.CodeOf(err), "the artifact belongs to the deleted project: %v", err)
	_, err = cluster.API.DeployDirectory(ctx, harness.BuildTestApp(t), request, nil)
	require.NoError(t, err)
	cluster.DeployTestApp(t, "broken", "--project", "acme")

	require.Regexp(t, `State +asleep`, runInProject("status", "web"))
	require.NotContains(t, runInProject("leases", "web"), "router-0")
	info := cluster.GetAppInfo(t, "web.acme") // The deleted service's stream does not hold the only slot.
	require.NotEqual(t, previousBootID, info.BootID)
	require.NotContains(t, info.Environment, "PASSWORD=private")
	require.NoError(t, socket.ExchangeMessage(ctx))
	require.NoError(t, socket.CloseNow())
	harness.WaitUntil(t, "usage counts only the new service's request", func() bool {
		return strings.Contains(runInProject("usage", "web", "--json"), `"request_count":"1"`)
	})
	require.Contains(t, runInProject("usage", "--json"), `"request_count":"1"`)
	require.NotContains(t, runInProject("logs", "web")+runInProject("logs", "broken"), "private-output")

	runInProject("delete", "web")
	_, err = cluster.API.DeployDirectory(ctx, harness.BuildTestApp(t), request, nil)
	require.ErrorContains(t, err, "has since been deleted")
}
