package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) waitForReports(host *testProcess, timeout time.Duration) map[string]uint32 {
	c.t.Helper()
	c.runUntil(timeout, func() bool { return c.records[host.Name].OpenRequestsKnown })
	return c.records[host.Name].OpenRequests
}

func (c *testCluster) requestRemoval(process *testProcess) {
	record := c.records[process.Name]
	record.RequestRemoval(false)
	c.writeRecord(record)
}

func (c *testCluster) forceRemoval(process *testProcess) {
	record := c.records[process.Name]
	record.RequestRemoval(true)
	c.writeRecord(record)
}

func TestSilentHostFreesItsSlotsWithinTenSeconds(t *testing.T) {
	for routerCount := range 10 {
		c := newTestCluster(t, uint64(routerCount), 3, routerCount)
		host := c.hosts[0]
		host.isPaused = true
		require.Empty(t, c.waitForReports(host, 10*time.Second))
		c.requireAdmission(time.Minute, c.hosts[1:]...)
		require.Equal(t, Dead, c.records[host.Name].State)
	}
}

func TestSilentRouterDelaysTheReleaseUntilTheHostIsDead(t *testing.T) {
	for _, routerCount := range []int{2, 3, 9} {
		c := newTestCluster(t, 1, 3, routerCount)
		host := c.hosts[0]
		host.isPaused, c.routers[0].isPaused = true, true
		c.runUntil(45*time.Second, func() bool {
			require.False(t, c.records[host.Name].OpenRequestsKnown)
			return c.records[host.Name].State == Dead
		})
	}
}

func TestShortPauseKeepsTheIncarnation(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	incarnation := host.lease.Status().Incarnation
	host.isPaused = true
	c.runFor(6 * time.Second)
	require.Equal(t, Suspect, c.records[host.Name].State)
	host.isPaused = false
	c.runFor(time.Second)
	require.Equal(t, incarnation, host.lease.Status().Incarnation)

	// The witnesses saw the suspicion, and accept the newer revision without being told.
	c.stopControllers()
	c.requireAdmission(time.Minute, host)
}

func TestHostCutOffFromControllersKeepsItsStreamsAndTheirSlots(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	incarnation := host.lease.Status().Incarnation
	host.requests = []*testRequest{{router: c.routers[0]}, {router: c.routers[1]}}
	c.blockLinks(host.Name, controllerName)
	require.EqualValues(t, 2, c.waitForReports(host, 10*time.Second)[serviceKey])

	host.requests = host.requests[:1]
	c.runFor(5 * time.Minute)
	require.Len(t, host.requests, 1)
	require.Equal(t, Fenced, c.records[host.Name].State)
	require.EqualValues(t, 1, c.records[host.Name].OpenRequests[serviceKey])

	clear(c.blockedLinks)
	c.runUntil(2*time.Second, func() bool { return c.mayAdmit(host) })
	require.Greater(t, host.lease.Status().Incarnation, incarnation)
	require.Len(t, host.requests, 1)
}

func TestLostRequestStaysChargedUntilTheHostIsDead(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	host.requests, host.isPaused = []*testRequest{{router: c.routers[0]}}, true
	c.abandonRequests(host)
	require.EqualValues(t, 1, c.waitForReports(host, 10*time.Second)[serviceKey])
	c.waitForState(host, Dead, 35*time.Second)
}

func TestRestartedRouterReportsOnlyAfterItsOldRequestsHaveEnded(t *testing.T) {
	for uptime, expected := range map[time.Duration]bool{time.Second: false, 20 * time.Second: false, 45 * time.Second: true} {
		c := newTestCluster(t, 1, 3, 3)
		host := c.hosts[0]
		host.requests = []*testRequest{{router: c.routers[0]}}
		c.restartProcess(c.routers[0])
		c.runFor(uptime)
		host.isPaused = true
		c.runFor(10 * time.Second)
		require.Equal(t, expected, c.records[host.Name].OpenRequestsKnown, "uptime %s", uptime)
	}
}

func TestRestartOnTheSameDiskRegistersWithItsSecondRequest(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.restartProcess(c.hosts[0])
	c.runUntil(c.timing.RenewInterval+3*stepDuration, func() bool { return c.mayAdmit(host) })
}

func TestDelayedRegistrationDoesNotReplaceTheRunningProcess(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	crashed := c.restartProcess(c.hosts[0])
	c.runFor(3 * stepDuration)
	delayed := crashed.lease.BuildRenewRequest()
	c.restartProcess(crashed)
	c.runFor(2 * time.Second)
	_, write := DecideRenewal(delayed, c.records[crashed.Name], c.witnesses.Current)
	require.Nil(t, write)
}

