package membership

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// deployProbedServices deploys enough services that every host is likely to be the home of one.
func deployProbedServices(t *testing.T, cluster *harness.Cluster) (stopProber func()) {
	var services []string
	for index := range 10 {
		services = append(services, fmt.Sprint("probed-", index))
		cluster.DeployTestApp(t, services[index], fmt.Sprint("--max-concurrency=", 1+index%2*99))
	}
	return startProber(t, cluster.NewHTTPClient(), services...)
}

func TestDrainAndRemovalCutNoStream(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Hosts: 4})
	cluster.DeployTestApp(t, "chat")
	socket, err := harness.OpenWebSocket(t.Context(), cluster.NewHTTPClient(), "chat", "socket")
	require.NoError(t, err)
	host := cluster.GetStatus(t, "chat").Instances[0].Host
	stopProber := deployProbedServices(t, cluster)

	start := time.Now()
	cluster.RunCommand(t, "node", "drain", host)
	harness.WaitUntil(t, "the host has no replicas", func() bool { return listHosts(t, cluster)[host].ReplicaShardCount == 0 })
	t.Logf("drained after %s", time.Since(start).Round(time.Millisecond))
	_, err = cluster.TryCommand("node", "remove", host)
	require.ErrorContains(t, err, "open streams")
	require.NoError(t, socket.ExchangeMessage(t.Context()))

	require.NoError(t, socket.CloseNow())
	harness.WaitUntil(t, "the host is removed", func() bool { return listHosts(t, cluster)[host] == nil })
	stopProber()
}

func TestRemovalOfCrashedNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "small", "--max-concurrency=1")
	home, start := cluster.GetStatus(t, "small").Home, time.Now()
	for _, name := range []string{"router-1", home} {
		cluster.SignalNode(name, syscall.SIGKILL)
		cluster.RunCommand(t, "node", "remove", name)
	}
	require.NotContains(t, listHosts(t, cluster), home)
	waitForAnswer(t, cluster, "small", start)
	cluster.DeployTestApp(t, "small")
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Hosts: 4})
	stopProber := deployProbedServices(t, cluster)
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		cluster.SignalNode(host.Name, syscall.SIGTERM)
		harness.WaitUntil(t, "the host has restarted", func() bool { return cluster.GetNode(host.Name).PID != host.PID })
		harness.WaitUntil(t, "the host has homes again", func() bool { return listHosts(t, cluster)[host.Name].HomeShardCount > 0 })
	}
	stopProber()
}
