package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/membership"
)

func TestSilentHome(t *testing.T) {
	for name, test := range map[string]struct {
		serviceCap   int
		isRouterDown bool
		maxOutage    time.Duration
	}{
		"standing grant":             {4, false, 500 * time.Millisecond},
		"cap 1":                      {1, false, 10 * time.Second},
		"cap 1 and a router is down": {1, true, 45 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, newSettings(test.serviceCap))
			s.sendRequest()
			s.cutPower(s.home.machine, s.home.crash, s.home.start)
			if r := s.routers[2]; test.isRouterDown {
				s.cutPower(r.machine, r.crash, r.start)
			}
			require.Less(t, s.measureOutage(), test.maxOutage)
		})
	}
}

func TestRequestsStartOrAreRefusedWithinOneSecondWithoutTheHome(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second, 12 * time.Second} {
		s := startScript(t, newSettings(8))
		s.sendRequest()
		s.cutPower(s.home.machine, s.home.crash, s.home.start)
		s.runFor(delay)
		start := s.now
		require.GreaterOrEqual(t, len(s.openStreams(16)), 3, "%v after the failure", delay)
		t.Logf("%v after the failure, the last result took %v", delay, s.now-start)
		require.Less(t, s.now-start, time.Second)
	}
}

func TestReplicasServeIfTheHomeIsPausedAtTheEndOfAFirstDeploy(t *testing.T) {
	for seed := range uint64(10) {
		s := startScriptWithOptions(t, newSettings(8), func(o *options) { o.seed = seed })
		s.standby.feedStalledUntil, s.replica.feedStalledUntil = s.now+time.Second, s.now+time.Second
		s.service = s.createService("new", newSettings(8))
		for !s.service.isAcknowledged() && s.violation == nil {
			s.runFor(10 * time.Microsecond)
		}
		s.home.pausedUntil = s.now + 20*time.Second
		require.Less(t, s.measureOutage(), 500*time.Millisecond, "seed %d", seed)
		s.runFor(20 * time.Second)
	}
}

func TestLastReplicaServesWithoutHomeStandbyAndControllers(t *testing.T) {
	s := startScript(t, newSettings(16))
	s.store.hasPower = false
	for _, h := range []*host{s.home, s.standby} {
		s.cutPower(h.machine, h.crash, h.start)
	}
	require.Less(t, s.measureOutage(), 500*time.Millisecond)
	s.runFor(time.Minute)
	require.Len(t, s.openStreams(16), 2)
	s.store.hasPower = true
}

func TestStalledStandbyCausesNoRefusalBelowTheCap(t *testing.T) {
	s := startScript(t, newSettings(16))
	s.standby.pausedUntil = s.now + 1400*time.Millisecond
	require.Len(t, s.openStreams(16), 16)
}

func TestStalledHomeCausesNoRefusalBelowTheCap(t *testing.T) {
	s := startScript(t, newSettings(16))
	s.home.pausedUntil = s.now + 1400*time.Millisecond
	require.Len(t, s.openStreams(16), 16)
}

func TestNewHomeUsesOnlyProvablyFreeSlots(t *testing.T) {
	s := startScript(t, newSettings(16))
	s.cutPower(s.routers[2].machine, s.routers[2].crash, s.routers[2].start)
	streams := s.openStreams(12)
	s.runFor(time.Second)
	replicaSlots := s.standby.grantedSlots[0] + s.replica.grantedSlots[0]
	require.GreaterOrEqual(t, replicaSlots, 2, "each replica has a third of the spare slots")
	s.isolateHost(s.home, s.listMachines(true, false, true))
	s.waitForState(s.home, membership.Fenced)
	s.runFor(time.Second)
	require.Len(t, s.openStreams(16, s.replica), replicaSlots)
	s.requireOpen(streams)

	s.service = s.createService("created-after-the-fence", newSettings(2))
	s.waitUntil(time.Second, s.service.isAcknowledged)
	require.Len(t, s.openStreams(3), 2)
}

func TestHostCutOffFromAllButRouters(t *testing.T) {
	s := startScript(t, newSettings(8))
	streams := s.openStreams(5)
	unblock := s.isolateHost(s.home, s.listMachines(true, false, true))
	s.deployAndWait(newSettings(8))
	require.EqualValues(t, 2, s.sendRequest().revision)
	s.runFor(5 * time.Minute)
	require.Len(t, s.openStreams(8), 3)
	s.closeStreams(streams[:2])
	s.runFor(2 * time.Second)
	require.Len(t, s.openStreams(8), 2)

	unblock()
	s.waitUntilHealthy()
	require.Empty(t, s.openStreams(1), "the streams must stay charged under the host's new incarnation")
	s.requireOpen(streams[2:])
}

