//go:build linux

package differential

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/crashwatch"
	"cirrus.example/cirrus/test/harness"
)

func TestOnlyTheCrashOfItsWriterFailsACloseDelimitedBody(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "app", "python3 workers.py single")
	truncatedPaths := []string{"fail_script", "fail_worker"}
	if monitor, err := crashwatch.StartMonitor(); err == nil {
		monitor.Close()
		truncatedPaths = append(truncatedPaths, "kill_new_worker", "kill_late_worker")
	}
	for _, path := range truncatedPaths {
		t.Run(path, func(t *testing.T) {
			for range 20 {
				response, err := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL("app", "/"+path))
				require.Error(t, err, "%+v", response)
				require.Equal(t, "body", cluster.Get(t, "app", "/").Body)
			}
		})
	}
	for _, path := range []string{"run_failing_commands", "continue_after_failure", "stop_helpers", "leave_zombie"} {
		t.Run(path, func(t *testing.T) {
			for range 20 {
				require.Equal(t, "body", cluster.Get(t, "app", "/"+path).Body)
			}
		})
	}
}

func TestSlowClientSeesTheCrashOfABusyWorker(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "app", "python3 workers.py supervised")
	download, err := cluster.NewHTTPClient().Get(harness.FormatURL("app", "/kill_blocked_worker"))
	require.NoError(t, err)
	defer download.Body.Close()
	// Other responses end, and make the host look for crashes, long before the client reads.
	for range 15 {
		time.Sleep(100 * time.Millisecond)
		_, _ = harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL("app", "/")) // fails if it meets the crash
	}
	_, err = io.Copy(io.Discard, download.Body)
	require.Error(t, err)
}
