package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
)

// runOpenLoop sends evenly spaced requests and returns them when the last has started.
func (s *script) runOpenLoop(requestCount int, interval, requestDuration time.Duration) (requests []*request) {
	for index := range requestCount {
		requests = append(requests, s.routers[index%len(s.routers)].startRequest(&request{service: s.service, duration: requestDuration, isEager: true}))
		s.runFor(interval)
	}
	return requests
}

func countByHost(requests []*request) map[string]int {
	counts := map[string]int{}
	for _, request := range requests {
		counts[request.servingHost]++
	}
	return counts
}

func TestHotServiceSpreadsWithinOneSecondAndReturnsHome(t *testing.T) {
	s := startScript(t, newSettings(1000))
	s.isFaultFree = true
	requests := s.runOpenLoop(30_000, 100*time.Microsecond, 10*time.Millisecond)
	s.waitForResults()
	for _, window := range [][]*request{requests[9000:10_000], requests[29_000:]} {
		counts := countByHost(window)
		require.Len(t, counts, 4)
		for name, count := range counts {
			require.InDelta(t, 250, count, 60, "share of %s", name)
		}
	}
	requests = s.runOpenLoop(1500, 10*time.Millisecond, time.Millisecond)
	s.waitForResults()
	require.Equal(t, map[string]int{s.home.name: 100}, countByHost(requests[1400:]))
}

func startSmallMachines(t *testing.T) *script {
	s := startScriptWithOptions(t, newSettings(20_000), func(o *options) {
		o.hostCount = 57
		o.escrow.ScaleToMachine(1)
	})
	s.isFaultFree = true
	return s
}

func TestSuddenLoadOnSmallMachinesSpreadsInOneStep(t *testing.T) {
	s := startSmallMachines(t)
	requests := s.runOpenLoop(3000, 100*time.Microsecond, 20*time.Millisecond)
	s.waitForResults()
	require.GreaterOrEqual(t, len(countByHost(requests[1500:2000])), 10_000/s.escrow.RequestRatePerHost)
	require.Less(t, countByHost(requests)[s.home.name], 1000)
}

func TestFirstSpreadHasAtMostTwiceTheNeededHosts(t *testing.T) {
	s := startSmallMachines(t)
	requests := s.runOpenLoop(2000, 500*time.Microsecond, 20*time.Millisecond)
	s.waitForResults()
	require.InEpsilon(t, 2*2000/s.escrow.RequestRatePerHost, len(countByHost(requests)), 0.1)
}

func TestHomeShedsASurgeUntilItsSpreadIsReadyOrOverdue(t *testing.T) {
	for _, downloadDelay := range []time.Duration{600 * time.Millisecond, 5 * time.Second} {
		s := startSmallMachines(t)
		for _, h := range s.hosts {
			if h != s.home {
				h.downloadDelay = downloadDelay
			}
		}
		requests := s.runOpenLoop(2000, 250*time.Microsecond, 200*time.Millisecond)
		require.Less(t, countByHost(requests)[s.home.name], 600)
		s.waitForResults()
		require.EqualValues(t, len(requests), s.statistics[SuccessCount])
		for _, r := range requests {
			require.Less(t, r.latency, min(downloadDelay, time.Second)+500*time.Millisecond)
		}
		for _, h := range s.hosts {
			h.downloadDelay = 0 // The final check of the full cap needs many restores.
		}
	}
}

func TestSpreadOutlivesItsHome(t *testing.T) {
	s := startSheddingScript(t)
	s.runOnSmallMachines(2000, 8*time.Second, nil)
	s.isFaultFree = false
	s.cutPower(s.home.machine, s.home.crash, s.home.start)
	for range 15 * time.Second / sampleInterval {
		for name, rate := range s.runOnSmallMachines(2000, sampleInterval, nil) {
			require.LessOrEqual(t, rate, 3*busyRate/2, name)
		}
	}
	require.NotSame(t, s.home, s.findHome(s.service))
}

