package operations

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestLocalClusterResumesAfterRemovalOfHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2})
	cluster.DeployTestApp(t, "web")
	cluster.RunCommand(t, "node", "remove", "host-1")
	cluster.Stop(syscall.SIGINT)
	cluster.Start()
	require.Contains(t, cluster.ReadOutput(), "host-1 was removed")
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/").Status)
}
