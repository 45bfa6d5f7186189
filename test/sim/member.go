package sim

import (
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/membership"
)

// member is what hosts and routers have in common: a membership lease and a feed.
type member struct {
	*machine
	name   string
	diskID string
	// machineName is equal for nodes that share CPUs.
	machineName string
	lease       *membership.Lease
	// view is the newest store state that the feed has delivered.
	view             *storeState
	feedStalledUntil time.Duration
	// mustRegisterFirst delays the feed of a router without a saved table, as in router.followTable.
	mustRegisterFirst bool
	// controllerIndex advances after each renewal without a reply.
	controllerIndex int
	isAnswered      bool
	lacksDiskSpace  bool

	handleStatus func()
	handleView   func(previous *storeState)
}

func (c *cluster) newMember(name string) member {
	created := member{machine: c.addMachine(name), name: name, handleStatus: func() {}, handleView: func(*storeState) {}}
	created.machineName = fmt.Sprintf("machine-%d", created.index/max(1, c.nodesPerMachine))
	created.eraseDisk()
	return created
}

func (m *member) eraseDisk() { m.diskID = fmt.Sprintf("disk-%x", m.cluster.random.Uint32()) }

func (m *member) startMembership(role membership.Role) {
	m.startProcess()
	m.cluster.logf("%s starts on %s", m.address, m.diskID)
	m.view = newEmptyState(m.cluster.shardCount)
	m.lease = membership.NewLease(m.cluster.timing, membership.Identity{
		Name: m.name, Role: role, Machine: m.machineName, Zone: fmt.Sprintf("zone-%d", m.index%3),
		DiskID: m.diskID, ProcessID: m.processID, ClusterAddress: m.address,
	})
	m.repeat(m.cluster.timing.RenewInterval, m.renewLease)
}

func (m *member) getController() *controller {
	return m.cluster.controllers[(m.index+m.controllerIndex)%len(m.cluster.controllers)]
}

// callStore asks a controller to run operation, and gets no result.
func (m *member) callStore(operation func(*store)) {
	controller := m.getController()
	m.sendDatagram(controller.machine, func() { controller.accessStore(operation) })
}

func (m *member) renewLease() {
	if !m.isAnswered {
		m.controllerIndex++
	}
	m.isAnswered = false
	controller, processID, sentAt := m.getController(), m.processID, m.readTime()
	request := m.lease.BuildRenewRequest()
	request.LacksDiskSpace = m.lacksDiskSpace
	m.sendDatagram(controller.machine, func() {
		controller.sendFeed(m)
		controller.handleRenewal(request, func(reply membership.RenewReply) {
			controller.sendReply(m.machine, processID, func() {
				m.isAnswered = true
				m.lease.ApplyRenewal(reply, sentAt)
				m.handleStatus()
			})
		})
	})
	if !m.lease.NeedsWitnesses(sentAt) {
		return
	}
	for _, endpoint := range m.lease.ListWitnesses() {
		router, request := m.cluster.findRouter(endpoint.Address), m.lease.BuildWitnessRequest()
		m.sendDatagram(router.machine, func() {
			reply := router.witness.RenewLease(request, router.readTime())
			router.sendReply(m.machine, processID, func() {
				m.lease.ApplyWitnessRenewal(endpoint, reply, sentAt, m.readTime())
				m.handleStatus()
			})
		})
	}
}

func (m *member) receiveFeed(view *storeState) {
	if m.mustRegisterFirst && m.lease.Status().Incarnation == 0 {
		return
	}
	if previous := m.view; view.revision > previous.revision && m.cluster.now >= m.feedStalledUntil {
		m.view = view
		m.handleView(previous)
	}
}
