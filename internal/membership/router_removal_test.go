package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) removeRouter(router *testProcess) {
	c.killProcess(router)
	c.forceRemoval(router)
	c.waitForState(router, Removed, 4*time.Second)
}

func TestSlotsAreCountedAgainAfterFailedRouterIsRemoved(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.removeRouter(c.routers[0])
	c.runFor(50 * time.Second)
	c.replaceLeader()
	c.hosts[0].isPaused = true
	require.Empty(t, c.waitForReports(c.hosts[0], 10*time.Second))
}

func TestRequestOfRemovedRouterStaysCharged(t *testing.T) {
	for _, isNameReused := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, 3)
		host, router := c.hosts[0], c.routers[0]
		host.requests, host.isPaused = []*testRequest{{router: router}}, true
		c.removeRouter(router)
		if isNameReused {
			identity := router.Identity
			identity.DiskID = "empty"
			c.startProcess(identity)
		}
		c.runFor(20 * time.Second)
		require.Len(t, host.requests, 1)
		require.False(t, c.records[host.Name].OpenRequestsKnown)
	}
}

// A router that was shut down can restart from its stored table and forward requests without reaching a controller.
func TestDeadRouterBlocksTheSlotCount(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host, router := c.hosts[0], c.routers[0]
	router.lease.AdvancePhase(Stopped)
	c.waitForState(router, Dead, 2*time.Second)
	c.runFor(time.Minute)
	c.blockLinks(router.Name, controllerName)
	host.requests, host.isPaused = []*testRequest{{router: c.restartProcess(router)}}, true
	c.runFor(20 * time.Second)
	require.False(t, c.records[host.Name].OpenRequestsKnown)
}

// Without controllers, the host does not learn that it must close the router's session.
func TestRemovedRouterBlocksTheSlotCountOfHostThatMissedTheRemoval(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host, router := c.hosts[0], c.routers[0]
	host.requests = []*testRequest{{router: router}}
	c.blockLinks(controllerName, host.Name, router.Name)
	c.forceRemoval(router)
	c.runFor(2 * time.Minute)
	require.Equal(t, Removed, c.records[router.Name].State)
	require.Len(t, host.requests, 1)
	require.False(t, c.records[host.Name].OpenRequestsKnown)
}

func TestRouterThatDrainsForItsRemovalSurvivesAPause(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	router := c.routers[0]
	c.requestRemoval(router)
	router.lease.AdvancePhase(Stopping)
	c.runFor(2 * time.Second)
	router.isPaused = true
	c.runFor(21 * time.Second)
	router.isPaused = false
	c.waitForState(router, Active, 2*time.Second)
	c.blockLinks(router.Name, controllerName)
	c.runFor(2 * time.Minute)
	require.Equal(t, Suspect, c.records[router.Name].State)
	c.killProcess(router)
	c.forceRemoval(router)
	c.waitForState(router, Removed, 4*time.Second)
}

func TestUnregisteredRouterBlocksTheSlotCount(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host, detector := c.hosts[0], c.leaders[0].detector
	detector.ObserveUnregisteredRouters(true)
	host.isPaused = true
	c.runFor(15 * time.Second)
	require.False(t, c.records[host.Name].OpenRequestsKnown)
	detector.ObserveUnregisteredRouters(false)
	require.Empty(t, c.waitForReports(host, 5*time.Second))
}

func TestSilentRouterIsRemovedOnlyOnceItIsDeclaredGone(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	router := c.routers[0]
	c.killProcess(router)
	c.requestRemoval(router)
	c.runFor(5 * time.Minute)
	require.Equal(t, Suspect, c.records[router.Name].State)
	c.forceRemoval(router)
	c.waitForState(router, Removed, 2*time.Second)
}
