package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostsAdmitThroughoutControllerOutage(t *testing.T) {
	for routerCount := 1; routerCount <= 4; routerCount++ {
		c := newTestCluster(t, 1, 3, routerCount)
		c.stopControllers()
		c.requireAdmission(2*time.Minute, c.hosts...)
		c.killProcess(c.routers[0])
		c.requireAdmission(2*time.Second, c.hosts...)
		c.startProcess(c.routers[0].Identity)
		c.requireAdmission(3*time.Minute, c.hosts...)
		c.startLeader()
		c.requireAdmission(time.Minute, c.hosts...)
		require.Empty(t, c.fencedIncarnations)
	}
}

func TestHostsAdmitWithoutControllersAndMinorityOfWitnesses(t *testing.T) {
	c := newTestCluster(t, 1, 3, 7)
	c.stopControllers()
	for _, router := range c.routers[:3] {
		c.killProcess(router)
	}
	c.requireAdmission(time.Minute, c.hosts...)

	c.killProcess(c.routers[3])
	c.runFor(6 * time.Second)
	require.False(t, c.mayAdmit(c.hosts[0]))
	require.True(t, c.hosts[0].hasInstances)
	c.runFor(27 * time.Second)
	require.False(t, c.hosts[0].hasInstances)
}

func TestWitnessesRenewAnExpiredLease(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	c.stopControllers()
	host.isPaused = true
	c.runFor(10 * time.Second)
	require.False(t, c.mayAdmit(host))
	host.isPaused = false
	c.runUntil(time.Second, func() bool { return c.mayAdmit(host) })
}

func TestControllersCutOffFromAllHostsFenceNone(t *testing.T) {
	c := newTestCluster(t, 1, 5, 3)
	for index, host := range c.hosts {
		host.nextRenewal = c.now + time.Duration(index)*200*time.Millisecond
	}
	c.runFor(3 * time.Second)
	for _, host := range c.hosts {
		c.blockLinks(controllerName, host.Name)
	}
	c.requireAdmission(time.Minute, c.hosts...)

	c.killProcess(c.hosts[0])
	c.requireAdmission(10*time.Second, c.hosts[1:]...)
	require.Equal(t, Fenced, c.records["host-0"].State)

	// The hosts reconnect one after another.
	for _, host := range c.hosts[1:] {
		delete(c.blockedLinks, [2]string{controllerName, host.Name})
		delete(c.blockedLinks, [2]string{host.Name, controllerName})
		c.requireAdmission(4*time.Second, c.hosts[1:]...)
	}
}

func TestStalledLeaderSuspectsNobody(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	leader := c.leaders[0]
	require.Empty(t, leader.detector.Tick(c.readClock(leader.testClock).Add(time.Minute)).Writes)
}

func TestRenewalsWriteNothing(t *testing.T) {
	c := newTestCluster(t, 1, 10, 3)
	revision := c.revision
	c.requireAdmission(time.Minute, c.hosts...)
	require.Equal(t, revision, c.revision)
}
