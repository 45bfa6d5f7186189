package hosts

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestHostGainsNoHomeUntilItHasReplacedItsSnapshots(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2})
	cluster.DeployTestApp(t, "web")
	upgraded, source := cluster.GetNode("host-0"), cluster.GetNode("host-1")
	countMoves := func() float64 { return cluster.SumMetric(t, pki.RoleController, "cirrus_controller_home_moves_total") }

	// The source blocks in opening a FIFO, which keeps the download in progress.
	sourcePath, classDirectory := listSnapshots(t, source)[0], filepath.Dir(listSnapshots(t, upgraded)[0])
	require.NoError(t, os.Remove(sourcePath))
	require.NoError(t, syscall.Mkfifo(sourcePath, 0o600))
	require.NoError(t, os.Rename(classDirectory, classDirectory+"-previous-kernel"))
	cluster.SignalNode(upgraded.Name, syscall.SIGTERM)
	harness.WaitUntil(t, "the host is replacing its snapshots", func() bool {
		response, err := harness.Fetch(http.DefaultClient, "http://"+upgraded.AdminAddress+"/readyz")
		return err == nil && strings.Contains(response.Body, node.ErrReplacingSnapshots.Error())
	})
	moveCount := countMoves()
	time.Sleep(3 * time.Second)
	require.Equal(t, moveCount, countMoves())

	// The FIFO moves first, because the source deletes its path as soon as it has opened it.
	pipePath := filepath.Join(cluster.DataDir, "pipe")
	require.NoError(t, os.Rename(sourcePath, pipePath))
	pipe, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	harness.WaitUntil(t, "homes return to the host", func() bool { return countMoves() > moveCount })
}
