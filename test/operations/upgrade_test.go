package operations

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/test/harness"
)

func TestRollingRestartCutsNoStreamAndFailsNoRequest(t *testing.T) {
	t.Parallel()
	const eventCount = 20
	cluster := harness.StartCluster(t, harness.Options{Routers: 3})
	cluster.DeployTestApp(t, "chat", "--idle-timeout", "100ms")
	for _, node := range cluster.ReadClusterFile().Nodes {
		// New requests avoid the router that restarts, as a load balancer that polls /readyz does.
		streamRouter, requestRouter := "router-0", "router-1"
		if node.Name == "router-1" || node.Name == "router-2" {
			streamRouter, requestRouter = node.Name, "router-0"
		}
		requestClient := cluster.NewHTTPClient(requestRouter)
		ctx, stopProbing := context.WithCancel(t.Context())
		var prober errgroup.Group
		prober.Go(func() error {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if response, err := harness.Fetch(requestClient, harness.FormatURL("chat", "/")); err != nil || response.Status != http.StatusOK {
					return fmt.Errorf("response %+v: %w", response, err)
				}
			}
			return nil
		})
		stream, err := harness.OpenEventStream(cluster.NewHTTPClient(streamRouter), "chat", node.Name, eventCount, 100*time.Millisecond)
		require.NoError(t, err)

		cluster.SignalNode(node.Name, syscall.SIGTERM)
		for range eventCount - 1 {
			require.NoError(t, stream.ReadEvent(), node.Name)
		}
		require.ErrorIs(t, stream.ReadEvent(), io.EOF)
		harness.WaitUntil(t, node.Name+" has restarted", func() bool { return cluster.GetNode(node.Name).PID != node.PID })
		require.NoError(t, dev.WaitUntilReady(t.Context(), cluster.ReadClusterFile().Nodes))
		stopProbing()
		require.NoError(t, prober.Wait(), node.Name)
	}
}

func TestHostWithNewCompatibilityClassIsReadyOnlyWithSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.Deploy(t, "web", harness.BuildTestApp(t), []string{harness.CloneFlag}, []string{"sh", "-c", "sleep 1 && exec ./testapp"})
	host := cluster.GetNode("host-0")
	snapshotPaths, err := filepath.Glob(filepath.Join(host.DataDir, "snapshots", "v*", "*"))
	require.NoError(t, err)
	require.Len(t, snapshotPaths, 1)
	require.NoError(t, os.Rename(filepath.Dir(snapshotPaths[0]), filepath.Join(host.DataDir, "snapshots", "earlier-class")))

	cluster.SignalNode(host.Name, syscall.SIGINT)
	harness.WaitUntil(t, "the host has restarted", func() bool { return cluster.GetNode(host.Name).PID != host.PID })
	harness.WaitUntilReady(t, host)
	require.FileExists(t, snapshotPaths[0])
}
