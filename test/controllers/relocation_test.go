package controllers_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// createBackup returns the arguments that restore the backup.
func (s *installation) createBackup() (restoreCommand []string) {
	arguments := []string{filepath.Join(s.directory, "cirrus.backup"), "--key-file", filepath.Join(s.directory, "backup.key")}
	s.runCommand(append([]string{"backup"}, arguments...)...)
	return append([]string{"restore"}, arguments...)
}

func TestRestoreAtNewAddressMovesRunningNodes(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host, router, lostRouter := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0"), site.joinNode(pki.RoleRouter, "lost")
	site.deployTestApp("web")
	restoreCommand := site.createBackup()
	laterRouter := site.joinNode(pki.RoleRouter, "after-backup")
	laterRouter.requireRevision("web", "r1")
	killMachines(site.controllers[0], lostRouter)

	site.createFirstController("restored-0", restoreCommand...)
	site.joinNode(pki.RoleHost, "host-1")
	site.deployTestApp("web", "--env", "VERSION=2")
	for _, former := range []*machine{router, laterRouter} {
		require.Empty(t, former.readReadiness(), "%s still serves after the acknowledgement", former.name)
	}
	restartAfterExit(t, host, router, laterRouter)
	router.requireRevision("web", "r2")
	laterRouter.requireRevision("web", "r2")
	require.Equal(t, "missing", site.getNode("lost").State)
}

func TestRouterWithAFullDiskMovesToARestoredCluster(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a small file system needs root")
	}
	t.Parallel()
	site := installCluster(t, "8")
	router := site.createJoinedMachine(pki.RoleRouter, "router-0")
	files := os.DirFS(router.dataDir + ".joined")
	require.NoError(t, os.Rename(router.dataDir, router.dataDir+".joined"))
	require.NoError(t, os.Mkdir(router.dataDir, 0o700))
	require.NoError(t, syscall.Mount("tmpfs", router.dataDir, "tmpfs", 0, "size=1m,mode=0700"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(router.dataDir, syscall.MNT_DETACH)) })
	require.NoError(t, os.CopyFS(router.dataDir, files))
	router.startProcess()
	harness.WaitUntil(t, "the router registers", func() bool { return site.getNode(router.name).GetState() == "active" })
	restoreCommand := site.createBackup()
	killMachines(site.controllers[0])
	filler, err := os.Create(filepath.Join(router.dataDir, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	fillDisk := func() {
		_, err := filler.Write(make([]byte, 1<<20))
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	fillDisk()

	site.createFirstController("restored-0", restoreCommand...)
	harness.WaitUntil(t, "the router exits", func() bool {
		fillDisk()
		return router.readReadiness() == ""
	})
	require.Error(t, router.wait())
	require.Equal(t, site.listAddresses("", "7401"), controllerlist.Load(router.dataDir, nil))
	fillDisk()
	router.startProcess()
	harness.WaitUntil(t, "the router has moved", func() bool { return site.getNode(router.name).GetState() == "active" })
}

func TestRestoreBesideRunningClusterTakesNoNodes(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	controller, router := site.controllers[0], site.joinNode(pki.RoleRouter, "router-0")
	site.joinNode(pki.RoleHost, "host-0")
	site.deployTestApp("web")
	restoreCommand := site.createBackup()
	site.deployTestApp("web", "--env", "VERSION=2")

	site.createFirstController("restored-0", restoreCommand...)
	for _, name := range []string{"router-0", "host-0"} {
		harness.WaitUntil(t, name+" refuses to move", func() bool {
			return strings.Contains(site.getNode(name).Problem, "stays with its previous controllers")
		})
	}
	killMachines(controller)
	site.joinNode(pki.RoleHost, "host-1")
	require.ErrorContains(t, site.tryCommand("update", "web", "--env", "VERSION=3"), "may still serve old revisions: router-0")
	require.Contains(t, router.waitForAppInfo("web").Body, "VERSION=2")

	site.runCommand("node", "remove", "router-0")
	site.runCommand("update", "web", "--env", "VERSION=3")
}
