package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/model/failure"
)

func TestWholeCapIsUsableThroughEachReplica(t *testing.T) {
	s := startScript(t, newSettings(20))
	s.isFaultFree = true
	for _, first := range []*host{s.home, s.standby, s.replica} {
		streams := s.openStreams(25, first)
		require.Len(t, streams, 20)
		require.Equal(t, 20, first.openCounts[0])
		s.closeStreams(streams)
	}
}

func TestClientsThatMoveBetweenHostsAtTheCapAreNotRefused(t *testing.T) {
	for _, serviceCap := range []int{1, 2, 3, 4, 6, 8, 12} {
		s := startScript(t, newSettings(serviceCap))
		s.isFaultFree = true
		// Clients move between hosts faster than reports travel.
		s.interceptMessage = func(_ escrow.Envelope, deliver func()) bool {
			s.schedule(s.drawDuration(20*time.Millisecond), deliver)
			return true
		}
		var runClient func(requestCount int)
		runClient = func(requestCount int) {
			if requestCount > 0 {
				s.routers[0].startRequest(&request{
					service: s.service, duration: s.drawDuration(20 * time.Millisecond), isEager: true,
					hints: []string{drawElement(s.cluster, s.home, s.standby, s.replica).name}, handleResult: func() { runClient(requestCount - 1) },
				})
			}
		}
		for range serviceCap {
			runClient(500)
		}
		s.waitUntil(time.Minute, func() bool { return s.statistics[SuccessCount] == int64(500*serviceCap) })
	}
}

func TestQueuedRequestGetsSlotFreedOnAnotherHost(t *testing.T) {
	settings := newSettings(1)
	settings.queueTimeout = 30 * time.Second
	s := startScript(t, settings)
	streams := s.openStreams(1, s.standby)
	queued := s.routers[0].startRequest(&request{service: s.service, duration: time.Hour, hints: []string{s.replica.name}})
	s.runFor(20 * time.Second)
	s.closeStreams(streams)
	s.waitUntil(50*time.Millisecond, func() bool { return queued.deliveryCount == 1 })

	start := s.now
	require.Equal(t, failure.ConcurrencyLimit, s.sendRequest().code)
	require.InDelta(t, 30, (s.now - start).Seconds(), 2)
}

// cycleStandingGrant makes the home recall the standing grant and give it again.
func (s *script) cycleStandingGrant() {
	s.closeStreams(s.openStreams(int(s.service.getLatestRecord().MaxConcurrency)))
	s.runFor(time.Second)
}

func TestDelayedReturnDoesNotCancelLaterGrant(t *testing.T) {
	s := startScript(t, newSettings(8))
	replay := s.recordMessages()
	s.cycleStandingGrant()
	s.isolateHost(s.standby, []*machine{s.home.machine})
	require.Len(t, s.openStreams(2, s.standby), 2)
	replay()
	require.Len(t, s.openStreams(8), 6)
}

func TestRestartedHolderIgnoresOldGrants(t *testing.T) {
	s := startScript(t, newSettings(8))
	replay := s.recordMessages()
	s.cycleStandingGrant()
	require.Len(t, s.openStreams(8), 8)
	s.standby.crash()
	s.standby.start()
	s.waitUntilHealthy()
	replay()
	require.Empty(t, s.openStreams(2, s.standby))
}

func TestOldHomeCannotGrantAfterTakeover(t *testing.T) {
	s := startScript(t, newSettings(8))
	for range 50 {
		s.cycleStandingGrant() // The old home's sequence numbers must be above the new home's.
	}
	replay := s.recordMessages()
	s.closeStreams(s.openStreams(3, s.replica))
	s.home.feedStalledUntil = s.now + 20*time.Second
	s.moveHome(s.service, s.standby.name)
	s.runFor(100 * time.Millisecond)
	require.Zero(t, s.home.core.CountHomes(), "the collect must make the old home step down without its feed")
	require.Len(t, s.openStreams(8), 8)
	s.routers[0].startRequest(&request{service: s.service, duration: time.Second, hints: []string{s.replica.name}})
	for s.replica.core.GetTotals().WaiterCount == 0 && s.violation == nil {
		s.runFor(10 * time.Microsecond)
	}
	replay()
	require.Empty(t, s.openStreams(2, s.home))
}

func TestRestartedHomeCollectsItsOwnGrants(t *testing.T) {
	s := startScript(t, newSettings(8))
	streams := s.openStreams(5, s.replica)
	s.home.crash()
	s.home.start()
	s.waitUntilHealthy()
	require.Same(t, s.home, s.findHome(s.service))
	require.Len(t, s.openStreams(8), 3)
	s.requireOpen(streams)
}

func TestGrantsDoNotExpire(t *testing.T) {
	s := startScript(t, newSettings(8))
	s.isolateHost(s.standby, s.listMachines(false, false, true))
	s.runFor(10 * time.Minute)
	require.Len(t, s.openStreams(8), 6)
	require.Len(t, s.openStreams(2, s.standby), 2)
}

func TestLowerCapClosesNothingAndVoidsOlderGrants(t *testing.T) {
	s := startScript(t, newSettings(16))
	replay := s.recordMessages()
	s.cycleStandingGrant()
	streams := append(s.openStreams(4), s.openStreams(2, s.standby)...)
	s.deployAndWait(newSettings(4))
	replay()
	s.requireOpen(streams)
	s.closeStreams(streams[:2])
	require.Empty(t, s.openStreams(1, s.standby))
	require.Empty(t, s.openStreams(1))
	s.closeStreams(streams[2:3])
	require.Len(t, s.openStreams(3, s.replica), 1)
}

func TestNewHomeDoesNotRecoverSlotsOfFencedHolder(t *testing.T) {
	s := startScript(t, newSettings(16))
	s.isolateHost(s.standby, append(s.listMachines(true, false, false), s.home.machine))
	s.waitForState(s.standby, membership.Fenced)
	s.runFor(3 * time.Second)
	require.Len(t, s.openStreams(16), 16, "the home reuses the standing grant that the fenced standby still believes it has")
	s.isolateHost(s.home, s.listMachines(false, false, true))
	s.moveHome(s.service, s.replica.name)
	s.runFor(time.Second)
	require.Empty(t, s.openStreams(1))
}

func TestOneOfSeveralWaitersGetsTheOnlySlot(t *testing.T) {
	s := startScript(t, newSettings(1))
	s.isFaultFree = true
	s.interceptMessage = func(_ escrow.Envelope, deliver func()) bool {
		s.schedule(s.drawDuration(drawElement(s.cluster, time.Millisecond, 50*time.Millisecond)), deliver)
		return true
	}
	for iteration := range 500 {
		var requests []*request
		for range 2 + iteration%3 {
			first := drawElement(s.cluster, s.home, s.standby, s.replica)
			requests = append(requests, s.routers[0].startRequest(&request{service: s.service, duration: time.Hour, hints: []string{first.name}}))
		}
		s.waitUntil(5*time.Second, func() bool { return len(s.service.requests) == s.countOpenRequests(s.service) })
		require.Len(t, s.service.requests, 1, "iteration %d", iteration)
		s.closeStreams(requests)
	}
}
