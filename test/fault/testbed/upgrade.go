package testbed

import (
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

// UpgradeNode stops a node with SIGTERM, and returns when it is ready with executable, which all later starts use too.
// For the checker, a host's restart explains no error.
func (c *Cluster) UpgradeNode(machine *Machine, executable string) {
	machines := []*Machine{machine}
	restart := c.beginFault("upgrade "+machine.Name, machines, &promise.Fault{
		FailedRouters: listRouterAddresses(machines), AffectsControllers: machine.Role == pki.RoleController,
	})
	machine.process.isExitExpected.Store(true)
	machine.signalNode(syscall.SIGTERM)
	select {
	case <-machine.process.exited:
	case <-time.After(harness.WaitTimeout):
		require.FailNow(c.t, machine.Name+" did not exit after SIGTERM")
	}
	c.executable, restart.undo = executable, machine.startNode
	restart.Repair()
	c.WaitForRecovery()
}
