package hosts

import (
	"bytes"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/harness"
)

func TestPageDamagedUnderARunningInstanceEndsItAndIsRepaired(t *testing.T) {
	t.Parallel()
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/fuse: %v", err)
	}
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	cluster.DeployTestApp(t, "web", "--idle-timeout=5m", "--env=HEAP_MB=64")
	home := findHome(t, cluster, "web")
	// A router sends a request to another replica, whose copy is intact, while the home is silent.
	getStatusFromHome := func(path string) (status int) {
		harness.WaitUntil(t, "no other replica answers "+path, func() bool {
			response := cluster.Get(t, "web", path)
			status = response.Status
			return status != http.StatusOK || parseHostName(response.Header) == home.Name
		})
		return status
	}
	require.Equal(t, http.StatusOK, getStatusFromHome("/"))
	original, err := os.ReadFile(listSnapshots(t, home)[0])
	require.NoError(t, err)

	corruptSnapshot(t, home)
	require.Equal(t, http.StatusBadGateway, getStatusFromHome("/info")) // It reads the whole heap.
	harness.WaitUntil(t, "web answers", func() bool { return cluster.Get(t, "web", "/").Status == http.StatusOK })
	require.True(t, cluster.GetAppInfo(t, "web").IsHeapIntact)
	harness.WaitUntil(t, "the log names the cause", func() bool {
		return strings.Contains(strings.Join(cluster.ReadAppLog(t, "web"), "\n"), "fails authentication")
	})
	repaired, err := os.ReadFile(listSnapshots(t, home)[0])
	require.NoError(t, err)
	require.True(t, bytes.Equal(original, repaired), "another replica's copy replaces the file")
}
