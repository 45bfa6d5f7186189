package hosts

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestWakesLeaveAHomeOnlyWhileItsReadsAreSlow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2})
	cluster.Deploy(t, "web", harness.BuildTestApp(t), []string{"--start-mode=boot", "--idle-timeout=10ms", "--max-concurrency=1"},
		[]string{"sh", "-c", "sleep 1; exec ./testapp"})
	home := findHome(t, cluster, "web")
	waitForWake := func(description string, isOnHome bool) {
		harness.WaitUntil(t, description, func() bool {
			waitForNoProcess(t, cluster, "web")
			response := cluster.Get(t, "web", "/")
			require.Equal(t, http.StatusOK, response.Status, response.Body)
			return (parseHostName(response.Header) == home.Name) == isOnHome
		})
	}
	waitForWake("a slow boot stays on the home", true)

	// Opening a FIFO blocks like a read from a frozen disk.
	probePath := filepath.Join(home.DataDir, "read-probe")
	require.NoError(t, os.Remove(probePath))
	require.NoError(t, syscall.Mkfifo(probePath, 0o600))
	waitForWake("the replica wakes the service", false)

	writer, err := os.OpenFile(probePath, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	waitForWake("the home wakes the service again", true)
}
