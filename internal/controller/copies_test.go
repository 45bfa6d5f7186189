package controller_test

import (
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/test/harness"
)

func enableAdminListener(_ int, config *controller.Config) {
	config.AdminListen = strings.TrimSuffix(config.APIListen, "7400") + "7409"
}

// waitForReadiness waits until the body of the controller's /readyz contains text. Only "ok" has status 200.
func (c *testCluster) waitForReadiness(index int, text string) {
	harness.WaitUntil(c.t, "/readyz says "+text, func() bool {
		response, err := harness.Fetch(http.DefaultClient, "http://"+c.configs[index].AdminListen+"/readyz")
		return err == nil && (response.Status == http.StatusOK) == (text == "ok") && strings.Contains(response.Body, text)
	})
}

// waitForReportedState returns the controller's state in the first listing whose poll it has answered in time.
func (c *testCluster) waitForReportedState(name string) (state string) {
	harness.WaitUntil(c.t, name+" answers a poll", func() bool {
		state = c.getNodeState(name)
		return state != "unreachable"
	})
	return state
}

func (c *testCluster) restartWithFullDisk(index int, erasedDirectory string) {
	c.stops[index]()
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.configs[index].DataDir, erasedDirectory)))
	c.configs[index].ReservedDiskBytes = math.MaxInt64
	c.startController(index)
	c.waitForReadiness(index, "disk is full")
}

func TestReplacementWithoutSpaceForArtifactsStaysLearner(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, configure: enableAdminListener})
	c.deployApp("web", "one")
	c.restartWithFullDisk(2, ".")
	require.Equal(t, "learner", c.waitForReportedState("controller-2"))

	c.stops[2]()
	c.configs[2].ReservedDiskBytes = 0
	c.startController(2)
	c.waitForReadiness(2, "ok")
	require.Len(t, c.listBlobPaths(2), 2)
	require.Equal(t, "active", c.waitForReportedState("controller-2"))
}

func TestRemovalThatLeavesTooFewCopiesIsRefused(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, configure: enableAdminListener})
	c.deployApp("web", "one")
	c.waitForBlobCount(2)
	c.restartWithFullDisk(1, "blobs-v1")
	require.Equal(t, "unhealthy", c.waitForReportedState("controller-1"))
	c.stops[2]()
	removeController := func(force bool) error {
		return c.api.Retry(t.Context(), func() error {
			return getError(c.api.RemoveNode(t.Context(), &cirrusv1.RemoveNodeRequest{Name: "controller-2", Force: force}))
		})
	}
	requireError(t, removeController(false), connect.CodeFailedPrecondition, "is on 1 of the 2 other controllers")
	requireError(t, getError(c.api.DeployRevision(t.Context(), &cirrusv1.DeployRequest{Service: "web"}, nil)), connect.CodeResourceExhausted, "only 1 of 3")
	require.NoError(t, removeController(true))
}

func TestRedeployRestoresLostAndCorruptCopies(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	for _, damageBlob := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 5) }} {
		c.waitForBlobCount(2)
		for index := range c.configs {
			for _, path := range c.listBlobPaths(index) {
				require.NoError(t, damageBlob(path))
			}
		}
		c.deployApp("web", "one")
		require.Equal(t, "one", c.fetchApp("web"))
	}
	c.waitForBlobCount(2)
}

func TestControllerWithoutStoreIsUnhealthy(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3, configure: enableAdminListener})
	c.stops[2]()
	require.NoError(t, os.RemoveAll(c.configs[2].DataDir))
	c.configs[2].Controllers, c.configs[2].InitialCluster = nil, nil // It cannot find the others to rejoin.
	c.startController(2)
	c.waitForReadiness(2, "controller")
	harness.WaitUntil(t, "the controller is listed as unhealthy", func() bool { return c.getNodeState("controller-2") == "unhealthy" })
}

func TestControllerWhoseBucketRefusesItIsUnhealthy(t *testing.T) {
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(bucket.Close)
	c := startCluster(t, clusterOptions{configure: func(index int, config *controller.Config) {
		enableAdminListener(index, config)
		config.Bucket.URL, config.Bucket.Credentials = bucket.URL+"/artifacts", "none"
	}})
	c.waitForReadiness(0, "bucket artifacts is unusable: write: Access Denied")
	require.Equal(t, "unhealthy", c.waitForReportedState("controller-0"))
}
