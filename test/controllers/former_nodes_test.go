package controllers_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func (s *installation) waitForNodeProblem(name, text string) {
	harness.WaitUntil(s.t, name+" is listed with: "+text, func() bool { return strings.Contains(s.getNode(name).GetProblem(), text) })
}

func TestRecoverAtNewAddressMovesRunningNodes(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	controller, host, router := site.controllers[0], site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	site.deployTestApp("web")
	moved := controller.cloneMachine()
	killMachines(controller)
	moved.recoverCluster()
	restartAfterExit(t, router)
	require.Equal(t, "missing", site.getNode(host.name).State)
	restartAfterExit(t, host)
	revision := site.deployVersion("web", "2")
	require.NotContains(t, []string{"r1", "r2"}, revision, "the recovered disk may have missed a deploy")
	router.requireRevision("web", revision)
}

func TestRestoreFindsRoutersThatAllJoinedAfterTheBackup(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host := site.joinNode(pki.RoleHost, "host-0")
	restoreCommand := site.createBackup()
	router := site.joinNode(pki.RoleRouter, "router-0")
	site.deployTestApp("web")
	killMachines(site.controllers[0])
	site.createFirstController("restored-0", restoreCommand...)
	restartAfterExit(t, router, host)

	// The restored cluster would never fence a host that has not moved.
	identity, err := pki.Load(host.dataDir)
	require.NoError(t, err)
	witness := membershipv1connect.NewWitnessServiceClient(node.NewRPCClient(identity, pki.RoleRouter, router.name), node.FormatRPCURL(router.ip+":7401"))
	_, err = witness.RenewLease(t.Context(), connect.NewRequest(&membershipv1.RenewLeaseRequest{Revision: 1, ClusterId: "former"}))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
}

func TestBackupOfRestoredClusterKeepsMissingNodes(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host := site.joinNode(pki.RoleHost, "host-0")
	host.stopProcess(syscall.SIGINT)
	for _, name := range []string{"restored-0", "restored-1"} {
		restoreCommand := site.createBackup()
		killMachines(site.controllers[0])
		site.createFirstController(name, restoreCommand...)
		require.Equal(t, "missing", site.getNode(host.name).GetState())
	}
	host.startProcess()
	host.waitUntilReady()
}

// The paused router and host stand for a part of the former cluster behind a partition.
func TestRestoredClusterAdmitsNothingWhileFormerNodesMayHoldSlots(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	home, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	site.deployTestApp("web", "--max-concurrency", "1")
	stream, err := harness.OpenEventStream(router.newHTTPClient(), "web", "first", 10_000, 100*time.Millisecond)
	require.NoError(t, err)
	defer stream.Close()
	moved := site.joinNode(pki.RoleHost, "host-1")
	restoreCommand := site.createBackup()
	killMachines(site.controllers[0])
	for _, paused := range []*machine{home, router} {
		require.NoError(t, paused.process.Signal(syscall.SIGSTOP))
		defer func() { _ = paused.process.Signal(syscall.SIGCONT) }()
	}

	site.createFirstController("restored-0", restoreCommand...)
	require.Error(t, moved.wait())
	moved.startProcess()
	site.waitForNodeProblem(moved.name, "may have requests on missing hosts: router-0")
	require.NotEqual(t, "ok", moved.readReadiness())
	killMachines(router)
	site.runCommand("node", "remove", router.name)
	moved.waitUntilReady()
}

func TestControllersFlagMovesNodesFromRunningCluster(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	nodes := []*machine{site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleHost, "host-1"), site.joinNode(pki.RoleRouter, "router-0")}
	site.createFirstController("restored-0", site.createBackup()...)
	for _, moved := range nodes {
		site.waitForNodeProblem(moved.name, "stays with its previous controllers")
	}
	moveNode := func(moved *machine) {
		moved.stopProcess(syscall.SIGTERM)
		moved.extraArguments = []string{"--controllers", site.controllers[0].ip + ":7401"}
		moved.startProcess()
		if moved.role == pki.RoleRouter { // Its stored table belongs to the former cluster.
			require.Error(t, moved.wait())
			moved.startProcess()
		}
	}
	moveNode(nodes[0])
	site.waitForNodeProblem(nodes[0].name, "may have requests on hosts that have not moved: router-0")
	require.NotEqual(t, "ok", nodes[0].readReadiness())
	moveNode(nodes[2])
	nodes[0].waitUntilReady()
	moveNode(nodes[1])
	for _, moved := range nodes {
		moved.waitUntilReady()
		harness.WaitUntil(t, moved.name+" has moved", func() bool { return site.getNode(moved.name).State == "active" })
	}
}

