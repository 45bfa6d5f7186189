package hosts

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cli/dev/exampleapp"
	"cirrus.example/cirrus/test/harness"
)

func TestLocalClusterRunsWithoutAReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.Stop(syscall.SIGINT)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	defer writer.Close()
	require.NoError(t, os.RemoveAll(clusterfile.GetPath(cluster.DataDir)))
	command := exec.Command(harness.BuildProgram(t, "cmd/cirrus"), "dev", "--data-dir", cluster.DataDir, "--port", "0", "--example")
	command.Stdout, command.Stderr, command.SysProcAttr = writer, writer, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Signal(syscall.SIGINT), command.Wait() }()
	harness.WaitUntil(t, "the cluster file exists", func() bool {
		_, err := os.Stat(clusterfile.GetPath(cluster.DataDir))
		return err == nil
	})
	harness.WaitUntil(t, "the example, which follows the ready message, is deployed", func() bool {
		_, err := cluster.TryCommand("status", exampleapp.ServiceName)
		return err == nil
	})
}
