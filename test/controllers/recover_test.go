package controllers_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/test/harness"
	"connectrpc.com/connect"
)

func (s *installation) requireProject(name string) {
	output, err := harness.CaptureOutput(s.newCommand("projects"))
	require.NoError(s.t, err)
	require.Contains(s.t, output, name)
}

// recoverCluster makes the stopped controller m the only one, and starts it.
func (m *machine) recoverCluster() {
	m.site.controllers = []*machine{m}
	m.site.runCommand("recover", "--data-dir", m.dataDir)
	m.startProcess()
	m.waitUntilReady()
}

func TestRecoverContinuesFromLearner(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleHost, "host-0")
	site.deployTestApp("web")
	site.runCommand("project", "set", "team")
	learner := site.createJoinedMachine(pki.RoleController, "learner")
	learner.extraArguments = []string{"--reserved-disk", "1000TiB"}
	learner.startProcess()
	learner.waitForProblem("cannot be stored on this controller")
	require.Equal(t, "learner", site.getNode("learner").State)
	killMachines(site.controllers[0], learner)

	learner.extraArguments = nil
	learner.recoverCluster()
	site.requireProject("team")
}

func TestRecoverAcceptsDatabaseWithoutLog(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	controller := site.controllers[0]
	site.runCommand("project", "set", "team")
	controller.stopProcess(syscall.SIGTERM)
	require.NoError(t, os.RemoveAll(filepath.Join(controller.dataDir, "store/member/wal")))
	controller.recoverCluster()
	site.requireProject("team")
}

// Neither of two controllers can rejoin, so the one whose log lacks applied entries must vote.
func TestControllerWithDatabaseAheadOfLogVotes(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	follower := site.joinNode(pki.RoleController, "controller-1")
	image := filepath.Join(site.directory, "image")
	harness.WaitUntil(t, "the checksum is saved", func() bool {
		_, err := os.Stat(filepath.Join(follower.dataDir, "store/checksum-v1"))
		return err == nil
	})
	follower.copyDisk(image)
	site.runCommand("project", "set", "team")
	follower.stopProcess(syscall.SIGTERM)
	killMachines(site.controllers[0])
	for _, path := range []string{"store/member/wal", "store/checksum-v1"} {
		require.NoError(t, os.RemoveAll(filepath.Join(follower.dataDir, path)))
		require.NoError(t, os.Rename(filepath.Join(image, path), filepath.Join(follower.dataDir, path)))
	}

	startMachines(site.controllers...)
	follower.waitUntilReady()
	site.controllers = site.controllers[1:]
	site.requireProject("team")
	site.runCommand("project", "set", "other")
}

func TestCrashedRouterIsReplacedAsRecorder(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host, crashed := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "crashed")
	for _, name := range []string{"router-0", "router-1", "router-2"} { // Four recorders must remain.
		site.joinNode(pki.RoleRouter, name)
	}
	isRecorder := func() bool {
		return strings.Contains(progress.Open(host.dataDir, host.role).Get().Recorders.String(), crashed.name)
	}
	harness.WaitUntil(t, "the router is a recorder", isRecorder)
	killMachines(crashed)
	harness.WaitUntil(t, "the router is no recorder", func() bool { return !isRecorder() })
}

func TestInterruptedRecoveryDoesNotLeadTheFormerCluster(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	lagging := site.controllers[0]
	others := []*machine{site.joinNode(pki.RoleController, "controller-1"), site.joinNode(pki.RoleController, "controller-2")}
	harness.WaitUntil(t, "the first controller has stored its peers", func() bool {
		return strings.Contains(readFile(t, filepath.Join(lagging.dataDir, "peers.json")), others[1].ip+":7401")
	})
	lagging.stopProcess(syscall.SIGTERM)
	site.runCommand("project", "set", "team")
	require.ErrorIs(t, quorum.RunRecovery(t.Context(), lagging.dataDir, func() error {
		server, err := quorum.StartStandalone(t.Context(), lagging.dataDir, lagging.name)
		require.NoError(t, err)
		server.Close()
		return context.Canceled
	}), context.Canceled)

	lagging.startProcess()
	lagging.waitUntilReady()
	site.controllers = site.controllers[:1]
	site.requireProject("team")
	require.NoDirExists(t, filepath.Join(others[0].dataDir, "store-discarded"))
}

// The test makes the call with which a clone announces its start to a peer.
func TestControllerExitsWhenCloneHasResumedItsMember(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	peer, original := site.joinNode(pki.RoleController, "controller-1"), site.controllers[0]
	counts := progress.Open(original.dataDir, original.role).Get().StartCounts
	require.Len(t, counts, 1)
	for memberID := range counts {
		counts[memberID]++
	}
	identity, err := pki.Load(original.dataDir)
	require.NoError(t, err)
	service := clusterv1connect.NewProgressServiceClient(node.NewRPCClient(identity, peer.role, peer.name), node.FormatRPCURL(peer.ip+":7401"))
	_, err = service.RecordProgress(t.Context(), connect.NewRequest(&clusterv1.LogProgress{StartCounts: counts}))
	require.NoError(t, err)
	harness.WaitUntil(t, "the original exits", func() bool {
		return strings.Contains(readFile(t, original.dataDir+".log"), "another copy of this disk")
	})
	require.Error(t, original.wait())
}

func TestRemovalOfANodeThatTheSurvivorNeverSawCanBeRepeated(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.controllers[0].stopProcess(syscall.SIGTERM)
	site.controllers[0].recoverCluster()
	output, err := site.newCommand("node", "remove", "unknown").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "is now revoked")
}

func TestLostControllerCanBeRemovedAfterRecover(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	survivor, lost := site.controllers[0], site.joinNode(pki.RoleController, "lost")
	site.runCommand("project", "set", "team") // This change follows the write of the new controller's record.
	killMachines(survivor, lost)
	survivor.recoverCluster()
	output, err := site.newCommand("node", "remove", lost.name).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "is now revoked")
	site.runCommand("node", "remove", lost.name)
}

func TestUsageDuringAnOutageSurvivesRecover(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	site.deployTestApp("web")
	site.controllers[0].stopProcess(syscall.SIGTERM)
	router.waitForAppInfo("web")
	site.controllers[0].recoverCluster()
	for _, moved := range []*machine{router, host} {
		require.Error(t, moved.wait())
		moved.startProcess()
	}
	api := site.newClient()
	harness.WaitUntil(t, "the request is counted", func() bool {
		response, _ := api.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: "web"})
		return response.GetRequestCount() > 0
	})
	host.stopProcess(syscall.SIGTERM) // The host sends its remaining reports before it exits.
	response, err := api.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Service: "web"})
	require.NoError(t, err)
	require.EqualValues(t, 1, response.GetRequestCount())
}
