package controllers_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/test/harness"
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
	isRecorder := func() bool {
		return strings.Contains(progress.Open(host.dataDir, host.role).Get().Recorders.String(), crashed.name)
	}
	harness.WaitUntil(t, "the router is a recorder", isRecorder)
	killMachines(crashed)
	harness.WaitUntil(t, "the router is no recorder", func() bool { return !isRecorder() })
}
