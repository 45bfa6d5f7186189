package testbed

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

const readinessAttemptTimeout = 3 * time.Second

// Fault is a fault that has been injected.
type Fault struct {
	// Start is when the fault had taken effect, and End is when Repair was called.
	Start, End time.Time

	cluster  *Cluster
	machines []*Machine
	entries  []*promise.Fault
	undo     func()
}

func listNames(machines []*Machine) (names []string) {
	for _, machine := range machines {
		names = append(names, machine.Name)
	}
	return names
}

func listRouterAddresses(machines []*Machine) (addresses []string) {
	for _, router := range selectRole(machines, pki.RoleRouter) {
		addresses = append(addresses, router.Address)
	}
	return addresses
}

func (c *Cluster) beginFault(description string, machines []*Machine, entries ...*promise.Fault) *Fault {
	c.t.Logf("%s %s", time.Now().Format(time.StampMilli), description)
	for _, entry := range entries {
		entry.Description, entry.Start = description, time.Now()
	}
	c.faults = append(c.faults, entries...)
	return &Fault{cluster: c, machines: machines, entries: entries}
}

// failMachines applies fail to each machine, and returns a fault whose repair applies undo.
func (c *Cluster) failMachines(verb string, machines []*Machine, fail, undo func(*Machine)) *Fault {
	entry := &promise.Fault{FailedRouters: listRouterAddresses(machines), FailedHosts: listNames(selectRole(machines, pki.RoleHost))}
	entry.AffectsControllers = len(selectRole(machines, pki.RoleController)) > 0
	fault := c.beginFault(fmt.Sprint(verb, " ", listNames(machines)), machines, entry)
	for _, machine := range machines {
		fail(machine)
	}
	fault.Start, fault.undo = time.Now(), func() {
		for _, machine := range machines {
			undo(machine)
		}
	}
	return fault
}

// Repair ends the fault without waiting. For the checker, it lasts until its machines are ready.
func (f *Fault) Repair() {
	t := f.cluster.t
	f.End = time.Now()
	t.Logf("%s repair: %s", f.End.Format(time.StampMilli), f.entries[0].Description)
	for _, entry := range f.entries {
		entry.RepairTime = f.End
	}
	f.undo()
	var nodes []clusterfile.Node
	for _, machine := range f.machines {
		nodes = append(nodes, machine.Node)
	}
	f.cluster.lastRepairTime.Store(new(time.Now()))
	f.cluster.recoveries.Go(func() {
		f.cluster.waitUntilReady(nodes)
		for _, entry := range f.entries {
			entry.End = time.Now()
		}
	})
}

// waitUntilReady uses short attempts, because a later fault can leave one on a dead connection.
func (c *Cluster) waitUntilReady(nodes []clusterfile.Node) {
	for {
		ctx, cancel := context.WithTimeout(c.t.Context(), readinessAttemptTimeout)
		err := dev.WaitUntilReady(ctx, nodes)
		cancel()
		if err == nil || c.t.Context().Err() != nil {
			return
		}
		if time.Since(*c.lastRepairTime.Load()) > harness.WaitTimeout {
			c.t.Error(err)
			return
		}
	}
}

// WaitForRecovery returns when the machines of all repaired faults are ready.
func (c *Cluster) WaitForRecovery() {
	if c.recoveries.Wait(); c.t.Failed() {
		c.t.FailNow()
	}
}

// Kill sends SIGKILL to the nodes. Repair starts them again.
func (c *Cluster) Kill(machines ...*Machine) *Fault {
	fault := c.failMachines("kill", machines, func(m *Machine) { m.signalNode(syscall.SIGKILL) }, (*Machine).startNode)
	for _, machine := range machines {
		<-machine.process.exited
	}
	return fault
}

// Pause sends SIGSTOP to the nodes. Their kernels and instances keep running.
func (c *Cluster) Pause(machines ...*Machine) *Fault {
	return c.failMachines("pause", machines, func(m *Machine) { m.signalNode(syscall.SIGSTOP) }, func(m *Machine) { m.signalNode(syscall.SIGCONT) })
}

// PowerOff stops the machines without a packet to any peer. Repair boots them with new network stacks.
func (c *Cluster) PowerOff(machines ...*Machine) *Fault {
	fault := c.failMachines("power off", machines, func(m *Machine) {
		require.NoError(c.t, netlink.LinkSetNoMaster(m.stack.bridgePort))
		m.signalNode(syscall.SIGKILL)
		if c.options.LosesUnsyncedWrites {
			m.shutDownFilesystem()
		}
	}, func(m *Machine) {
		if c.options.LosesUnsyncedWrites {
			m.remountFilesystem()
		}
		m.connectNetwork()
		m.startNode()
	})
	for _, machine := range machines {
		<-machine.process.exited
		machine.destroyNetwork()
	}
	return fault
}

// Partition drops all packets between the two sides. Clients reach both.
func (c *Cluster) Partition(first, second []*Machine) *Fault {
	return c.dropPackets("<->", [][2][]*Machine{{first, second}, {second, first}})
}

// PartitionOneWay drops the packets from senders to receivers.
func (c *Cluster) PartitionOneWay(senders, receivers []*Machine) *Fault {
	return c.dropPackets("->", [][2][]*Machine{{senders, receivers}})
}

// Isolate partitions the machines from all others.
func (c *Cluster) Isolate(machines ...*Machine) *Fault {
	return c.Partition(machines, Exclude(c.Machines, machines...))
}

func (c *Cluster) dropPackets(arrow string, directions [][2][]*Machine) *Fault {
	first, second := directions[0][0], directions[0][1]
	description := fmt.Sprint("partition ", listNames(first), " ", arrow, " ", listNames(second))
	fault := c.beginFault(description, nil, append(c.describePartition(first, second), c.describePartition(second, first)...)...)
	updateReceivers := func(isBlocked bool) {
		for _, direction := range directions {
			for _, receiver := range direction[1] {
				for _, sender := range direction[0] {
					if source := c.network.formatIP(sender.networkIndex); isBlocked {
						receiver.blockedSources = append(receiver.blockedSources, source)
					} else { // Another partition may have added the source too.
						index := slices.IndexFunc(receiver.blockedSources, source.Equal)
						receiver.blockedSources = slices.Delete(receiver.blockedSources, index, index+1)
					}
				}
				receiver.applyBlockedSources()
			}
		}
	}
	updateReceivers(true)
	fault.Start, fault.undo = time.Now(), func() { updateReceivers(false) }
	return fault
}

// describePartition tells the checker what the hosts of side have lost. A minority of controllers explains nothing.
func (c *Cluster) describePartition(side, otherSide []*Machine) []*promise.Fault {
	hosts := listNames(selectRole(side, pki.RoleHost))
	entries := []*promise.Fault{{AffectsControllers: len(selectRole(side, pki.RoleController)) > 0}}
	hasLostMajority := 2*len(selectRole(otherSide, pki.RoleController)) > len(c.Controllers)
	// To a side with all controllers, the hosts of otherSide are like failed hosts, which have their own entry.
	hasAllControllers := len(Exclude(c.Controllers, side...)) == 0
	if hasLostMajority || len(selectRole(otherSide, pki.RoleHost)) > 0 && !hasAllControllers {
		entries[0].PartitionedHosts, entries[0].LacksControllers = hosts, hasLostMajority
	}
	if routers := listRouterAddresses(otherSide); len(routers) > 0 {
		entries = append(entries, &promise.Fault{PartitionedHosts: hosts, PartitionedRouters: routers})
	}
	return entries
}
