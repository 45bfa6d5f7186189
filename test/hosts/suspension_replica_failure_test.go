package hosts

import (
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestSuspendedInstanceResumesAfterAReplicasCrash(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2, Arguments: []string{"--restart=false"}})
	deployLongPollServer(t, cluster, "web")
	replicas := cluster.GetStatus(t, "web").Replicas
	require.Len(t, replicas, 2)
	for _, name := range replicas {
		if name != cluster.GetStatus(t, "web").GetHome() {
			cluster.SignalNode(name, syscall.SIGKILL)
		}
	}
	for expectedCount := 2; expectedCount <= 3; expectedCount++ {
		require.Equal(t, strconv.Itoa(expectedCount), cluster.Get(t, "web", "/count").Body, "a new instance counts from 1")
		cluster.WaitUntilAsleep(t, "web")
		waitForSuspendedStatus(t, cluster, "web")
	}
}
