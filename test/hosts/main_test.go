// Package hosts tests, on real clusters, how hosts handle the loss of their
// files, of their peers and of the controllers, and how they shut down.
package hosts

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func listSnapshots(t *testing.T, host clusterfile.Node) []string {
	paths, err := filepath.Glob(filepath.Join(host.DataDir, "snapshots", "[^.]*", "*"))
	require.NoError(t, err)
	return paths
}

func listArtifacts(t *testing.T, host clusterfile.Node) []string {
	paths, err := filepath.Glob(filepath.Join(host.DataDir, "artifacts", "[^.]*"))
	require.NoError(t, err)
	return paths
}

func findHome(t *testing.T, cluster *harness.Cluster, service string) clusterfile.Node {
	return cluster.GetNode(cluster.GetStatus(t, service).Home)
}

// parseHostName returns the host of an instance, whose name is HOST-TAG-NUMBER.
func parseHostName(header http.Header) string {
	parts := strings.Split(header.Get("Cirrus-Instance"), "-")
	return strings.Join(parts[:max(0, len(parts)-2)], "-")
}

func sumHostMetric(t *testing.T, cluster *harness.Cluster, name string) (sum float64) {
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		sum += harness.ReadMetric(t, host, name)
	}
	return sum
}

func hasExited(node clusterfile.Node) bool {
	return errors.Is(syscall.Kill(node.PID, 0), syscall.ESRCH)
}

// waitForNoProcess works without the API, unlike Cluster.WaitUntilAsleep.
func waitForNoProcess(t *testing.T, cluster *harness.Cluster, service string) {
	harness.WaitUntil(t, service+" has no process", func() bool { return len(cluster.ListInstanceProcesses(service)) == 0 })
}

func openWebSocket(t *testing.T, cluster *harness.Cluster, service string) *harness.WebSocket {
	socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient(), service, t.Name())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	return socket
}

// startProber sends requests to service until stop is called, and fails the test unless all succeed.
func startProber(t *testing.T, cluster *harness.Cluster, service string) (stop func()) {
	var isStopped atomic.Bool
	var probers sync.WaitGroup
	client := cluster.NewHTTPClient()
	for range 4 {
		probers.Go(func() {
			for ; !isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				response, err := harness.Fetch(client, harness.FormatURL(service, "/"))
				if !assert.NoError(t, err) || !assert.Equal(t, http.StatusOK, response.Status, "at %v: %s", time.Now(), response.Body) {
					return
				}
			}
		})
	}
	stop = func() {
		isStopped.Store(true)
		probers.Wait()
	}
	t.Cleanup(stop)
	return stop
}
