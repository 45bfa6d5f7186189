package membership

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

var (
	outageDuration   = flag.Duration("outage", 35*time.Second, "how long all controllers are down; the default exceeds the survival timeout")
	restartHostCount = flag.Int("hosts", 5, "number of hosts in TestWholeClusterRestart")
)

func TestSmallCapAnswersAfterItsHomeFails(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		signal       syscall.Signal
		pausesRouter bool
	}{
		"killed":             {signal: syscall.SIGKILL},
		"paused":             {signal: syscall.SIGSTOP},
		"paused with router": {signal: syscall.SIGSTOP, pausesRouter: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
			cluster.DeployTestApp(t, "small", "--max-concurrency=1", "--idle-timeout=10ms")
			cluster.GetAppInfo(t, "small")
			cluster.WaitUntilAsleep(t, "small")
			home := cluster.GetStatus(t, "small").Home
			if fault.pausesRouter {
				cluster.SignalNode("router-1", syscall.SIGSTOP)
				defer cluster.SignalNode("router-1", syscall.SIGCONT)
			}
			cluster.SignalNode(home, fault.signal)
			waitForAnswer(t, cluster, "small", time.Now())
			require.Zero(t, listHosts(t, cluster)[home].HomeShardCount)
		})
	}
}

func TestFencedHostResumesWithItsStreamStillCharged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	cluster.DeployTestApp(t, "chat", "--max-concurrency=1")
	socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient(), "chat", "socket")
	require.NoError(t, err)
	host := cluster.GetStatus(t, "chat").Instances[0].Host

	cluster.SignalNode(host, syscall.SIGSTOP)
	harness.WaitUntil(t, "the homes have moved", func() bool { return listHosts(t, cluster)[host].HomeShardCount == 0 })
	require.Error(t, requestService(cluster.NewHTTPClient(), "chat"))
	cluster.SignalNode(host, syscall.SIGCONT)
	harness.WaitUntil(t, "the host is active", func() bool { return listHosts(t, cluster)[host].State == "active" })
	require.Error(t, requestService(cluster.NewHTTPClient(), "chat"))
	require.NoError(t, socket.ExchangeMessage(t.Context()))

	require.NoError(t, socket.CloseNow())
	waitForAnswer(t, cluster, "chat", time.Now())
	require.Zero(t, listHosts(t, cluster)[host].HomeShardCount, "homes must not fail back")
}

func TestRestartedHomeAnswers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	cluster.DeployTestApp(t, "small", "--max-concurrency=1")
	socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient(), "small", "socket")
	require.NoError(t, err)
	defer func() { _ = socket.CloseNow() }()
	cluster.SignalNode(cluster.GetStatus(t, "small").Home, syscall.SIGKILL)
	waitForAnswer(t, cluster, "small", time.Now())
}

func TestControllerOutageFailsNoRequestAndFencesNoHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Routers: 3})
	cluster.DeployTestApp(t, "chat")
	cluster.DeployTestApp(t, "dormant", "--idle-timeout=10ms")
	client := cluster.NewHTTPClient("router-0")
	socket, err := harness.OpenWebSocket(t.Context(), client, "chat", "socket")
	require.NoError(t, err)
	stopProber := startProber(t, client, "dormant")

	controllers := cluster.ListNodes(pki.RoleController)
	for _, controller := range controllers {
		cluster.SignalNode(controller.Name, syscall.SIGSTOP)
	}
	time.Sleep(*outageDuration / 2)
	cluster.SignalNode("router-1", syscall.SIGKILL)
	time.Sleep(*outageDuration / 2)
	require.NoError(t, requestService(cluster.NewHTTPClient("router-1"), "chat"))
	for _, controller := range controllers {
		cluster.SignalNode(controller.Name, syscall.SIGKILL)
	}

	listHosts(t, cluster)
	cluster.DeployTestApp(t, "later")
	// A false suspicion takes about 8 s to become a fence.
	time.Sleep(12 * time.Second)
	stopProber()
	require.NoError(t, socket.ExchangeMessage(t.Context()))
	for name, host := range listHosts(t, cluster) {
		require.Positive(t, host.HomeShardCount, "%s was fenced", name)
	}
}

func TestWholeClusterRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Hosts: *restartHostCount})
	var services []string
	for index := range 5 {
		services = append(services, fmt.Sprint("small-", index))
		cluster.DeployTestApp(t, services[index], "--max-concurrency=1")
	}
	cluster.Stop(syscall.SIGKILL)
	start := time.Now()
	cluster.Start()
	for _, service := range services {
		waitForAnswer(t, cluster, service, start)
	}
}
