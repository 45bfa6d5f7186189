package controllers_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// requireRefusedStart starts a removed node, and stops it once the controllers have refused it.
func (m *machine) requireRefusedStart() {
	t := m.site.t
	require.NoError(t, os.Remove(m.dataDir+".log"))
	m.startProcess()
	harness.WaitUntil(t, m.name+" is refused", func() bool {
		readiness := m.readReadiness()
		require.NotEqual(t, "ok", readiness)
		return strings.Contains(readiness+readFile(t, m.dataDir+".log"), node.ErrRemoved.Error())
	})
	m.stopProcess(syscall.SIGINT)
}

func TestRemovalAndDrainOutliveNameReuseAndRestore(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	drained, removed := site.joinNode(pki.RoleHost, "drained"), site.joinNode(pki.RoleHost, "reused")
	site.runCommand("node", "remove", removed.name)
	require.NoError(t, removed.wait())
	successor := site.joinNode(pki.RoleHost, removed.name)
	site.runCommand("node", "drain", drained.name)
	restoreCommand := site.createBackup()
	killMachines(site.controllers[0])
	successor.stopProcess(syscall.SIGINT)
	drained.stopProcess(syscall.SIGINT)

	site.createFirstController("restored-0", restoreCommand...)
	for _, host := range []*machine{removed, successor, drained} {
		host.extraArguments = []string{"--controllers", site.controllers[0].ip + ":7401"}
	}
	removed.requireRefusedStart()
	startMachines(successor, drained)
	successor.waitUntilReady()
	harness.WaitUntil(t, "the drained host registers", func() bool { return site.getNode(drained.name).State == "active" })
	require.True(t, site.getNode(drained.name).Draining)
}

func TestRemovalRevokesASuccessorThatNeverStarted(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleRouter, "router-0")
	first := site.joinNode(pki.RoleRouter, "reused")
	site.runCommand("node", "remove", first.name)
	require.NoError(t, first.wait())
	successor := site.createJoinedMachine(pki.RoleRouter, first.name)
	site.runCommand("node", "remove", successor.name)
	require.NoError(t, os.WriteFile(successor.dataDir+".log", nil, 0o600))
	successor.requireRefusedStart()
}

// The end of the removal would revoke the new certificate too.
func TestJoinRefusesANameWhoseRemovalIsPending(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	witness := site.joinNode(pki.RoleRouter, "router-0")
	site.joinNode(pki.RoleHost, "host-0")
	lost, token := site.joinNode(pki.RoleHost, "lost"), site.createJoinToken(pki.RoleHost)
	killMachines(witness) // Without its confirmation, the removal never ends.
	require.NoError(t, lost.process.Signal(syscall.SIGSTOP))
	defer func() { _ = lost.process.Signal(syscall.SIGCONT) }()
	harness.WaitUntil(t, "the host is silent", func() bool { return site.getNode(lost.name).State != "active" })
	startLogged(t, site.newCommand("node", "remove", lost.name), filepath.Join(site.directory, "remove.log"))
	harness.WaitUntil(t, "the removal is pending", func() bool { return site.getNode(lost.name).Draining })

	err := site.tryCommand("join", "host", site.listAPIURLs()[0], "--token", token, "--name", lost.name, "--data-dir", filepath.Join(site.directory, "successor"))
	require.ErrorContains(t, err, "is being removed")
}

func TestRemovedRouterServesNothing(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleHost, "host-0")
	site.joinNode(pki.RoleRouter, "router-0")
	removed := site.joinNode(pki.RoleRouter, "removed")
	site.deployTestApp("web")

	// Without controllers, the router serves from its stored table and does not learn of its removal.
	removed.stopProcess(syscall.SIGTERM)
	require.NoError(t, controllerlist.Save(removed.dataDir, []string{removed.ip + ":7403"}))
	removed.startProcess()
	removed.requireRevision("web", "r1")
	stream, err := harness.OpenEventStream(removed.newHTTPClient(), "web", "first", 100_000, 20*time.Millisecond)
	require.NoError(t, err)
	defer stream.Close()
	site.runCommand("node", "remove", removed.name)
	harness.WaitUntil(t, "the host closes the session", func() bool { return stream.ReadEvent() != nil })
	response, err := harness.Fetch(removed.newHTTPClient(), harness.FormatURL("web", "/"))
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, response.Status)

	killMachines(removed)
	removed.extraArguments = []string{"--controllers", site.controllers[0].ip + ":7401"}
	removed.startProcess()
	removed.waitForProblem(node.ErrRemoved.Error())
	harness.WaitUntil(t, "the router closes its listener", func() bool {
		_, err := harness.Fetch(removed.newHTTPClient(), harness.FormatURL("web", "/"))
		return err != nil
	})
}

