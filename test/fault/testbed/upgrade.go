package testbed

import (
	"slices"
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
	c.stopForUpgrade(machine)
	c.executable, restart.undo = executable, machine.startNode
	restart.Repair()
	c.WaitForRecovery()
}

// UpgradeAllNodes stops every node with SIGTERM, and returns when all are ready with executable.
// whileMixed runs when the first controller has been upgraded and the others have not.
func (c *Cluster) UpgradeAllNodes(executable string, whileMixed func()) {
	first := c.Controllers[0]
	outage := c.failMachines("upgrade", slices.Concat(c.Routers, c.Hosts, c.Controllers), func(machine *Machine) {
		c.stopForUpgrade(machine)
		if machine == first {
			c.executable = executable
			first.startNode()
			whileMixed()
			c.stopForUpgrade(first)
		}
	}, (*Machine).startNode)
	outage.Repair()
	c.WaitForRecovery()
}

func (c *Cluster) stopForUpgrade(machine *Machine) {
	machine.process.isExitExpected.Store(true)
	machine.signalNode(syscall.SIGTERM)
	select {
	case <-machine.process.exited:
		if _, isCloningHost := c.cloningEndTimes[machine.Name]; isCloningHost {
			c.cloningEndTimes[machine.Name] = time.Now()
		}
	case <-time.After(harness.WaitTimeout):
		require.FailNow(c.t, machine.Name+" did not exit after SIGTERM")
	}
}
