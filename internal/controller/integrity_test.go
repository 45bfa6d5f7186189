package controller_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/test/harness"
)

const storedValue = "the-value-as-deployed"

func (c *testCluster) deployWithVariable(service, value string) error {
	request := newDeployRequest(service)
	request.Env = map[string]string{"NAME": value}
	return getError(c.api.DeployDirectory(c.t.Context(), writeApp(c.t, "one"), request, nil))
}

// requireStoredValue makes the controller derive a new revision from the stored one.
func (c *testCluster) requireStoredValue(index int) {
	c.api = c.newClient(c.secrets.AdminToken, c.configs[index])
	require.NoError(c.t, getError(c.api.DeployRevision(c.t.Context(), &cirrusv1.DeployRequest{Service: "web"}, nil)))
	require.Equal(c.t, storedValue, c.getService("web").Revision.Env["NAME"])
}

func (c *testCluster) getStorePath(index int, pattern string) string {
	paths, err := filepath.Glob(filepath.Join(c.configs[index].DataDir, "store", "member", pattern))
	require.NoError(c.t, err)
	return paths[0]
}

// flipStoredValue flips, in place, one bit in each Zstandard frame of the file, in which storedValue is compressed.
func flipStoredValue(t *testing.T, path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, 1<<20)) // A log file has 64 MB, nearly all unused.
	require.NoError(t, err)
	for offset := range content {
		if bytes.HasPrefix(content[offset:], []byte("\x28\xb5\x2f\xfd")) {
			require.NoError(t, getError(file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))))
		}
	}
}

func TestCorruptDatabaseIsRepairedAtStart(t *testing.T) {
	t.Parallel()
	for _, controllerCount := range []int{1, 3} {
		t.Run(fmt.Sprint(controllerCount, " controllers"), func(t *testing.T) {
			c := startCluster(t, clusterOptions{controllerCount: controllerCount})
			require.NoError(t, c.deployWithVariable("web", storedValue))
			index := controllerCount - 1
			for _, corruptFile := range []func(*testing.T, string){
				flipStoredValue,
				func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 10_000)) },
				func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
			} {
				c.requireStoredValue(index)
				c.stops[index]()
				corruptFile(t, c.getStorePath(index, "snap/db"))
				c.startController(index)
				c.waitForController(index)
			}
			c.requireStoredValue(index)
		})
	}
}

func TestDatabasesOfAllControllersAreRebuiltFromTheirLogs(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	require.NoError(t, c.deployWithVariable("web", storedValue))
	for index := range c.configs {
		c.stops[index]()
		require.NoError(t, os.Truncate(c.getStorePath(index, "snap/db"), 0))
	}
	for index := range c.configs {
		c.startController(index)
	}
	for index := range c.configs {
		c.waitForController(index)
		c.requireStoredValue(index)
	}
}

func TestCorruptDatabaseIsRepairedWhileRunning(t *testing.T) {
	t.Parallel()
	for name, isRead := range map[string]bool{"found by a read": true, "found by the scrub": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			require.NoError(t, c.deployWithVariable("web", storedValue))
			path := filepath.Join(t.TempDir(), "original-database")
			require.NoError(t, os.Link(c.getStorePath(0, "snap/db"), path))
			// The value reaches the file with a delay, and commits copy its page.
			harness.WaitUntil(t, "the store is repaired", func() bool {
				flipStoredValue(t, path)
				if isRead {
					response, err := c.api.GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: "web"})
					require.True(t, connect.CodeOf(err) == connect.CodeUnavailable || response.GetRevision().GetEnv()["NAME"] == storedValue, "%v, %v", response, err)
				}
				return c.hasDiscardedStore(0)
			})
			c.waitForController(0)
			c.requireStoredValue(0)
		})
	}
}

func TestRecoverRebuildsCorruptLogOrDatabase(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"wal/*.wal", "snap/db"} {
		t.Run(filepath.Dir(pattern), func(t *testing.T) {
			c := startCluster(t, clusterOptions{controllerCount: 3})
			require.NoError(t, c.deployWithVariable("web", storedValue))
			c.requireStoredValue(0)
			c.hosts[0].Stop()
			for index := range c.configs {
				c.stops[index]()
			}
			flipStoredValue(t, c.getStorePath(0, pattern))
			require.NoError(t, controller.RecoverCluster(t.Context(), c.configs[0].DataDir))
			require.True(t, c.hasDiscardedStore(0))
			c.startController(0)
			c.waitForController(0)
			require.Equal(t, storedValue, c.getService("web").Revision.Env["NAME"])
		})
	}
}

func TestFullStoreRefusesOnlyGrowth(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2, configure: func(_ int, config *controller.Config) { config.MaxStoreBytes = 1 << 20 }})
	c.deployApp("web", "one")
	c.deployApp("web", "two")
	var fillers []string
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 30_000)
	var err error
	for err == nil {
		fillers = append(fillers, fmt.Sprint("filler-", len(fillers)))
		_, _ = random.Read(value)
		err = c.deployWithVariable(fillers[len(fillers)-1], fmt.Sprintf("%x", value))
		require.Less(t, len(fillers), 1000)
	}
	requireError(t, err, connect.CodeResourceExhausted, "above the maximum of 1.0 MiB")

	require.NoError(t, getError(c.api.Rollback(t.Context(), &cirrusv1.RollbackRequest{Service: "web"})))
	require.NoError(t, getError(c.api.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: "host-1"})))
	for _, service := range fillers[:len(fillers)-1] {
		require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: service})))
	}
	harness.WaitUntil(t, "the deletions have freed space", func() bool { return c.deployWithVariable("new", "value") == nil })
}

// A start without the recorders writes its position, and their return writes the comparison.
func TestFullStoreRestartsBeforeItsRecorders(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	c.deployApp("web", "two")
	c.stops[0]()
	c.hosts[0].Stop()
	c.configs[0].MaxStoreBytes = 1
	c.startController(0)
	c.waitForController(0)

	controllertest.StartHost(t, c.hosts[0].Config, controllertest.Hooks{})
	requireError(t, c.deployWithVariable("new", "value"), connect.CodeResourceExhausted, "above the maximum")
	require.NoError(t, getError(c.api.Rollback(t.Context(), &cirrusv1.RollbackRequest{Service: "web"})))
}