func TestFencedHostStillReaps(t *testing.T) {
	s := startScript(t, newSettings(8))
	streams := s.openStreams(1)
	s.isolateHost(s.home, s.listMachines(true, false, true))
	s.waitForState(s.home, membership.Fenced)
	s.closeStreams(streams)
	s.waitUntil(2*time.Second, func() bool { return len(s.home.instances) == 0 })
}

func TestRequestInPausedHostStaysCharged(t *testing.T) {
	s := startScript(t, newSettings(1))
	streams := s.openStreams(1)
	s.home.pausedUntil = s.now + 50*time.Second
	s.closeStreams(streams)
	require.Greater(t, s.measureOutage(), 25*time.Second, "the app has the aborted request until the survival timer kills it")
}

func TestFencingToleratesClockDrift(t *testing.T) {
	s := startScript(t, newSettings(1))
	for _, m := range s.machines {
		reading := m.readClock()
		if m.clockRate = 1.049; m == s.home.machine {
			m.clockRate = 0.954
		}
		m.clockOffset += reading - m.readClock()
	}
	s.isolateHost(s.home, s.listMachines(true, false, true))
	s.openStreams(1)
	s.waitForState(s.home, membership.Fenced)
	s.home.pausedUntil = s.now + 50*time.Second
	s.waitForState(s.home, membership.Dead)
}

func TestServicesWakeAndSleepWithoutControllers(t *testing.T) {
	s := startScript(t, newSettings(8))
	streams := s.openStreams(2, s.replica)
	s.store.hasPower, s.isFaultFree = false, true
	for range 60 {
		s.closeStreams(s.openStreams(6))
		s.runFor(5 * time.Second)
		require.Empty(t, s.home.instances)
	}
	s.requireOpen(streams)
	s.store.hasPower = true
}

func TestRouterFailureReleasesLeases(t *testing.T) {
	for name, test := range map[string]struct {
		fail    func(*script, *router)
		timeout time.Duration
	}{
		"power loss": {func(s *script, r *router) { s.cutPower(r.machine, r.crash, r.start) }, 8 * time.Second},
		"pause":      {func(s *script, r *router) { r.pausedUntil = s.now + 30*time.Second }, 25 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScript(t, newSettings(9))
			require.Len(t, s.openStreams(9), 9)
			test.fail(s, s.routers[0])
			s.waitUntil(test.timeout, func() bool { return s.home.core.GetTotals().LeaseCount == 6 })
			require.Len(t, s.openStreams(9), 3)
		})
	}
}

func TestDrainHandsOverHomeAndWaitsForStreams(t *testing.T) {
	s := startScript(t, newSettings(8))
	streams := s.openStreams(3)
	s.isFaultFree = true
	for range 5 {
		s.runClient(s.service, 300, 10*time.Millisecond)
	}
	s.setDrainRequested(s.home.name, true)
	s.runFor(time.Minute)
	require.NotSame(t, s.home, s.findHome(s.service))
	require.Contains(t, s.store.current.shards[0].Holders, s.home.name)
	s.requireOpen(streams)
	s.closeStreams(streams)
	s.waitUntil(2*time.Second, func() bool { return len(s.home.instances) == 0 && !s.store.current.shards[0].hasMember(s.home.name) })
	s.setDrainRequested(s.home.name, false)
}

func TestStaleRouterAndStaleHostServeCurrentRevision(t *testing.T) {
	s := startScript(t, newSettings(8))
	s.routers[0].feedStalledUntil, s.home.feedStalledUntil = s.now+time.Minute, s.now+time.Minute
	s.moveHome(s.service, s.replica.name)
	s.deployAndWait(newSettings(8))
	require.EqualValues(t, 2, s.sendRequest().revision)
}

func TestDelayedHeartbeatDoesNotFreeRequestsOfRestartedRouter(t *testing.T) {
	s := startScript(t, newSettings(1))
	require.Len(t, s.openStreams(1), 1)
	heartbeat := s.home.lease.BuildRenewRequest().BuildHeartbeat()
	s.home.pausedUntil = s.now + 50*time.Second
	s.routers[0].crash()
	s.routers[0].start()
	s.runFor(20 * time.Second)
	s.controllers[0].detector.ObserveHeartbeat(heartbeat, s.controllers[0].readTime())
	require.Greater(t, s.measureOutage(), 5*time.Second, "the app has the request until the survival timer kills it")
}

func TestIncompleteTakeoverLeavesTheLastReplicaItsGrant(t *testing.T) {
	s := startScript(t, newSettings(1000))
	s.cutPower(s.routers[2].machine, s.routers[2].crash, s.routers[2].start)
	s.cutPower(s.home.machine, s.home.crash, s.home.start)
	s.waitForState(s.home, membership.Fenced)
	s.runFor(time.Second)
	require.GreaterOrEqual(t, s.replica.grantedSlots[0], 125)
}