func TestEmptyDiskWaitsForTheRequestsOfItsPredecessor(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	predecessor := c.hosts[0]
	predecessor.requests = []*testRequest{{router: c.routers[0]}}
	identity := predecessor.Identity
	identity.DiskID = "empty"
	host := c.startProcess(identity)
	c.requireAdmission(time.Minute, predecessor)

	predecessor.isPaused = true
	c.runFor(25 * time.Second)
	require.Zero(t, host.lease.Status().Incarnation)
	c.runUntil(20*time.Second, func() bool { return c.mayAdmit(host) })

	predecessor.isPaused = false
	c.requireAdmission(time.Minute, host)
}

func TestDelayedRenewalDoesNotUndoGracefulShutdown(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	delayed := host.lease.BuildRenewRequest()
	host.lease.AdvancePhase(Stopping)
	c.requireAdmission(2*time.Second, host)
	require.True(t, c.records[host.Name].IsDraining())

	host.lease.AdvancePhase(Stopped)
	host.hasInstances = false
	c.waitForState(host, Dead, 2*time.Second)
	reply, write := DecideRenewal(delayed, c.records[host.Name], c.witnesses.Current)
	require.Nil(t, write)
	require.Equal(t, Deregistered, reply.Verdict)

	c.waitForState(c.restartProcess(host), Active, 2*time.Second)
	require.False(t, c.records[host.Name].IsDraining())
}

func TestRemovalWaitsWhileWitnessesHearTheHost(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	c.blockLinks(host.Name, controllerName)
	c.forceRemoval(host)
	c.runFor(time.Minute)
	require.Equal(t, Fenced, c.records[host.Name].State)

	c.killProcess(host)
	c.runFor(c.timing.SurvivalTimeout)
	require.Equal(t, Fenced, c.records[host.Name].State, "a silent host may only be paused")
	c.waitForState(host, Removed, 8*time.Second)
	clear(c.blockedLinks)
	sameDisk := c.startProcess(host.Identity)
	c.runFor(5 * time.Second)
	require.False(t, c.mayAdmit(sameDisk))

	c.killProcess(sameDisk)
	host.DiskID = "empty"
	c.waitForState(c.startProcess(host.Identity), Active, time.Second)
	require.False(t, c.records[host.Name].IsDraining())
}

func TestOperatorRemovesHostWhenAllWitnessesAreLost(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	host := c.hosts[0]
	c.killProcess(host)
	c.killProcess(c.routers[0])
	c.runFor(2 * time.Minute)
	require.Equal(t, Suspect, c.records[host.Name].State)
	c.requestRemoval(host)
	c.runFor(2 * time.Minute)
	require.Equal(t, Suspect, c.records[host.Name].State)
	c.forceRemoval(host)
	c.waitForState(host, Removed, 40*time.Second)
}

func TestRemovalDuringAPartitionOfTheControllersWaitsForWitnesses(t *testing.T) {
	for _, state := range []State{Active, Suspect} {
		c := newTestCluster(t, 1, 3, 3)
		host := c.hosts[0]
		for _, process := range slices.Concat(c.routers, c.hosts[:1]) {
			c.blockLinks(controllerName, process.Name)
		}
		if state == Suspect {
			c.waitForState(host, Suspect, 30*time.Second)
		}
		for _, process := range c.hosts {
			c.blockLinks(controllerName, process.Name)
		}
		c.runFor(5 * time.Second)
		c.requestRemoval(host)
		c.runFor(2 * time.Minute)
		require.Equal(t, state, c.records[host.Name].State)
		clear(c.blockedLinks)
		c.requireAdmission(10*time.Second, host)
		c.killProcess(host)
		c.waitForState(host, Removed, 45*time.Second)
	}
}

func TestHostThatDrainsForItsRemovalOutlastsAPartitionOfTheControllers(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	c.forceRemoval(host) // The next renewal refutes it.
	c.runFor(3 * time.Second)
	for _, process := range slices.Concat(c.hosts, c.routers) {
		c.blockLinks(controllerName, process.Name)
	}
	c.runFor(2 * time.Minute)
	require.NotEqual(t, Removed, c.records[host.Name].State)
	clear(c.blockedLinks)
	c.waitForState(host, Active, 5*time.Second)
	c.killProcess(host)
	c.waitForState(host, Removed, 45*time.Second)
}

func TestOperatorRemovesTheOnlyHostWhenAllWitnessesAreLost(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.killProcess(c.hosts[0])
	c.killProcess(c.routers[0])
	c.forceRemoval(c.hosts[0])
	c.waitForState(c.hosts[0], Removed, 45*time.Second)
}

func TestLossOfMostHostsIsDetected(t *testing.T) {
	c := newTestCluster(t, 1, 5, 3)
	for _, host := range c.hosts[1:] {
		c.killProcess(host)
	}
	c.requireAdmission(10*time.Second, c.hosts[0])
	require.Len(t, c.fencedIncarnations, 4)
}