// startWideSpread returns a service that is spread over ten hosts at one request per 520 µs, and its holders.
func startWideSpread(t *testing.T) (s *script, holders []*host) {
	s = startScriptWithOptions(t, newSettings(1000), func(o *options) { o.hostCount, o.escrow.RequestRatePerHost = 12, 200 })
	for name := range countByHost(s.runOpenLoop(10_000, 520*time.Microsecond, 20*time.Millisecond)[9000:9500]) {
		if name != s.home.name {
			holders = append(holders, s.findRegisteredHost(name))
		}
	}
	slices.SortFunc(holders, func(a, b *host) int { return strings.Compare(a.name, b.name) })
	return s, holders
}

func TestSpreadOfBusyHostsCostsItsHomeFewMessages(t *testing.T) {
	s, holders := startWideSpread(t)
	for _, h := range holders {
		h.core.SetLoad(gate.LoadBusy, h.readClock())
	}
	messageCount, start := s.statistics[MessageCount], s.now
	s.runOpenLoop(10_000, 520*time.Microsecond, 20*time.Millisecond)
	rate := float64(s.statistics[MessageCount]-messageCount) / (s.now - start).Seconds() / float64(len(s.hosts)-1)
	t.Logf("%.1f messages per second and holder", rate)
	require.Less(t, rate, 6.0)
}

func TestRecallOfASpreadEndsUnderLoad(t *testing.T) {
	s, _ := startWideSpread(t)
	s.runOpenLoop(4000, 520*time.Microsecond, time.Second) // Twice the cap.
	s.interceptMessage = func(_ escrow.Envelope, deliver func()) bool {
		s.schedule(20*time.Millisecond, deliver) // The recall has made the home slow.
		return true
	}
	s.runOpenLoop(6000, 520*time.Microsecond, 20*time.Millisecond)
	messageCount := s.statistics[MessageCount]
	s.runOpenLoop(2000, 520*time.Microsecond, 20*time.Millisecond)
	require.Less(t, int(s.statistics[MessageCount]-messageCount), 100, "messages in one second below the cap")
}

func TestLastingLoadSpreadsBeforeTheBurstLimits(t *testing.T) {
	s := startScriptWithOptions(t, newSettings(1000), func(o *options) { o.hostCount, o.escrow.RequestRatePerHost = 12, 200 })
	requests := s.runOpenLoop(1500, time.Millisecond, 20*time.Millisecond)
	s.waitForResults()
	require.GreaterOrEqual(t, len(countByHost(requests[1400:])), 5)
}

func TestEvictionsDoNotSendASpreadBackToItsReplicas(t *testing.T) {
	s := startSheddingScript(t)
	s.runOnSmallMachines(4000, 8*time.Second, nil)
	replicas := s.store.current.shards[0].Replicas
	isReplica := func(h *host) bool { return slices.Contains(replicas, h.name) }
	s.runOnSmallMachines(4000, 5*time.Second, isReplica)

	holderName := s.requests[len(s.requests)-100].servingHost
	requestCount := len(s.requests)
	s.runOnSmallMachines(4000, 4*time.Second, func(h *host) bool { return isReplica(h) || h.name == holderName })
	require.NotContains(t, countByHost(s.requests[len(s.requests)-1000:]), holderName)
	require.Zero(t, countByHost(s.requests[requestCount:])[s.home.name], "requests on the evicted home")

	for _, name := range replicas {
		router := s.routers[0]
		router.spreads[s.service.index] = nil
		router.startRequest(&request{service: s.service, duration: time.Millisecond, hints: []string{name}})
		s.waitForResults()
		require.Greater(t, len(router.spreads[s.service.index]), 9, "hosts in the lease of replica %s", name)
	}
}

func TestSuddenSpreadCostsItsHomeFewMessagesPerHost(t *testing.T) {
	s := startSmallMachines(t)
	for index, h := range s.hosts {
		h.downloadDelay = time.Duration(index) * 10 * time.Millisecond
	}
	messageCount := s.statistics[MessageCount]
	hostCount := len(countByHost(s.runOpenLoop(12_000, 100*time.Microsecond, 20*time.Millisecond)))
	messagesPerHost := int(s.statistics[MessageCount]-messageCount) / hostCount
	t.Logf("%d messages for each of %d hosts", messagesPerHost, hostCount)
	require.Greater(t, hostCount, 45)
	require.Less(t, messagesPerHost, 30)
}

