package hosts

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/test/harness"
)

func TestBootingServiceWakesScalesAndFailsOverWithoutControllers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "web", "--start-mode=boot", "--idle-timeout=10ms", "--instance-concurrency=1", "--secret=TOKEN=hunter2")
	home := findHome(t, cluster, "web")
	stored, err := os.ReadFile(listSnapshots(t, home)[0])
	require.NoError(t, err)
	require.NotContains(t, string(stored), "hunter2")
	for _, controller := range cluster.ListNodes(pki.RoleController) {
		cluster.SignalNode(controller.Name, syscall.SIGKILL)
	}

	bootIDs := map[string]bool{}
	requireNewBoot := func() {
		info := cluster.GetAppInfo(t, "web")
		require.Contains(t, info.Environment, "TOKEN=hunter2")
		require.NotContains(t, bootIDs, info.BootID)
		bootIDs[info.BootID] = true
	}
	for range 2 {
		requireNewBoot()
		waitForNoProcess(t, cluster, "web")
	}
	for range 3 {
		openWebSocket(t, cluster, "web")
	}
	require.GreaterOrEqual(t, len(cluster.ListInstanceProcesses("web")), 3)

	cluster.SignalNode(home.Name, syscall.SIGKILL)
	harness.WaitUntil(t, "another host answers", func() bool {
		response := cluster.Get(t, "web", "/")
		return response.Status == http.StatusOK && parseHostName(response.Header) != home.Name
	})
	requireNewBoot()
}

func TestCommandsNameTheStartModeAndRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	deployApp := func(service string, flags ...string) (bootID string) {
		cluster.Deploy(t, service, harness.BuildTestApp(t), append(flags, harness.CloneFlag), []string{"./testapp"})
		return cluster.GetAppInfo(t, service).BootID
	}
	require.NotEqual(t, deployApp("a"), deployApp("b"))
	require.Regexp(t, `Start mode +clone \(.+\)`, cluster.RunCommand(t, "status", "a"))
	sharedBootID := deployApp("c", "--share-snapshot")
	require.Equal(t, sharedBootID, deployApp("d", "--share-snapshot"))
	require.Contains(t, cluster.RunCommand(t, "restart", "d"), "restarted d r2 at ")
	require.NotEqual(t, sharedBootID, cluster.GetAppInfo(t, "d").BootID)

	unsaveable := []string{"--start-mode=auto", "--secret=TOKEN=hunter2", "--", "sh", "-c", "truncate -s 1T $TOKEN; exec ./testapp"}
	var result struct {
		Mode   string `json:"start_mode"`
		Reason string `json:"start_mode_reason"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand(t, append([]string{"update", "a", "--json"}, unsaveable...)...)), &result))
	require.Equal(t, "boot", result.Mode)
	require.Contains(t, result.Reason, `"[redacted]"`)
	require.Contains(t, cluster.RunCommand(t, "status", "a"), "boot ("+result.Reason+")")
	_, err := cluster.TryCommand("update", "a", "--start-mode=clone")
	require.ErrorContains(t, err, `"[redacted]"`)

	for _, host := range cluster.ListNodes(pki.RoleHost) {
		require.NoError(t, os.RemoveAll(filepath.Join(host.DataDir, "snapshots")))
	}
	cluster.GetAppInfo(t, "a")
	require.Equal(t, result.Reason, cluster.GetStatus(t, "a").Revision.StartModeReason, "a rebuild keeps the decision")
}

func TestRequestsWaitForOneBootThatOutlastsTheWakeTimeout(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	cluster.Deploy(t, "web", harness.BuildTestApp(t), []string{"--start-mode=boot", "--readiness-path=/"}, []string{"sh", "-c", "sleep 11; exec ./testapp"})
	var requests sync.WaitGroup
	client := cluster.NewHTTPClient()
	for range 80 {
		requests.Go(func() {
			response, err := harness.Fetch(client, harness.FormatURL("web", "/"))
			assert.NoError(t, err)
			assert.Equal(t, http.StatusOK, response.Status, response.Body)
		})
	}
	requests.Wait()
	require.Len(t, cluster.GetStatus(t, "web").Instances, 1)
}

func TestShortHostPauseCutsNoRequestThatWaitsForABoot(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.Deploy(t, "web", harness.BuildTestApp(t), []string{"--start-mode=boot", "--suspend=never", "--readiness-path=/"}, []string{"sh", "-c", "sleep 11; exec ./testapp"})
	var request sync.WaitGroup
	defer request.Wait()
	client := cluster.NewHTTPClient()
	request.Go(func() {
		response, err := harness.Fetch(client, harness.FormatURL("web", "/"))
		assert.NoError(t, err)
		assert.Equal(t, http.StatusOK, response.Status, response.Body)
	})
	// The pause includes the time at which a request for a cloned service would have expired.
	time.Sleep(policy.DefaultWaitTimeout - 2*time.Second)
	cluster.SignalNode("host-0", syscall.SIGSTOP)
	time.Sleep(2500 * time.Millisecond)
	cluster.SignalNode("host-0", syscall.SIGCONT)
}
