package controllers_test

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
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
	revision := site.deployVersion("web", "2")
	for _, former := range []*machine{router, laterRouter} {
		require.Empty(t, former.readReadiness(), "%s still serves after the acknowledgement", former.name)
	}
	restartAfterExit(t, host, router, laterRouter)
	require.NotEqual(t, "r1", revision)
	router.requireRevision("web", revision)
	laterRouter.requireRevision("web", revision)
	require.Equal(t, "missing", site.getNode("lost").State)
}

func TestLogsIncludeHostsFromBeforeARestore(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	former := site.joinNode(pki.RoleHost, "former")
	site.runCommand("deploy", "web", harness.BuildTestApp(t), harness.CloneFlag, "--", "sh", "-c", "echo first boot; exec ./testapp")
	getLogs := func() *cirrusv1.GetLogsResponse {
		response, _ := site.newClient().GetLogs(t.Context(), &cirrusv1.GetLogsRequest{Service: "web"})
		return response
	}
	hasFormerLine := func() bool {
		return slices.ContainsFunc(getLogs().GetEntries(), func(entry *cirrusv1.LogEntry) bool { return entry.Host == former.name })
	}
	harness.WaitUntil(t, "the log has a line", hasFormerLine)
	site.runCommand("node", "drain", former.name) // The restored cluster gives it no shard.
	restoreCommand := site.createBackup()
	killMachines(site.controllers[0])
	former.stopProcess(syscall.SIGINT)

	site.createFirstController("restored-0", restoreCommand...)
	site.joinNode(pki.RoleHost, "host-1")
	require.Contains(t, getLogs().GetUnreachableHosts(), former.name)
	former.extraArguments = []string{"--controllers", site.controllers[0].ip + ":7401"}
	former.startProcess()
	harness.WaitUntil(t, "the log has the line from before the restore", hasFormerLine)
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
