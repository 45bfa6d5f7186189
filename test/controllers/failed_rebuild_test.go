package controllers_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func TestRemovalIsRefusedAfterARestartOfTheFailingSuccessor(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "1")
	site.joinNode(pki.RoleHost, "source")
	site.runCommand("deploy", "web", harness.BuildTestApp(t), harness.CloneFlag, "--", "/bin/sh", "-c", "case $(uname -r) in 2.6.*) sleep 4; exit 1;; esac; exec ./testapp")
	successor := site.createJoinedMachine(pki.RoleHost, "successor")
	successor.commandPrefix = []string{"setarch", "--uname-2.6"} // The kernel release is part of the compatibility class.
	for range 2 {
		successor.startProcess()
		successor.waitUntilReady()
		harness.WaitUntil(t, "the successor is in service", func() bool {
			node := site.getNode(successor.name)
			return node.GetState() == "active" && !node.GetDraining()
		})
		require.ErrorContains(t, site.tryCommand("node", "remove", "source"), `only node "source" can start these services`)
		successor.stopProcess(syscall.SIGINT)
	}
}
