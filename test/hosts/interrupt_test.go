package hosts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

const flushingServer = `
const http = require("http");
let path;
http.createServer((request, response) => { if (request.url != "/") path = request.url; response.end(); }).listen(8080);
process.once("SIGTERM", () => path ? setTimeout(() => http.get(process.env.STORE + path, () => process.exit()), 200) : process.exit());
`

func TestStoppingTheLocalClusterLetsAppsFlush(t *testing.T) {
	t.Parallel()
	requireFlushAtSignal(t, syscall.SIGINT)
}

func TestHangupOfTheLocalClusterLetsAppsFlush(t *testing.T) {
	t.Parallel()
	// With a handler here, cirrus dev does not inherit SIGHUP as ignored from a nohup.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	requireFlushAtSignal(t, syscall.SIGHUP)
}

func requireFlushAtSignal(t *testing.T, stopSignal syscall.Signal) {
	flushed := make(chan string, 2)
	store := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { flushed <- request.URL.Path }))
	defer store.Close()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(flushingServer), 0o644))
	for service, idleTimeout := range map[string]string{"running": "10m", "suspended": "500ms"} {
		flags := []string{harness.CloneFlag, "--suspend=always", "--idle-timeout=" + idleTimeout, "--env=STORE=" + strings.Replace(store.URL, "127.0.0.1", "host.cirrus.internal", 1)}
		cluster.Deploy(t, service, directory, flags, []string{"node", "server.js"})
		require.Equal(t, http.StatusOK, cluster.Get(t, service, "/"+service).Status)
	}
	harness.WaitUntil(t, "the idle instance is suspended or stopped", func() bool {
		return cluster.GetStatus(t, "suspended").GetSuspension().GetIsSuspended() || len(flushed) > 0
	})
	cluster.Stop(stopSignal)
	require.Len(t, flushed, 2)
	require.ElementsMatch(t, []string{"/running", "/suspended"}, []string{<-flushed, <-flushed})
}

func TestStoppingTheLocalClusterContinuesPausedNodesBeforeTheHostsExit(t *testing.T) {
	t.Parallel()
	// The store keeps the app, and so its host, from exiting until the test ends.
	testEnded := make(chan struct{})
	store := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-testEnded }))
	defer store.Close()
	var clusterStop sync.WaitGroup
	defer clusterStop.Wait()
	defer close(testEnded)
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(flushingServer), 0o644))
	flags := []string{harness.CloneFlag, "--idle-timeout=10m", "--shutdown-timeout=55s", "--env=STORE=" + strings.Replace(store.URL, "127.0.0.1", "host.cirrus.internal", 1)}
	cluster.Deploy(t, "web", directory, flags, []string{"node", "server.js"})
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/write").Status)
	statusPath := fmt.Sprintf("/proc/%d/status", cluster.GetNode("router-0").PID)
	isRouterPaused := func() bool {
		status, err := os.ReadFile(statusPath)
		require.NoError(t, err)
		return strings.Contains(string(status), "T (stopped)")
	}
	cluster.SignalNode("router-0", syscall.SIGSTOP)
	harness.WaitUntil(t, "the router is paused", isRouterPaused)
	hostPID := cluster.GetNode("host-0").PID
	clusterStop.Go(func() { cluster.Stop(syscall.SIGINT) })
	harness.WaitUntil(t, "the router continues", func() bool { return !isRouterPaused() })
	require.NoError(t, syscall.Kill(hostPID, 0), "the host must still run")
}

func TestSIGINTEndsAHostThatDrainsForItsRemoval(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2})
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(`require("http").createServer((request, response) => request.url == "/" ? response.end() : response.write("open")).listen(8080)`), 0o644))
	cluster.Deploy(t, "web", directory, nil, []string{"node", "server.js"})
	client := cluster.NewHTTPClient()
	client.Timeout = 0
	response, err := client.Get(harness.FormatURL("web", "/stream"))
	require.NoError(t, err)
	defer response.Body.Close()
	host := cluster.GetNode(response.Header.Get("Cirrus-Instance")[:len("host-0")])
	removal := cluster.NewCommand("node", "remove", host.Name)
	require.NoError(t, removal.Start())
	defer func() { _, _ = removal.Process.Kill(), removal.Wait() }()
	harness.WaitUntil(t, "the host drains", func() bool {
		log, _ := os.ReadFile(host.LogFile)
		return strings.Contains(string(log), "draining;")
	})
	cluster.SignalNode(host.Name, syscall.SIGINT)
	harness.WaitUntil(t, "the host exits", func() bool { return strings.Contains(cluster.ReadOutput(), fmt.Sprintf("%s stopped", host.Name)) })
}

func TestPauseOfTheHostDoesNotUseUpTheShutdownTimeout(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	store := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		cluster.SignalNode("host-0", syscall.SIGSTOP)
		time.Sleep(5 * time.Second)
		cluster.SignalNode("host-0", syscall.SIGCONT)
		time.Sleep(200 * time.Millisecond)
	}))
	defer store.Close()
	source := strings.Replace(flushingServer, "() => process.exit())", `() => process.exit(console.log("flushed")))`, 1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(source), 0o644))
	flags := []string{harness.CloneFlag, "--suspend=never", "--idle-timeout=100ms", "--shutdown-timeout=5s", "--env=STORE=" + strings.Replace(store.URL, "127.0.0.1", "host.cirrus.internal", 1)}
	cluster.Deploy(t, "web", directory, flags, []string{"node", "server.js"})
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/write").Status)
	var log string
	harness.WaitUntil(t, "the instance ends", func() bool {
		log, _ = cluster.TryCommand("logs", "web")
		return strings.Contains(log, "flushed") || strings.Contains(log, "killing the app")
	})
	require.NotContains(t, log, "killing the app")
}
