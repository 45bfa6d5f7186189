//go:build linux

package differential

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/harness"
)

func requireExitStatusInPidfd(t *testing.T) {
	var name unix.Utsname
	var major, minor int
	require.NoError(t, unix.Uname(&name))
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	if major*1000+minor < 6015 {
		t.Skip("the exit status of a reaped process needs Linux 6.15")
	}
}

func TestCrashOfAForkedWorkerIsNeverACompleteBody(t *testing.T) {
	requireExitStatusInPidfd(t)
	cluster := startCluster(t)
	for _, reaping := range []string{"ignore", "handler", "wait"} {
		t.Run(reaping, func(t *testing.T) {
			t.Parallel()
			deployServer(t, cluster, reaping, "python3 forking.py "+reaping)
			for range 50 {
				for _, path := range []string{"/kill", "/fail"} {
					response, err := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL(reaping, path))
					require.Error(t, err, "%s: %+v", path, response)
				}
				require.Equal(t, "body", cluster.Get(t, reaping, "/").Body)
			}
		})
	}
}

// deployFailingServer returns once every instance of the service "app" has the fault. Clones have it without failing to boot.
func deployFailingServer(t *testing.T, cluster *harness.Cluster, fault string) {
	// The deploy tests an instance, so the fault must begin after it.
	for delay := 2 * time.Second; ; delay *= 2 {
		faultTime := time.Now().Add(delay)
		_, err := cluster.TryCommand("deploy", "app", getAppDirectory(t, ""), harness.CloneFlag,
			"--", "python3", "failing.py", fault, fmt.Sprint(float64(faultTime.UnixMilli())/1000))
		if err == nil && time.Now().Before(faultTime) {
			time.Sleep(time.Until(faultTime))
			return
		}
		require.Less(t, delay, harness.WaitTimeout, err)
	}
}

func requireUndelivered(t *testing.T, response harness.Response) {
	t.Helper()
	require.Equal(t, "restore_failed", response.Header.Get("Cirrus-Error"), response.Body)
	require.Equal(t, "none", response.Header.Get("Cirrus-Delivery"))
}

func TestAppThatExitsAfterEachRestoreBacksOff(t *testing.T) {
	const requestCount = 100
	cluster := startCluster(t)
	deployFailingServer(t, cluster, "exit")
	require.GreaterOrEqual(t, cluster.Get(t, "app", "/").Status, http.StatusBadGateway)
	cluster.WaitUntilAsleep(t, "app")
	for range requestCount {
		requireUndelivered(t, cluster.Get(t, "app", "/"))
	}
	require.Less(t, harness.ReadMetric(t, cluster.GetNode("host-0"), "cirrus_host_restores_total"), requestCount/4.0)
}

func TestAppThatNeverAcceptsIsStoppedAndRefused(t *testing.T) {
	cluster := startCluster(t)
	deployFailingServer(t, cluster, "hang")
	require.Equal(t, "instance_failed", cluster.Get(t, "app", "/").Header.Get("Cirrus-Error"))
	requireUndelivered(t, cluster.Get(t, "app", "/"))
}

func TestDeadlockedInstanceIsRetiredAndASlowOneIsNot(t *testing.T) {
	cluster := startCluster(t)
	deployServer(t, cluster, "deadlocked", "python3 failing.py")
	deployServer(t, cluster, "slow", "python3 failing.py")
	slowInstance := cluster.Get(t, "slow", "/").Header.Get("Cirrus-Instance")
	stream, err := cluster.NewHTTPClient().Get(harness.FormatURL("deadlocked", "/stream"))
	require.NoError(t, err)
	defer stream.Body.Close()

	client := cluster.NewHTTPClient()
	client.Timeout = 500 * time.Millisecond
	hasTimedOut := func(service, path string) bool {
		_, err := harness.Fetch(client, harness.FormatURL(service, path))
		return os.IsTimeout(err)
	}
	for range 5 { // so that the slow instance would be retired first
		require.True(t, hasTimedOut("slow", "/slow"))
	}
	harness.WaitUntil(t, "the app deadlocks", func() bool { return hasTimedOut("deadlocked", "/deadlock") && hasTimedOut("deadlocked", "/") })
	harness.WaitUntil(t, "another instance responds", func() bool { return hasTimedOut("slow", "/slow") && !hasTimedOut("deadlocked", "/") })

	require.NotEqual(t, stream.Header.Get("Cirrus-Instance"), cluster.Get(t, "deadlocked", "/").Header.Get("Cirrus-Instance"))
	require.Equal(t, slowInstance, cluster.Get(t, "slow", "/").Header.Get("Cirrus-Instance"))
	streamErrors := make(chan error, 1)
	go func() {
		_, err := io.Copy(io.Discard, stream.Body)
		streamErrors <- err
	}()
	require.Never(t, func() bool { return len(streamErrors) > 0 }, time.Second, 100*time.Millisecond, "the retirement cut the stream")
	require.NoError(t, stream.Body.Close())
	harness.WaitUntil(t, "the deadlocked instance stops", func() bool { return len(cluster.GetStatus(t, "deadlocked").GetInstances()) == 1 })
}
