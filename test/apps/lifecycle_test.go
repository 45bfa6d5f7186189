//go:build linux

package apps

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/test/harness"
)

// report is a response of testdata/lifecycle.
type report struct {
	BootID     string `json:"boot_id"`
	Requests   []string
	Uptime     time.Duration `json:"uptime_ns"`
	WallTimeNS int64         `json:"wall_time_ns"`
	Random     float64
}

// fetchReport also requires that the app's wall clock is right.
func fetchReport(t *testing.T, cluster *harness.Cluster) (result report) {
	start := time.Now()
	body := cluster.Get(t, service, "/report").Body
	require.NoError(t, json.Unmarshal([]byte(body), &result), body)
	require.WithinRange(t, time.Unix(0, result.WallTimeNS), start, time.Now())
	return result
}

func deployLifecycleApp(t *testing.T, cluster *harness.Cluster) {
	cluster.RunCommand(t, "deploy", service, "testdata/lifecycle", "--idle-timeout=10ms", harness.CloneFlag)
}

func TestReadinessWarmupHookAndGraceHappenInOrder(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallestCluster)
	deployLifecycleApp(t, cluster)
	for range 2 {
		require.Equal(t, []string{
			"GET /ready", "GET /ready", "GET /ready", // the first two get 503
			"GET /warmup", "GET /warmup", "GET /warmup",
			"POST /restored", "GET /report",
		}, fetchReport(t, cluster).Requests)
		waitForLogEntries(t, cluster, "handled SIGTERM")
		cluster.WaitUntilAsleep(t, service) // the app does not exit by itself
	}
}

// The hosts' monotonic clocks advance by a day, as if the app woke on a host with another uptime.
func TestMonotonicClockCountsOnlyTheTimeAsleep(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("a time namespace for the cluster needs root")
	}
	t.Parallel()
	cluster := harness.StartCluster(t, smallestCluster)
	deployStart := time.Now()
	deployLifecycleApp(t, cluster)
	deployEnd := time.Now()
	first := fetchReport(t, cluster)
	cluster.Stop(syscall.SIGTERM)

	runtime.LockOSThread() // never unlocked, so the thread ends with the test
	require.NoError(t, unix.Unshare(unix.CLONE_NEWTIME))
	require.NoError(t, os.WriteFile(fmt.Sprintf("/proc/%d/timens_offsets", unix.Gettid()), []byte("monotonic 86400 0\nboottime 86400 0\n"), 0))
	cluster.Start()
	cluster.CheckLeaksAtEnd(t)

	timeAsleep := time.Since(deployEnd)
	second := fetchReport(t, cluster)
	require.GreaterOrEqual(t, second.Uptime, timeAsleep)
	require.LessOrEqual(t, second.Uptime, time.Since(deployStart))
	require.NotEqual(t, first.Random, second.Random)
	require.Equal(t, first.BootID, second.BootID)
}

func TestIdentifierPackagesRepeatNoValue(t *testing.T) {
	t.Parallel()
	const restoreCount, packageCount = 3, 5
	cluster := harness.StartCluster(t, smallestCluster)
	cluster.Deploy(t, service, buildApp(t, "test/apps/testdata/identifiers", installCommand), []string{"--idle-timeout=10ms", "--start-mode=clone"}, []string{"npm", "start"})
	isSeen := map[string]bool{}
	for range restoreCount {
		for identifier := range strings.FieldsSeq(cluster.Get(t, service, "/").Body) {
			isSeen[identifier] = true
		}
		cluster.WaitUntilAsleep(t, service)
	}
	require.Len(t, isSeen, restoreCount*packageCount)
}
