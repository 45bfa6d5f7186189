package e2e

import (
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/test/harness"
)

// openSilentStreams opens count event streams that send nothing after their first event.
func openSilentStreams(t *testing.T, client *http.Client, service string, count int) []*harness.EventStream {
	t.Helper()
	streams := make([]*harness.EventStream, count)
	var group errgroup.Group
	group.SetLimit(64)
	for index := range streams {
		group.Go(func() (err error) {
			if streams[index], err = harness.OpenEventStream(client, service, fmt.Sprint(index), 2, time.Hour); err == nil {
				t.Cleanup(func() { streams[index].Close() })
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	return streams
}

func requireBroken(t *testing.T, streams []*harness.EventStream) {
	t.Helper()
	for _, stream := range streams {
		err := stream.ReadEvent()
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF, "an incomplete stream ended cleanly")
		stream.Close()
	}
}

func TestKilledRouterReleasesItsLeases(t *testing.T) {
	const streamCount = 5000
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "streams", "--max-concurrency", fmt.Sprint(streamCount), "--instance-concurrency", "500", "--idle-timeout", "500ms")
	streams := openSilentStreams(t, cluster.NewHTTPClient("router-0"), "streams", streamCount)
	require.Equal(t, streamCount, cluster.CountLeases(t, "streams"))
	survivor := cluster.NewHTTPClient("router-1")
	requireAtCap := func() {
		response, err := harness.Fetch(survivor, harness.FormatURL("streams", "/"))
		require.NoError(t, err)
		require.Equal(t, http.StatusTooManyRequests, response.Status)
	}
	requireAtCap()

	cluster.SignalNode("router-0", syscall.SIGKILL)
	requireBroken(t, streams)
	cluster.WaitForLeaseCount(t, "streams", 0)
	cluster.WaitUntilAsleep(t, "streams")
	openSilentStreams(t, survivor, "streams", streamCount)
	requireAtCap()
}

func TestKilledHostLeavesNoOrphan(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	cluster.DeployTestApp(t, "orphan", "--instance-concurrency", "1", "--idle-timeout", "1h")
	streams := openSilentStreams(t, cluster.NewHTTPClient(), "orphan", 3)
	require.GreaterOrEqual(t, len(cluster.ListInstanceProcesses("orphan")), 3)

	hosts := map[string]bool{}
	for _, instance := range cluster.GetStatus(t, "orphan").GetInstances() {
		hosts[instance.GetHost()] = true
	}
	killTime := time.Now()
	for host := range hosts {
		cluster.SignalNode(host, syscall.SIGKILL)
	}
	requireBroken(t, streams)
	harness.WaitUntil(t, "no instance remains", func() bool { return len(cluster.ListInstanceProcesses("orphan")) == 0 })
	require.Less(t, time.Since(killTime), 20*time.Second, "the instances lived until the survival timeout")
}

func TestAcknowledgedDeploysSurviveKillOfEveryProcess(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Arguments: []string{"--restart=false"}})
	revisions, versions := map[string]string{}, map[string]string{}
	for round := range 2 {
		nodes := cluster.ReadClusterFile().Nodes
		for index := range 8 {
			service := fmt.Sprintf("durable-%d", 4*round+index)
			versions[service] = fmt.Sprintf("%d.%d", round, index)
			revisions[service] = cluster.DeployTestApp(t, service, "--env", "VERSION="+versions[service])
		}
		for _, node := range nodes {
			require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
		cluster.Stop(syscall.SIGKILL)

		cluster.Start()
		for service, revision := range revisions {
			info := cluster.GetAppInfo(t, service)
			require.Equal(t, versions[service], info.Version)
			require.Equal(t, revision, info.ResponseHeader.Get("Cirrus-Revision"))
		}
	}
}

func TestDevRestartsAKilledNodeAndResumesAfterItsOwnKill(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "resumed")
	bootID := cluster.GetAppInfo(t, "resumed").BootID
	for _, name := range []string{"router-0", "host-0", "controller-0"} {
		oldPID := cluster.GetNode(name).PID
		cluster.SignalNode(name, syscall.SIGKILL)
		harness.WaitUntil(t, name+" serves again", func() bool {
			response, _ := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL("resumed", "/"))
			return cluster.GetNode(name).PID != oldPID && response.Status == http.StatusOK
		})
	}
	cluster.Stop(syscall.SIGKILL)
	cluster.Start()
	require.Equal(t, bootID, cluster.GetAppInfo(t, "resumed").BootID)
}
