package hosts

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestSIGTERMHandsHomesOverAndWaitsForStreams(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "web")
	socket := openWebSocket(t, cluster, "web")
	draining := cluster.GetNode(parseHostName(socket.Header))
	defer startProber(t, cluster, "web")()

	cluster.SignalNode(draining.Name, syscall.SIGTERM)
	harness.WaitUntil(t, "another host answers", func() bool { return parseHostName(cluster.GetAppInfo(t, "web").ResponseHeader) != draining.Name })
	harness.WaitUntil(t, "the home has moved", func() bool { return findHome(t, cluster, "web").Name != draining.Name })
	cluster.DeployTestApp(t, "web", "--env=VERSION=next")
	require.Equal(t, "next", cluster.GetAppInfo(t, "web").Version)
	require.NoError(t, socket.ExchangeMessage(t.Context()))

	require.NoError(t, socket.CloseNow())
	harness.WaitUntil(t, "the host exits", func() bool { return hasExited(draining) })
	cluster.GetAppInfo(t, "web")
}

func TestSnapshotsFollowTheirShardWhenAllItsReplicasDrain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 6, Arguments: []string{"--host-arg=--garbage-delay=2s"}})
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms")
	expectedBootID := cluster.GetAppInfo(t, "web").BootID
	defer startProber(t, cluster, "web")()

	drained := map[string]bool{}
	for _, name := range cluster.GetStatus(t, "web").Replicas[:3] {
		drained[name] = true
		cluster.RunCommand(t, "node", "drain", name)
	}
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		harness.WaitUntil(t, "the snapshot is only on the other hosts, checked on "+host.Name, func() bool {
			return drained[host.Name] == (len(listSnapshots(t, host)) == 0)
		})
	}
	require.Equal(t, expectedBootID, cluster.GetAppInfo(t, "web").BootID)
}
