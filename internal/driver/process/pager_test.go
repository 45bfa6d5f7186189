//go:build linux

package process

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
)

func TestDriverRecoversFromAnAbortedFUSEConnection(t *testing.T) {
	earlierProcesses := listDescendants(os.Getpid())
	d := startDriver(t, Config{})
	sentinels := slices.DeleteFunc(listDescendants(os.Getpid()), func(pid int) bool {
		return !isPagerSentinel(pid) || slices.Contains(earlierProcesses, pid)
	})
	if len(sentinels) == 0 {
		t.Skip("FUSE is unavailable")
	}
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	restored := restoreSnapshot(t, d, spec)
	bootID := callApp(t, restored, "/", "")

	pool := d.pool.Load()
	require.NoError(t, unix.Kill(sentinels[0], unix.SIGTERM))
	require.Error(t, waitForExit(t, restored))
	require.Eventually(t, pool.HasFailed, testTimeout, pollInterval)
	require.Equal(t, bootID, callApp(t, restoreSnapshot(t, d, spec), "/", ""))
}
