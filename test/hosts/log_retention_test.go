package hosts

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestDeletingAServiceDeletesOnlyItsLog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	hasLog := func(service string) bool {
		paths, _ := filepath.Glob(filepath.Join(cluster.GetNode("host-0").DataDir, "logs/*/*"+service+"*"))
		return len(paths) > 0
	}
	for _, service := range []string{"kept", "deleted"} {
		cluster.Deploy(t, service, harness.BuildTestApp(t), []string{harness.CloneFlag}, []string{"sh", "-c", "echo started; exec ./testapp"})
		harness.WaitUntil(t, "the log exists", func() bool { return hasLog(service) })
	}
	cluster.RunCommand(t, "delete", "deleted")
	harness.WaitUntil(t, "the log is deleted", func() bool { return !hasLog("deleted") })
	require.True(t, hasLog("kept"))
}
