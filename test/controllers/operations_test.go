package controllers_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
)

func TestJoinedClusterSurvivesReplacementOfEveryController(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	site.deployTestApp("web", "--cpu", "2.5")
	require.Contains(t, router.waitForAppInfo("web").Body, "ActiveProcessorCount=3")

	token := site.createJoinToken(pki.RoleHost)
	tryJoin := func(role, name, token string) error {
		return site.tryCommand("join", role, site.listAPIURLs()[0], "--token", token, "--name", name, "--data-dir", t.TempDir())
	}
	require.ErrorContains(t, tryJoin("controller", "other", token), `scope "join-host"`)
	require.ErrorContains(t, tryJoin("host", "controller-1", token), "choose another name")
	require.ErrorContains(t, tryJoin("host", "other", token+"0"), "does not belong to the cluster")
	require.ErrorContains(t, tryJoin("host", "other", site.adminToken), "not a join token")

	for _, name := range []string{"controller-0", "controller-3", "controller-4"} {
		lost := site.controllers[0]
		lost.stopProcess(syscall.SIGKILL)
		site.controllers = site.controllers[1:]
		site.joinNode(pki.RoleController, name)
		if name != lost.name {
			site.runCommand("node", "remove", lost.name)
		}
	}
	listing, err := site.newClient().ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
	require.NoError(t, err)
	require.Len(t, listing.Nodes, 5)

	// Only the new controllers' copies of the artifact remain.
	host.stopProcess(syscall.SIGINT)
	site.joinNode(pki.RoleHost, "host-1")
	site.runCommand("node", "remove", "host-0")
	require.Equal(t, "r1", router.waitForAppInfo("web").Header.Get("Cirrus-Revision"))
}

func TestControllerWithDiskImageFromSameRunRejoins(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	target := site.joinNode(pki.RoleController, "controller-2")
	image := filepath.Join(site.directory, "image")
	require.NoError(t, target.process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(target.process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(image, os.DirFS(target.dataDir)))
	require.NoError(t, target.process.Signal(syscall.SIGCONT))
	api := site.newClient(site.listAPIURLs()[2])
	require.NoError(t, api.Retry(t.Context(), func() error {
		_, err := api.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: "team"})
		return err
	}))

	target.stopProcess(syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(target.dataDir))
	require.NoError(t, os.Rename(image, target.dataDir))
	target.startProcess()
	target.waitUntilReady()
	require.Contains(t, readFile(t, target.dataDir+".log"), "rejoins as a learner")
	listing, err := api.ListProjects(t.Context(), &cirrusv1.ListProjectsRequest{})
	require.NoError(t, err)
	require.Len(t, listing.Projects, 2)
}

func TestRestoreServesStateOfBackup(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	site.runCommand("project", "set", "team")
	site.deployTestApp("web", "--project", "team", "--secret", "KEY=before-backup")
	backupPath, keyFlag := filepath.Join(site.directory, "cirrus.backup"), "--key-file="+filepath.Join(site.directory, "backup.key")
	site.runCommand("backup", backupPath, keyFlag)
	site.runCommand("backup", backupPath+".later", keyFlag) // Must keep the key of the first backup.
	site.runCommand("backup", backupPath+".other", keyFlag+".other")
	require.ErrorContains(t, site.tryCommand("backup", filepath.Join(site.directory, "backup.key"), keyFlag), "FILE and --key-file")
	require.ErrorContains(t, site.tryCommand("restore", backupPath, keyFlag+".other", "--data-dir", t.TempDir(), "--name", "other"), "a key other than")
	require.ErrorContains(t, site.tryCommand("restore", filepath.Join(site.directory, "api.crt"), keyFlag, "--data-dir", t.TempDir(), "--name", "other"), "not written by cirrus backup")
	site.deployTestApp("web", "--project", "team", "--secret", "KEY=after-backup")
	site.controllers[0].stopProcess(syscall.SIGKILL)

	content, truncatedPath, unusedDirectory := readFile(t, backupPath), backupPath+".truncated", t.TempDir()
	require.NoError(t, os.WriteFile(truncatedPath, []byte(content[:len(content)-1]), 0o600))
	require.ErrorContains(t, site.tryCommand("restore", truncatedPath, keyFlag, "--data-dir", unusedDirectory, "--name", "other"), "not a complete Cirrus backup")
	require.NoError(t, os.Remove(unusedDirectory), "a failed restore leaves the directory empty")
	require.ErrorContains(t, site.tryCommand("restore", backupPath, keyFlag, "--data-dir", site.controllers[0].dataDir, "--name", "other"), "is not empty")

	// At the same address, the running nodes find the replaced store and exit.
	first := site.controllers[0]
	require.NoError(t, os.RemoveAll(first.dataDir))
	site.runCommand("restore", backupPath, keyFlag, "--data-dir", first.dataDir, "--name", first.name)
	first.startProcess()
	first.waitUntilReady()
	for _, node := range []*machine{host, router} {
		require.Error(t, node.wait())
		node.startProcess()
		node.waitUntilReady()
	}
	require.Contains(t, router.waitForAppInfo("web.team").Body, "KEY=before-backup")

	// The backup alone is enough for a cluster on other machines.
	site.createFirstController("restored-0", "restore", backupPath, keyFlag)
	site.joinNode(pki.RoleController, "restored-1")
	site.joinNode(pki.RoleHost, "host-1")
	require.Contains(t, site.joinNode(pki.RoleRouter, "router-1").waitForAppInfo("web.team").Body, "KEY=before-backup")
}

func TestRecoverContinuesFromOneSurvivor(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	survivor := site.joinNode(pki.RoleController, "controller-2")
	lost := site.controllers[:2]
	site.controllers = site.controllers[2:]
	host := site.joinNode(pki.RoleHost, "host-0")
	site.deployTestApp("web")
	require.ErrorContains(t, site.tryCommand("recover", "--data-dir", survivor.dataDir), "in use by another process")
	for _, controller := range []*machine{lost[0], lost[1], survivor} {
		controller.stopProcess(syscall.SIGKILL)
	}

	site.runCommand("recover", "--data-dir", survivor.dataDir)
	survivor.startProcess()
	survivor.waitUntilReady()
	require.Error(t, host.wait())
	host.startProcess()
	site.joinNode(pki.RoleController, "controller-0")
	require.Equal(t, "r1", site.joinNode(pki.RoleRouter, "router-0").waitForAppInfo("web").Header.Get("Cirrus-Revision"))
}
