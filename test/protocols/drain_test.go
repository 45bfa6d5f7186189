package protocols

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/test/harness"
)

func TestDrainingRouterTakesNothingNewAndCutsNoStream(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.DeployTestApp(t, "chat")
	t.Run("SIGTERM", func(t *testing.T) {
		pid := cluster.GetNode("router-0").PID
		checkDrain(t, cluster, "router-0", func() { cluster.SignalNode("router-0", syscall.SIGTERM) })
		harness.WaitUntil(t, "the router has exited", func() bool { return syscall.Kill(pid, 0) != nil })
	})
	t.Run("node drain", func(t *testing.T) {
		checkDrain(t, cluster, "router-1", func() { cluster.RunCommand(t, "node", "drain", "router-1") })
		cluster.RunCommand(t, "node", "drain", "router-1", "--cancel")
		waitForStatus(t, "200", cluster.GetNode("router-1").Address, "http://app.localhost/")
	})
}

// A reset follows the last bytes of an answered upload, which an earlier exit would lose.
func TestRouterExitsOnlyAfterItsHostHasConfirmedAReset(t *testing.T) {
	t.Parallel()
	// The session of a paused host ends 20 s after its last input, which is up to 2 s old at the pause.
	const minSessionLifetime = 15 * time.Second
	cluster := startCluster(t)
	router := cluster.GetNode("router-0")
	upload := harness.Connect(t, router)
	fmt.Fprint(upload, "PUT /?upload=1 HTTP/1.1\r\nHost: app.localhost\r\nContent-Length: 1\r\nExpect: 100-continue\r\n\r\n")
	response, err := http.ReadResponse(upload.Reader, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusContinue, response.StatusCode)

	pauseTime := time.Now()
	defer cluster.SignalNode("host-0", syscall.SIGCONT)
	pauseNode(t, cluster, "host-0")
	require.NoError(t, upload.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, upload.Close())
	cluster.SignalNode("router-0", syscall.SIGTERM)
	harness.WaitUntil(t, "the router drains", func() bool { return !isListening(router.Address) })
	time.Sleep(2 * time.Second) // a router that waits only for client connections exits meanwhile
	hasExited := func() bool { return syscall.Kill(router.PID, 0) != nil }
	require.False(t, hasExited() && time.Since(pauseTime) < minSessionLifetime, "the router exited while its host was paused")
	cluster.SignalNode("host-0", syscall.SIGCONT)
	harness.WaitUntil(t, "the router has exited", hasExited)
}

// A lease ends before the router has its last bytes, which an earlier exit would lose.
func TestStoppingHostWaitsForAPausedRouter(t *testing.T) {
	t.Parallel()
	// The session of a paused router ends 20 s after its last input, which follows requestTime.
	const minSessionLifetime = 16 * time.Second
	cluster := startCluster(t)
	hostPID := cluster.GetNode("host-0").PID
	requestTime := time.Now()
	waitForStatus(t, "200", cluster.GetNode("router-0").Address, "http://app.localhost/")

	defer cluster.SignalNode("router-0", syscall.SIGCONT)
	pauseNode(t, cluster, "router-0")
	cluster.SignalNode("host-0", syscall.SIGTERM)
	hasExited := func() bool { return syscall.Kill(hostPID, 0) != nil }
	maySessionEnd := func() bool { return time.Since(requestTime) >= minSessionLifetime }
	harness.WaitUntil(t, "the host has exited or its session may end", func() bool { return hasExited() || maySessionEnd() })
	require.True(t, maySessionEnd(), "the host exited after %v, while its router was paused", time.Since(requestTime))
	cluster.SignalNode("router-0", syscall.SIGCONT)
	harness.WaitUntil(t, "the host has exited", hasExited)
}

// pauseNode returns once SIGSTOP has stopped every thread of the named node.
func pauseNode(t *testing.T, cluster *harness.Cluster, name string) {
	pid := cluster.GetNode(name).PID
	cluster.SignalNode(name, syscall.SIGSTOP)
	harness.WaitUntil(t, name+" is paused", func() bool {
		threadIDs, err := procfs.ListNumbers(pid, "task")
		return err == nil && !slices.ContainsFunc(threadIDs, func(threadID int) bool {
			stat, err := procfs.ReadStat(threadID)
			return err == nil && (stat.State == 'R' || stat.State == 'S') // A thread in state D stops before it returns to user space.
		})
	})
}

// checkDrain keeps a silent WebSocket, a stalled download and a stalled upload open across startDrain.
func checkDrain(t *testing.T, cluster *harness.Cluster, routerName string, startDrain func()) {
	const size = 32 << 20
	router, client := cluster.GetNode(routerName), cluster.NewHTTPClient(routerName)
	socket, err := harness.OpenWebSocket(t.Context(), client, "chat", "drain")
	require.NoError(t, err)
	download, err := client.Get(harness.FormatURL("app", fmt.Sprint("/?download=", size)))
	require.NoError(t, err)
	defer download.Body.Close()
	upload, idle := harness.Connect(t, router), harness.Connect(t, router)
	defer upload.Close()
	fmt.Fprintf(upload, "PUT /?upload=%d HTTP/1.1\r\nHost: app.localhost\r\nContent-Length: %d\r\n\r\n", size, size)
	cluster.WaitForLeaseCount(t, "app", 2)
	_, err = idle.Get("app", "/")
	require.NoError(t, err)

	startDrain()
	_, err = idle.Reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
	require.False(t, isListening(router.Address))
	waitForStatus(t, "503", router.AdminAddress, "http://admin/readyz")

	require.NoError(t, socket.ExchangeMessage(t.Context()))
	require.NoError(t, socket.CloseNow())
	_, err = payload.NewBody("", size).WriteTo(upload)
	require.NoError(t, err)
	response, err := http.ReadResponse(upload.Reader, nil)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.True(t, response.Close)
	require.NoError(t, upload.Close())
	require.NoError(t, payload.Verify(download.Body, "", size))
}
