package hosts

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/test/harness"
)

func TestAnotherHostTakesOverWithTheWholeCap(t *testing.T) {
	t.Parallel()
	const maxConcurrency = 8
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "web", "--max-concurrency=8")
	expectedBootID := cluster.GetAppInfo(t, "web").BootID
	lost := openWebSocket(t, cluster, "web")
	cluster.SignalNode(parseHostName(lost.Header), syscall.SIGKILL)
	require.Error(t, lost.ExchangeMessage(t.Context()))
	harness.WaitUntil(t, "web answers", func() bool { return cluster.Get(t, "web", "/").Status == http.StatusOK })
	require.Equal(t, expectedBootID, cluster.GetAppInfo(t, "web").BootID)

	openCount := 0
	harness.WaitUntil(t, "the whole cap is in use", func() bool {
		if socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient(), "web", "id"); err == nil {
			t.Cleanup(func() { _ = socket.CloseNow() })
			openCount++
		}
		return openCount == maxConcurrency
	})
	require.Equal(t, http.StatusTooManyRequests, cluster.Get(t, "web", "/").Status)
}

func TestServicesWakeAndSleepWithAllControllersDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "streaming")
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms", "--secret=TOKEN=hunter2")
	socket := openWebSocket(t, cluster, "streaming")
	for _, controller := range cluster.ListNodes(pki.RoleController) {
		cluster.SignalNode(controller.Name, syscall.SIGKILL)
	}
	for end := time.Now().Add(2 * membership.DefaultTiming().AdmissionLease); time.Now().Before(end); {
		require.Contains(t, cluster.GetAppInfo(t, "web").Environment, "TOKEN=hunter2")
		waitForNoProcess(t, cluster, "web")
		require.NoError(t, socket.ExchangeMessage(t.Context()))
	}
}

func TestPausedHostLosesItsInstancesAndServesAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web")
	socket := openWebSocket(t, cluster, "web")
	cluster.SignalNode("host-0", syscall.SIGSTOP)
	require.NotEmpty(t, cluster.ListInstanceProcesses("web"))
	waitForNoProcess(t, cluster, "web")

	cluster.SignalNode("host-0", syscall.SIGCONT)
	require.Error(t, socket.ExchangeMessage(t.Context()))
	harness.WaitUntil(t, "web answers", func() bool { return cluster.Get(t, "web", "/").Status == http.StatusOK })
	cluster.WaitForLeaseCount(t, "web", 0)
}