func TestHoldersKeepTheirSlotsWhileTheHomeIsSlowAndOthersAreSilent(t *testing.T) {
	for _, delay := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			s, holders := startWideSpread(t)
			s.store.hasPower = false
			defer func() { s.store.hasPower = true }()
			for _, h := range holders[:3] {
				s.isolateHost(h, []*machine{s.home.machine})
			}
			s.interceptMessage = func(envelope escrow.Envelope, deliver func()) bool {
				if !slices.ContainsFunc(holders[:3], func(h *host) bool { return h.incarnation == envelope.Message.HolderIncarnation }) {
					s.schedule(delay-s.now%delay, deliver) // The home stalls, and then handles all messages.
				}
				return true
			}
			requests := s.runOpenLoop(20_000, 520*time.Microsecond, 20*time.Millisecond)
			s.waitForResults()
			require.GreaterOrEqual(t, len(countByHost(requests[19_000:])), 7)
			delayed := slices.DeleteFunc(requests, func(r *request) bool { return r.code == failure.None && r.latency < delay })
			require.Zero(t, len(delayed), "requests that waited for the home")
		})
	}
}

func TestHostJoinsSpreadOnlyAfterItsDownload(t *testing.T) {
	s := startScript(t, newSettings(1000))
	s.isFaultFree = true
	for _, h := range s.hosts {
		if !s.store.current.shards[0].hasMember(h.name) {
			h.downloadDelay = 1500 * time.Millisecond
		}
	}
	requests := s.runOpenLoop(30_000, 100*time.Microsecond, 10*time.Millisecond)
	s.waitForResults()
	require.EqualValues(t, len(requests), s.statistics[SuccessCount])
	require.Len(t, countByHost(requests[29_000:]), 4)
}

func TestSpreadServiceReachesItsCap(t *testing.T) {
	s := startScript(t, newSettings(200))
	s.isFaultFree = true
	s.runOpenLoop(10_000, 100*time.Microsecond, 5*time.Millisecond)
	// The cap permits 5,000 requests per second at this duration, and twice as many arrive.
	successCount := s.statistics[SuccessCount]
	s.runOpenLoop(20_000, 100*time.Microsecond, 40*time.Millisecond)
	successCount = s.statistics[SuccessCount] - successCount
	t.Logf("%d of at most 10,000 requests succeeded", successCount)
	require.Greater(t, successCount, int64(9500))
}

func TestShortBurstStaysOnHome(t *testing.T) {
	settings := newSettings(1000)
	s := startScript(t, settings)
	s.isFaultFree = true
	s.runOpenLoop(5000, 20*time.Microsecond, 10*time.Millisecond)
	s.waitForResults()
	require.LessOrEqual(t, int(s.statistics[RestoreCount]), settings.maxConcurrency/settings.instanceConcurrency+1)
	require.Len(t, s.home.instances, int(s.statistics[RestoreCount]))
}

// Routers hold most of a burst that floods a slow home, which then counts it over seconds.
func TestBurstThatArrivesLateStaysOnHome(t *testing.T) {
	settings := newSettings(1000)
	s := startScriptWithOptions(t, settings, func(o *options) { o.hostCount, o.escrow.RequestRatePerHost = 12, 200 })
	s.runOpenLoop(1000, 20*time.Microsecond, 300*time.Millisecond)
	s.runOpenLoop(4000, time.Millisecond, 20*time.Millisecond)
	s.waitForResults()
	require.LessOrEqual(t, int(s.statistics[RestoreCount]), settings.maxConcurrency/settings.instanceConcurrency+1)
}

func TestArrivalsSweepAcrossIdleDeadline(t *testing.T) {
	settings := newSettings(1)
	settings.idleTimeout = 10 * time.Millisecond
	s := startScript(t, settings)
	s.isFaultFree = true
	var send func(gap time.Duration)
	send = func(gap time.Duration) {
		s.routers[0].startRequest(&request{service: s.service, duration: time.Millisecond, handleResult: func() {
			if gap < 12*time.Millisecond {
				s.schedule(gap, func() { send(gap + 2*time.Microsecond) })
			}
		}})
	}
	send(6 * time.Millisecond)
	s.waitUntil(5*time.Minute, func() bool { return s.statistics[SuccessCount] == 3001 })
	require.InDelta(t, 1500, s.statistics[RestoreCount], 500, "about half of the arrivals should follow a reap")
}
