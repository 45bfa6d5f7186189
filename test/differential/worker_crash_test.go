//go:build linux

package differential

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/crashwatch"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestOnlyTheCrashOfItsWriterFailsACloseDelimitedBody(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "app", "python3 workers.py single")
	truncatedPaths := []string{"fail_script", "fail_worker", "fail_threaded_writer"}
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
	for _, path := range []string{"run_failing_commands", "continue_after_failure", "stop_helpers", "leave_zombie", "fail_threaded_job"} {
		t.Run(path, func(t *testing.T) {
			for range 20 {
				require.Equal(t, "body", cluster.Get(t, "app", "/"+path).Body)
			}
		})
	}
}

func TestWriterOfACloseDelimitedBodyIsToldFromAHelper(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "app", "python3 workers.py single")
	knownbug.ExpectInAnyAttempt(t, "SIGTERM right after the head truncates a body silently", func() error {
		for range 20 {
			if _, err := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL("app", "/terminate_new_worker")); err == nil {
				return errors.New("half of a body looks complete")
			}
		}
		return nil
	})
	_, violation := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL("app", "/fail_job_after_response"))
	knownbug.Expect(t, "a forked helper that fails after the last byte resets a complete response", violation)
}

func TestWebSocketOutlastsTheCrashOfAChild(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "app", "python3 workers.py single")
	readUpgradedStream := func(protocol, path string) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("app", path), nil)
		require.NoError(t, err)
		request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocol}}
		response, err := cluster.NewHTTPClient().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil {
			require.Equal(t, "body", string(body), path)
		}
		return err
	}
	require.NoError(t, readUpgradedStream("WebSocket", "/upgrade_and_fail_job"))
	require.Error(t, readUpgradedStream("tcp", "/upgrade_and_fail_job"), "another protocol may lack an end marker")
	require.Error(t, readUpgradedStream("websocket", "/fail_worker"), "the app declined the upgrade")
	require.Error(t, readUpgradedStream("websocket", "/upgrade_and_crash"))
}

func TestWebSocketOutlastsAJobKilledBeforeTheUpgrade(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "app", "python3 workers.py single")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("app", "/kill_job_and_upgrade"), nil)
	require.NoError(t, err)
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}
	for range 20 {
		response, err := cluster.NewHTTPClient().Do(request)
		require.NoError(t, err)
		require.Equal(t, http.StatusSwitchingProtocols, response.StatusCode)
		_, err = io.Copy(io.Discard, response.Body)
		_ = response.Body.Close()
		require.NoError(t, err)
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
