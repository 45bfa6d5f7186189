package hosts

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/test/harness"
)

// blockDiskProbe makes the node's next probe block in open, as on a frozen file system, until unblock is called.
func blockDiskProbe(t *testing.T, node clusterfile.Node) (unblock func()) {
	probePath, pipePath := filepath.Join(node.DataDir, "disk-probe"), filepath.Join(node.DataDir, "pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Rename(pipePath, probePath))
	return func() {
		reader, err := os.OpenFile(probePath, os.O_RDWR, 0)
		require.NoError(t, err)
		defer reader.Close()
		require.NoError(t, os.Remove(probePath))
	}
}

func TestNodesWithFrozenDisksAreUnhealthyAndAvoided(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 3, Routers: 1, Hosts: 2})
	cluster.DeployTestApp(t, "web")
	home, socket := findHome(t, cluster, "web"), openWebSocket(t, cluster, "web")
	stopProber := startProber(t, cluster, "web")
	nodes := []clusterfile.Node{home, cluster.GetNode("controller-2")}
	waitForState := func(state string, expectedStatus int) {
		for _, node := range nodes {
			pattern := regexp.MustCompile(node.Name + ` +\w+ +` + state)
			harness.WaitUntil(t, node.Name+" is "+state, func() bool { return pattern.MatchString(cluster.RunCommand(t, "nodes")) })
			// A host learns of its new state only after the controllers have recorded it.
			harness.WaitUntil(t, node.Name+" answers /readyz with "+http.StatusText(expectedStatus), func() bool {
				response, err := harness.Fetch(http.DefaultClient, "http://"+node.AdminAddress+"/readyz")
				require.NoError(t, err)
				return response.Status == expectedStatus
			})
		}
	}
	unblockHost, unblockController := blockDiskProbe(t, nodes[0]), blockDiskProbe(t, nodes[1])
	waitForState("unhealthy", http.StatusServiceUnavailable)
	harness.WaitUntil(t, "the home has moved", func() bool { return findHome(t, cluster, "web").Name != home.Name })
	require.NoError(t, socket.ExchangeMessage(t.Context()))

	unblockHost()
	unblockController()
	waitForState("active", http.StatusOK)
	stopProber()
}
