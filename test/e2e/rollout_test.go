package e2e

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/test/harness"
)

func TestStreamsOutliveIdleTimeoutsAndDeploys(t *testing.T) {
	t.Parallel()
	const idleTimeout = 10 * time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{IsInShortTier: true})
	firstRevision := cluster.DeployTestApp(t, "chat", "--idle-timeout", idleTimeout.String(), "--env", "VERSION=0")
	socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient("router-0"), "chat", "socket")
	require.NoError(t, err)
	require.Equal(t, firstRevision, socket.Header.Get("Cirrus-Revision"))
	tokens, err := harness.OpenEventStream(cluster.NewHTTPClient("router-1"), "chat", "tokens", 1_000_000, 5*idleTimeout)
	require.NoError(t, err)

	for version := 1; version <= 3; version++ {
		revision := cluster.DeployTestApp(t, "chat", "--env", fmt.Sprint("VERSION=", version))
		for _, router := range cluster.ListNodes(pki.RoleRouter) {
			response, err := harness.Connect(t, router).Get("chat", "/")
			require.NoError(t, err)
			require.Equal(t, revision, response.Header.Get("Cirrus-Revision"))
			require.Equal(t, fmt.Sprint(version), response.Header.Get("App-Version"))
		}
		for end := time.Now().Add(50 * idleTimeout); time.Now().Before(end); {
			require.NoError(t, tokens.ReadEvent())
		}
		require.NoError(t, socket.ExchangeMessage(t.Context()))
	}
	require.Equal(t, 2, cluster.CountLeases(t, "chat"))
	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	require.NoError(t, tokens.Close())
	cluster.WaitUntilAsleep(t, "chat")
}

func TestKeepAliveConnectionNeverChangesRevision(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	oldRevision := cluster.DeployTestApp(t, "pinned", "--idle-timeout", "10ms", "--env", "VERSION=old")
	connection := harness.Connect(t, cluster.GetNode("router-0"))
	_, err := connection.Get("pinned", "/")
	require.NoError(t, err)
	cluster.DeployTestApp(t, "pinned", "--env", "VERSION=new")
	cluster.WaitUntilAsleep(t, "pinned")

	response, err := connection.Get("pinned", "/")
	require.NoError(t, err)
	require.Equal(t, oldRevision, response.Header.Get("Cirrus-Revision"))
	require.Equal(t, "old", response.Header.Get("App-Version"))
	require.True(t, response.ClosesConnection)
}

func TestKeepAliveConnectionClosesBeforeItsRevisionIsPruned(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	cluster.DeployTestApp(t, "pinned", "--start-mode", "boot", "--suspend", "never")
	router := cluster.GetNode("router-0")
	connection := harness.Connect(t, router)
	_, err := connection.Get("pinned", "/")
	require.NoError(t, err)
	for index := range retention.RevisionCount - 1 {
		cluster.RunCommand(t, "update", "pinned", "--env", fmt.Sprint("VERSION=", index))
	}
	harness.WaitUntil(t, "the router closes the connection", func() bool {
		return harness.ReadMetric(t, router, "cirrus_router_connections") == 0
	})
	_, err = connection.Get("pinned", "/")
	require.Error(t, err)
}

func TestBodiesStreamInBothDirections(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	cluster.DeployTestApp(t, "echo", "--idle-timeout", "10ms")
	requestBody, upload := io.Pipe()
	go fmt.Fprint(upload, "part 0")
	response, err := cluster.NewHTTPClient().Post(harness.FormatURL("echo", "/echo"), "text/plain", requestBody)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	// Each part is sent only after the echo of the previous one has arrived.
	for index := range 9 {
		part := make([]byte, len("part 0"))
		_, err := io.ReadFull(response.Body, part)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("part ", index), string(part))
		fmt.Fprint(upload, "part ", index+1)
	}
	require.NoError(t, upload.Close())
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "part 9", string(rest))
}