func TestRemovedControllerDoesNotRejoin(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	removed := site.joinNode(pki.RoleController, "controller-2")
	killMachines(removed)
	site.controllers = site.controllers[:2]
	site.runCommand("node", "remove", removed.name)
	removed.requireRefusedStart()
	require.Nil(t, site.getNode(removed.name))
	site.joinNode(pki.RoleController, removed.name)
}

func TestOnlyControllerIsReplacedWhileItRuns(t *testing.T) {
	t.Parallel()
	for calledIndex, name := range []string{"through itself", "through its successor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := installCluster(t, "8")
			first, host := site.controllers[0], site.joinNode(pki.RoleHost, "host-0")
			site.deployTestApp("web")
			require.ErrorContains(t, site.tryCommand("node", "remove", first.name, "--force"), "join another one first")
			successor := site.joinNode(pki.RoleController, "controller-1")
			site.controllers = site.controllers[calledIndex : calledIndex+1]
			site.runCommand("node", "remove", first.name)
			require.NoError(t, first.wait())

			site.controllers = []*machine{successor}
			require.Nil(t, site.getNode(first.name))
			host.stopProcess(syscall.SIGTERM)
			site.joinNode(pki.RoleHost, "host-1")
			site.joinNode(pki.RoleRouter, "router-0").requireRevision("web", "r1")
		})
	}
}

func TestControllerRemovesItselfWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleHost, "host-0")
	site.joinNode(pki.RoleRouter, "router-0")
	first, survivor := site.controllers[0], site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	killMachines(site.joinNode(pki.RoleController, "controller-3"))
	site.controllers = []*machine{first}
	site.runCommand("node", "remove", first.name)
	require.NoError(t, first.wait())
	site.controllers = []*machine{survivor}
	require.Nil(t, site.getNode(first.name))
}

func TestInterruptedRemovalOfAControllerIsCompleted(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host := site.joinNode(pki.RoleHost, "host-0")
	first, survivor := site.controllers[0], site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	// Without the recorder and one voter, the revocation is committed but cannot be recorded.
	killMachines(site.joinNode(pki.RoleController, "controller-3"), host)
	_, err := site.newClient("https://"+first.ip+":7400").RemoveNode(t.Context(), &cirrusv1.RemoveNodeRequest{Name: first.name, Force: true})
	require.Error(t, err)
	harness.WaitUntil(t, "the revoked controller has exited", func() bool {
		readiness := first.readReadiness()
		require.NotEqual(t, "ok", readiness)
		return readiness == ""
	})
	require.NoError(t, first.wait())
	site.controllers = []*machine{survivor}
	require.Nil(t, site.getNode(first.name))
}

func TestDrainedRouterStaysDrainedWithoutControllers(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleHost, "host-0")
	controller, router := site.controllers[0], site.joinNode(pki.RoleRouter, "router-0")
	site.runCommand("node", "drain", router.name)
	later := site.joinNode(pki.RoleRouter, "after-drain")
	harness.WaitUntil(t, "the router has stored its drain", func() bool {
		table, _ := os.ReadFile(filepath.Join(router.dataDir, "routing-table"))
		return strings.Contains(string(table), later.name)
	})
	killMachines(controller, router)
	router.startProcess()
	router.waitForProblem("draining")
	requireNeverReady(t, router)

	controller.startProcess()
	controller.waitUntilReady()
	site.runCommand("node", "drain", router.name, "--cancel")
	router.waitUntilReady()
}
