package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

func TestWaitersGetTheUnusedSlotsOfAStalledHolder(t *testing.T) {
	s := startScript(t, newSettings(8))
	s.schedule(1500*time.Millisecond, s.isolateHost(s.standby, []*machine{s.home.machine}))
	require.Len(t, s.openStreams(10, s.home), 8)
}

func TestWaitersGetTheUnusedSlotsOfAStalledFormerHome(t *testing.T) {
	s := startScript(t, newSettings(8))
	s.schedule(1500*time.Millisecond, s.isolateHost(s.standby, []*machine{s.home.machine}))
	s.moveHome(s.service, s.standby.name)
	s.runFor(100 * time.Millisecond)
	require.Len(t, s.openStreams(10, s.standby), 8)
}

func TestWholeCapIsUsableWhileOtherHostsHaveTheInstances(t *testing.T) {
	const serviceCap = 64
	s := startScriptWithOptions(t, settings{maxConcurrency: serviceCap, instanceConcurrency: 4, idleTimeout: 5 * time.Second}, func(options *options) {
		options.escrow.InstancesPerHost = 6
	})
	streams := s.openStreams(serviceCap, s.home)
	s.waitUntil(5*time.Second, func() bool { return len(s.standby.core.ListInstances(s.service.key)) > 0 })
	s.runFor(time.Second)
	s.closeStreams(streams[:20])
	require.Len(t, s.openStreams(21, s.standby), 20)
}

// The first request can still fail over and be refused, so it must not cause the refusal of the second.
func TestUndeliveredRequestCausesNoRefusal(t *testing.T) {
	s := startScript(t, newSettings(1))
	s.home.downloadDelay = 400 * time.Millisecond
	defer func() { s.home.downloadDelay = 0 }()
	first := s.routers[1].startRequest(&request{service: s.service, duration: time.Hour})
	s.runFor(50 * time.Millisecond)
	s.schedule(200*time.Millisecond, func() { first.router.abortRequest(first) })
	require.Equal(t, failure.None, s.sendRequest().code)
}

func TestRefusalFollowsTheDeliveryAfterASlowRestore(t *testing.T) {
	s := startScript(t, newSettings(1))
	s.home.downloadDelay = 5 * time.Second
	defer func() { s.home.downloadDelay = 0 }()
	first := s.routers[1].startRequest(&request{service: s.service, duration: time.Hour})
	s.runFor(50 * time.Millisecond)
	refused := s.sendRequest()
	require.Equal(t, failure.ConcurrencyLimit, refused.code)
	require.Equal(t, 1, first.deliveryCount)
	require.Less(t, refused.resultLatency, s.home.downloadDelay+50*time.Millisecond)
}

func TestRefusalDoesNotWaitForASlowRestoreBesideARunningInstance(t *testing.T) {
	s := startScript(t, settings{maxConcurrency: 2, instanceConcurrency: 1, idleTimeout: time.Second})
	s.openStreams(1, s.home)
	for _, h := range s.hosts {
		h.downloadDelay = 5 * time.Second
		defer func() { h.downloadDelay = 0 }()
	}
	waiting := s.routers[1].startRequest(&request{service: s.service, duration: time.Hour})
	s.runFor(50 * time.Millisecond)
	refused := s.sendRequest()
	require.Equal(t, failure.ConcurrencyLimit, refused.code)
	require.Less(t, refused.resultLatency, 1100*time.Millisecond)
	require.Zero(t, waiting.deliveryCount)
}

func TestStallsBehindOtherWorkCauseNoRefusal(t *testing.T) {
	t.Parallel()
	for _, stallDuration := range []time.Duration{900 * time.Millisecond, 3 * time.Second} {
		s := startCPUScript(t, 3, 1, 1000)
		clients := s.newTraffic(s.service, lightProfile, time.Minute)
		clients.startPoisson(100, 3*(time.Second+stallDuration))
		for range 3 {
			s.runFor(time.Second)
			for _, h := range s.hosts {
				h.cpu.runJob(&cpuGroup{weight: 100}, stallDuration, func() {})
			}
			s.runFor(stallDuration)
		}
		s.waitForResults()
		require.Zero(t, clients.summarizePeriod(0, s.now).refusalCount, "stalls of %v", stallDuration)
	}
}

func TestRequestThatHasCausedARefusalIsNotDiverted(t *testing.T) {
	s := startScript(t, newSettings(1))
	s.home.downloadDelay = 2 * time.Second
	defer func() { s.home.downloadDelay = 0 }()
	first := s.routers[1].startRequest(&request{service: s.service, duration: time.Millisecond})
	s.runFor(time.Millisecond)
	require.Equal(t, failure.ConcurrencyLimit, s.sendRequest().code)
	s.routers[0].startRequest(&request{service: s.service, duration: time.Hour})
	s.runFor(time.Millisecond)
	s.home.core.DivertWaiters(s.home.instances[0].Instance, s.home.readClock())
	s.home.executeOutput()
	s.waitUntil(time.Minute, func() bool { return first.isFinished })
	require.Equal(t, failure.None, first.code)
}

func TestRefusalsArePromptWhileInstancesAreAddedSlowly(t *testing.T) {
	s := startScript(t, settings{maxConcurrency: 8, instanceConcurrency: 1, idleTimeout: time.Second})
	s.openStreams(1, s.home)
	for _, h := range s.hosts {
		h.downloadDelay = 2800 * time.Millisecond
		defer func() { h.downloadDelay = 0 }()
	}
	for range 7 {
		s.routers[0].startRequest(&request{service: s.service, duration: time.Hour})
	}
	s.runFor(1500 * time.Millisecond)
	refused := s.sendRequest()
	require.Equal(t, failure.ConcurrencyLimit, refused.code)
	require.Less(t, refused.resultLatency, 200*time.Millisecond)
}
