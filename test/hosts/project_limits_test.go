//go:build linux

package hosts

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestProjectCannotFillAHostsDisk(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a small file system needs root")
	}
	t.Parallel()
	t.Run("memory images", func(t *testing.T) { requireDiskLimit(t, "HEAP_MB=24 exec ./testapp") })
	t.Run("files written during boot", func(t *testing.T) { requireDiskLimit(t, "head -c 40M /dev/urandom >data; exec ./testapp") })
}

func requireDiskLimit(t *testing.T, script string) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	directory := cluster.GetNode("host-0").DataDir
	cluster.Stop(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(directory+"/driver"))
	original, err := os.OpenRoot(directory)
	require.NoError(t, err)
	defer original.Close()
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=400m"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	require.NoError(t, os.CopyFS(directory, original.FS()))
	cluster.Start()

	for index := 0; err == nil; index++ {
		_, err = cluster.TryCommand("deploy", fmt.Sprint("large-", index), harness.BuildTestApp(t), fmt.Sprint("--env=VERSION=", index), harness.CloneFlag, "--", "sh", "-c", script)
	}
	require.ErrorContains(t, err, `project "default" needs`)
	cluster.RunCommand(t, "project", "create", "other")
	cluster.RunCommand(t, "deploy", "web", harness.BuildTestApp(t), "--project=other", "--env=HEAP_MB=24", harness.CloneFlag, "--", "./testapp")
	require.Equal(t, "0", cluster.GetAppInfo(t, "large-0").Version)
}
