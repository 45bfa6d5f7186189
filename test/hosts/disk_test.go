package hosts

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// corruptSnapshot inverts one byte in the middle of the host's only snapshot.
func corruptSnapshot(t *testing.T, host clusterfile.Node) {
	harness.WaitUntil(t, host.Name+" has the snapshot", func() bool { return len(listSnapshots(t, host)) == 1 })
	file, err := os.OpenFile(listSnapshots(t, host)[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	info, err := file.Stat()
	require.NoError(t, err)
	var value [1]byte
	_, readError := file.ReadAt(value[:], info.Size()/2)
	_, writeError := file.WriteAt([]byte{^value[0]}, info.Size()/2)
	require.NoError(t, errors.Join(readError, writeError))
}

// The last request waits for a rebuild within the wake timeout, so no other cluster of this package runs beside it.
func TestDamagedSnapshotIsFetchedOrRebuilt(t *testing.T) {
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms", "--env=HEAP_MB=16")
	wakeService := func() (bootID string) {
		info := cluster.GetAppInfo(t, "web")
		require.True(t, info.IsHeapIntact)
		cluster.WaitUntilAsleep(t, "web")
		return info.BootID
	}
	firstBootID, home := wakeService(), findHome(t, cluster, "web")

	corruptSnapshot(t, home)
	require.Equal(t, firstBootID, wakeService(), "a corrupt snapshot is replaced by another replica's")

	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(home.DataDir, "snapshots")), os.RemoveAll(listArtifacts(t, home)[0])))
	require.Equal(t, firstBootID, wakeService(), "a missing snapshot is replaced by another replica's")

	for _, host := range cluster.ListNodes(pki.RoleHost) {
		corruptSnapshot(t, host)
	}
	require.NotEqual(t, firstBootID, wakeService(), "the app boots again when no copy is intact")
}

func TestHostsWithOldOrEmptyDisksServeOnlyCurrentRevisions(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	cluster.DeployTestApp(t, "web", "--env=VERSION=old")
	cluster.DeployTestApp(t, "deleted")
	home, backup := findHome(t, cluster, "web"), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, exec.Command("cp", "-a", home.DataDir, backup).Run())
	cluster.DeployTestApp(t, "web", "--env=VERSION=new")
	cluster.RunCommand(t, "delete", "deleted")
	expectedBootID := cluster.GetAppInfo(t, "web").BootID

	emptied := cluster.GetNode("host-0")
	if emptied.Name == home.Name {
		emptied = cluster.GetNode("host-1")
	}
	cluster.Stop(syscall.SIGTERM)
	require.NoError(t, errors.Join(os.RemoveAll(emptied.DataDir), os.RemoveAll(home.DataDir), os.Rename(backup, home.DataDir)))
	cluster.Start()

	harness.WaitUntil(t, "web answers", func() bool {
		response := cluster.Get(t, "web", "/")
		require.NotEqual(t, "old", response.Header.Get("App-Version"))
		return response.Status == http.StatusOK
	})
	require.Equal(t, expectedBootID, cluster.GetAppInfo(t, "web").BootID)
	require.Equal(t, http.StatusNotFound, cluster.Get(t, "deleted", "/").Status)
	harness.WaitUntil(t, "the empty disk has the snapshot", func() bool { return len(listSnapshots(t, emptied)) == 1 })
}

func TestFilesOfADeletedServiceAreCollectedAfterItsLastStream(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1, Arguments: []string{"--host-arg=--garbage-delay=2s"}})
	host := cluster.GetNode("host-0")
	cluster.DeployTestApp(t, "streaming")
	cluster.DeployTestApp(t, "dormant")
	socket := openWebSocket(t, cluster, "streaming")
	cluster.RunCommand(t, "delete", "streaming")
	cluster.RunCommand(t, "delete", "dormant")
	harness.WaitUntil(t, "one snapshot remains", func() bool { return len(listSnapshots(t, host)) == 1 })
	require.Len(t, listArtifacts(t, host), 1)
	require.NoError(t, socket.ExchangeMessage(t.Context()))

	require.NoError(t, socket.CloseNow())
	harness.WaitUntil(t, "no file remains", func() bool { return len(listSnapshots(t, host))+len(listArtifacts(t, host)) == 0 })
}

func TestFullDiskFailsTheDeployAndKeepsThePreviousRevision(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a small file system needs root")
	}
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	directory := filepath.Join(cluster.GetNode("host-0").DataDir, "snapshots")
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=48m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	cluster.DeployTestApp(t, "web", "--env=VERSION=small")

	_, err := cluster.TryCommand("deploy", "web", harness.BuildTestApp(t), "--env=VERSION=large", "--env=HEAP_MB=64", harness.CloneFlag, "--", "./testapp")
	require.ErrorContains(t, err, "the disk of host host-0 is full")
	require.Equal(t, "small", cluster.GetAppInfo(t, "web").Version)
	cluster.DeployTestApp(t, "web", "--env=VERSION=next")
	require.Equal(t, "next", cluster.GetAppInfo(t, "web").Version)
}

func TestSecretReachesTheAppAndNoFile(t *testing.T) {
	t.Parallel()
	const secret = "correct-horse-battery-staple"
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	cluster.DeployTestApp(t, "web", "--secret=TOKEN="+secret, "--env=LOG_REQUESTS=1", "--idle-timeout=10ms")
	require.Contains(t, cluster.GetAppInfo(t, "web").Environment, "TOKEN="+secret)
	cluster.WaitUntilAsleep(t, "web")
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/?id="+secret).Status) // The app prints the ID.
	cluster.WaitUntilAsleep(t, "web")
	require.Contains(t, strings.Join(cluster.ReadAppLog(t, "web"), "\n"), "begin [redacted]")

	cluster.Stop(syscall.SIGTERM)
	output, err := exec.Command("grep", "--recursive", "--files-with-matches", secret, cluster.DataDir).CombinedOutput()
	require.Empty(t, string(output))
	require.EqualError(t, err, "exit status 1")
}
