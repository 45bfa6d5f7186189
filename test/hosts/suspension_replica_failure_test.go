package hosts

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// stopOtherReplica sends signal to the standby of a suspended service "web", whose count is 1, and waits for its exit.
func stopOtherReplica(t *testing.T, signal syscall.Signal) *harness.Cluster {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 2, Arguments: []string{"--restart=false"}})
	deployLongPollServer(t, cluster, "web")
	status := cluster.GetStatus(t, "web")
	require.Len(t, status.Replicas, 2)
	standby := cluster.GetNode(status.Replicas[1-slices.Index(status.Replicas, status.Home)])
	cluster.SignalNode(standby.Name, signal)
	harness.WaitUntil(t, standby.Name+" has exited", func() bool { return hasExited(standby) })
	return cluster
}

func TestSuspendedInstanceResumesAfterAReplicasShutdown(t *testing.T) {
	cluster := stopOtherReplica(t, syscall.SIGTERM)
	for expectedCount := 2; expectedCount <= 3; expectedCount++ {
		require.Equal(t, strconv.Itoa(expectedCount), cluster.Get(t, "web", "/count").Body, "a new instance counts from 1")
		cluster.WaitUntilAsleep(t, "web")
		waitForSuspendedStatus(t, cluster, "web")
	}
}

// The home cannot tell whether the replica has served a request before its crash.
func TestReplicasCrashCostsTheResumeButNoRequestOrSignal(t *testing.T) {
	cluster := stopOtherReplica(t, syscall.SIGKILL)
	require.Equal(t, "1", cluster.Get(t, "web", "/count").Body, "the suspended instance would answer 2")
	harness.WaitUntil(t, "the suspended instance has handled SIGTERM", func() bool {
		log := cluster.RunCommand(t, "logs", "web")
		return strings.Contains(log, "may have missed a run on host") && strings.Contains(log, "SIGTERM at count 1")
	})
}

func TestEveryWakeOfAHealthyClusterResumes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 2, Hosts: 3})
	for index := range 4 {
		service := fmt.Sprint("web-", index)
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			for range 2 { // The second deploy replaces a suspended instance, while the other services sleep and wake.
				deployLongPollServer(t, cluster, service)
				for expectedCount := 2; expectedCount <= 4; expectedCount++ {
					require.Equal(t, strconv.Itoa(expectedCount), cluster.Get(t, service, "/count").Body, "log %q", cluster.ReadAppLog(t, service))
					waitForSuspendedStatus(t, cluster, service)
				}
			}
		})
	}
}