func TestRefusalOfRestoredClusterOutlivesRestart(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	controller, host := site.controllers[0], site.joinNode(pki.RoleHost, "host-0")
	site.createFirstController("restored-0", site.createBackup()...)
	site.waitForNodeProblem(host.name, "stays with its previous controllers")
	host.stopProcess(syscall.SIGINT)
	killMachines(controller)
	host.startProcess()
	requireNeverReady(t, host)
	site.waitForNodeProblem(host.name, "stays with its previous controllers")
}

func TestPendingRemovalInBackupSparesTheSuccessor(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	removed, router := site.joinNode(pki.RoleHost, "reused"), site.joinNode(pki.RoleRouter, "router-0")
	site.deployTestApp("web")
	stream, err := harness.OpenEventStream(router.newHTTPClient(), "web", "first", 10_000, 100*time.Millisecond)
	require.NoError(t, err)
	defer stream.Close()
	other := site.joinNode(pki.RoleHost, "other")
	require.ErrorContains(t, site.tryCommand("node", "remove", removed.name), "open streams")
	restoreCommand := site.createBackup()
	stream.Close()
	require.NoError(t, removed.wait())
	harness.WaitUntil(t, "the host is removed", func() bool { return site.getNode(removed.name) == nil })
	successor := site.joinNode(pki.RoleHost, removed.name)
	killMachines(site.controllers[0], router, other, successor)

	site.createFirstController("restored-0", restoreCommand...)
	site.runCommand("node", "remove", router.name)
	successor.extraArguments = []string{"--controllers", site.controllers[0].ip + ":7401"}
	successor.startProcess()
	harness.WaitUntil(t, "the successor registers", func() bool { return site.getNode(successor.name).GetState() != "missing" })
	require.NotNil(t, site.getNode(successor.name))
	require.False(t, site.getNode(successor.name).Draining)
}

func TestRemovalAndDrainCanBeRepeatedAfterARestore(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	drained := site.joinNode(pki.RoleHost, "drained")
	restoreCommand := site.createBackup()
	require.ErrorContains(t, site.tryCommand("node", "remove", "removed"), "no host or router is named")
	removed := site.joinNode(pki.RoleHost, "removed")
	site.runCommand("node", "remove", removed.name)
	require.NoError(t, removed.wait())
	killMachines(site.controllers[0], drained)

	site.createFirstController("restored-0", restoreCommand...)
	site.runCommand("node", "remove", removed.name)
	site.runCommand("node", "drain", drained.name)
	drained.extraArguments = []string{"--controllers", site.controllers[0].ip + ":7401"}
	drained.startProcess()
	harness.WaitUntil(t, "the drained host registers", func() bool { return site.getNode(drained.name).GetState() == "active" })
	require.True(t, site.getNode(drained.name).Draining)

	identity, err := pki.Load(removed.dataDir)
	require.NoError(t, err)
	httpClient := node.NewRPCClient(identity, pki.RoleController, "")
	defer httpClient.CloseIdleConnections()
	client := membershipv1connect.NewMembershipServiceClient(httpClient, node.FormatRPCURL(site.controllers[0].ip+":7401"))
	response, err := client.Renew(t.Context(), connect.NewRequest(&membershipv1.RenewRequest{DiskId: "disk", ClusterAddress: removed.ip + ":1"}))
	require.NoError(t, err)
	require.Equal(t, membershipv1.Verdict_VERDICT_NODE_REMOVED, response.Msg.Verdict)
}
