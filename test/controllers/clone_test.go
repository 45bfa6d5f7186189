package controllers_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// cloneMachine returns a stopped copy of a running node, with another IP address.
func (m *machine) cloneMachine() *machine {
	clone := m.site.newMachine(m.role, m.name)
	m.copyDisk(clone.dataDir)
	clone.extraArguments = []string{"--machine", m.ip}
	return clone
}

// getNode returns nil for a node that is not listed.
func (s *installation) getNode(name string) (node *cirrusv1.Node) {
	api := s.newClient()
	require.NoError(s.t, api.Retry(s.t.Context(), func() error {
		listing, err := api.ListNodes(s.t.Context(), &cirrusv1.ListNodesRequest{})
		for _, listed := range listing.GetNodes() {
			if listed.Name == name {
				node = listed
			}
		}
		return err
	}))
	return node
}

func TestClonedControllerAndItsOriginalDoNotEvictEachOther(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	original := site.joinNode(pki.RoleController, "controller-2")
	site.controllers = site.controllers[:2]
	clone := original.cloneMachine()
	site.runCommand("project", "set", "team")
	clone.startProcess()
	clone.waitForProblem("another controller named \"controller-2\" runs at " + original.ip)
	requireNeverReady(t, clone)
	require.Equal(t, original.ip+":7401", site.getNode("controller-2").Address)

	// The clone replaces an original that does not answer, which then waits in turn.
	require.NoError(t, original.process.Signal(syscall.SIGSTOP))
	clone.waitUntilReady()
	require.NoError(t, original.process.Signal(syscall.SIGCONT))
	require.Error(t, original.wait())
	original.startProcess()
	original.waitForProblem("runs at " + clone.ip)
	clone.waitUntilReady()
}

// With its original's member ID, the clone and one peer could form a majority while the original and the other peer do.
func TestClonedControllerDoesNotVoteWithoutALeader(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	peer := site.joinNode(pki.RoleController, "controller-1")
	original := site.joinNode(pki.RoleController, "controller-2")
	site.joinNode(pki.RoleRouter, "router-0")
	site.runCommand("project", "set", "team")
	require.NoError(t, peer.process.Signal(syscall.SIGSTOP))
	clone := site.newMachine(original.role, original.name)
	original.stopProcess(syscall.SIGKILL) // To the other nodes, this is like a partition.
	require.NoError(t, exec.Command("cp", "-aT", original.dataDir, clone.dataDir).Run())
	clone.startProcess()
	clone.waitForProblem("last ran at " + original.ip)

	require.NoError(t, peer.process.Signal(syscall.SIGCONT))
	clone.waitUntilReady()
}

func TestClonedHostDoesNotRaiseTheCap(t *testing.T) {
	if exec.Command("unshare", "--mount", "true").Run() != nil {
		t.Skip("needs a mount namespace, which gives the clone the path of its original")
	}
	t.Parallel()
	site := installCluster(t, "8")
	original, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
	clone := original.cloneMachine()
	// The driver's state names the original's processes, which another kernel would not have.
	require.NoError(t, os.RemoveAll(filepath.Join(clone.dataDir, "driver")))
	clone.extraArguments = append(clone.extraArguments, "--data-dir", original.dataDir)
	clone.commandPrefix = []string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, clone.dataDir, original.dataDir}
	site.deployTestApp("web", "--max-concurrency", "1")
	httpClient := router.newHTTPClient()
	stream, err := harness.OpenEventStream(httpClient, "web", "first", 10_000, 100*time.Millisecond)
	require.NoError(t, err)
	defer stream.Close()

	clone.startProcess()
	// A new router has no session to the original, so it connects to whichever process is registered.
	harness.WaitUntil(t, "the clone has asked for the name", func() bool {
		return clone.readReadiness() == "ok" || strings.Contains(readFile(t, clone.dataDir+".log"), "another process is registered")
	})
	httpClient = site.joinNode(pki.RoleRouter, "router-1").newHTTPClient()
	for deadline := time.Now().Add(refusalPeriod); time.Now().Before(deadline); {
		require.NoError(t, stream.ReadEvent())
		_, err := harness.OpenEventStream(httpClient, "web", "second", 1, time.Millisecond)
		require.ErrorContains(t, err, "status 429")
		require.NotEqual(t, "ok", clone.readReadiness())
	}
	require.Equal(t, original.ip+":7401", site.getNode("host-0").Address)

	require.NoError(t, stream.Close())
	original.stopProcess(syscall.SIGTERM)
	clone.waitUntilReady()
	router.requireRevision("web", "r1")
}
