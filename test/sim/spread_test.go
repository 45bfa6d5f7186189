package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/model/failure"
)

// lightRequest resembles a request to bench/testapp.
var lightRequest = request{cpuTime: 500 * time.Microsecond, duration: 20 * time.Millisecond}

// startSpreadScript starts a cluster of one-core hosts in which every refusal below the cap is a violation.
func startSpreadScript(t *testing.T, serviceCap int) *script {
	t.Parallel()
	s := startScriptWithOptions(t, newSettings(serviceCap), func(o *options) { o.hostCount, o.coreCount = 40, 1 })
	s.service.app.restoreCPUTime, s.isFaultFree = 30*time.Millisecond, true
	return s
}

// runPoissonLoad sends copies of template at rate, and returns them when the last has started.
func (s *script) runPoissonLoad(rate int, duration time.Duration, template request) (requests []*request) {
	template.service = s.service
	for end := s.now + duration; s.now < end && s.violation == nil; {
		requests = append(requests, drawElement(s.cluster, s.routers...).startRequest(new(template)))
		s.runFor(time.Duration(s.random.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	return requests
}

func countByHost(requests []*request) map[string]int {
	counts := map[string]int{}
	for _, request := range requests {
		if request.servingHost != "" {
			counts[request.servingHost]++
		}
	}
	return counts
}

// computeResultQuantile includes refusals, and omits requests that are still open.
func computeResultQuantile(requests []*request, quantile float64) time.Duration {
	var latencies []time.Duration
	for _, request := range requests {
		if request.isFinished {
			latencies = append(latencies, request.resultLatency)
		}
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))].Round(100 * time.Microsecond)
}

func countRefusals(requests []*request) (refusalCount int) {
	for _, request := range requests {
		if request.isFinished && request.code != failure.None {
			refusalCount++
		}
	}
	return refusalCount
}

// setDownloadDelay applies to the hosts that are no replicas, until the test ends.
func (s *script) setDownloadDelay(delay time.Duration) {
	for _, h := range s.hosts {
		if !slices.Contains(s.store.current.shards[0].Replicas, h.name) {
			h.downloadDelay = delay
			s.repairs = append(s.repairs, func() { h.downloadDelay = 0 })
		}
	}
}

func TestSuddenLoadSpreadsAndReturnsHome(t *testing.T) {
	for _, rate := range []int{2500, 5000, 10_000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			s := startSpreadScript(t, 20_000)
			s.setDownloadDelay(100 * time.Millisecond)
			first := s.runPoissonLoad(rate, time.Second, lightRequest)
			second := s.runPoissonLoad(rate, time.Second, lightRequest)
			s.waitForResults()
			t.Logf("p99 %v, then %v on %d hosts", computeResultQuantile(first, 0.99), computeResultQuantile(second, 0.99), len(countByHost(second)))
			require.Less(t, computeResultQuantile(first, 0.99), 500*time.Millisecond)
			require.Less(t, computeResultQuantile(second, 0.99), 2*lightRequest.duration)

			s.runPoissonLoad(100, s.escrow.ShrinkDelay+2*time.Second, lightRequest)
			last := s.runPoissonLoad(100, time.Second, lightRequest)
			s.waitForResults()
			require.Equal(t, map[string]int{s.home.name: len(last)}, countByHost(last))
		})
	}
}

func TestBurstEndsWithinOneSecondOnFewInstances(t *testing.T) {
	for _, requestCount := range []int{2500, 5900, 7000, 10_000} {
		t.Run(fmt.Sprint(requestCount), func(t *testing.T) {
			s := startSpreadScript(t, 20_000)
			s.isFaultFree = false
			s.setDownloadDelay(100 * time.Millisecond)
			requests := s.runPoissonLoad(10*requestCount, 100*time.Millisecond, lightRequest)
			s.waitForResults()
			s.runFor(900 * time.Millisecond)
			t.Logf("slowest result %v, %d refusals, %d instances", computeResultQuantile(requests, 1), countRefusals(requests), s.statistics[RestoreCount])
			require.Less(t, computeResultQuantile(requests, 1), time.Second)
			require.Zero(t, countRefusals(requests))
			require.LessOrEqual(t, int(s.statistics[RestoreCount]), requestCount/newSettings(0).instanceConcurrency)
		})
	}
}

func TestMessagesDoNotDependOnTheUseOfTheCap(t *testing.T) {
	const rate, serviceCap = 5000, 500
	s := startSpreadScript(t, serviceCap)
	s.runPoissonLoad(rate, 2*time.Second, lightRequest)
	for _, percent := range []int{20, 50, 70, 90, 120} {
		template := lightRequest
		template.duration = time.Duration(percent) * time.Millisecond
		s.runPoissonLoad(rate, 500*time.Millisecond, template)
		messageCount := s.statistics[MessageCount]
		requests := s.runPoissonLoad(rate, 2*time.Second, template)
		messageRate, hostCount := int(s.statistics[MessageCount]-messageCount)/2, len(s.getSpread().ReadyHosts)
		t.Logf("%d%% of the cap on %d hosts: %d messages/s, p99 %v, %d refusals", percent, hostCount, messageRate, computeResultQuantile(requests, 0.99), countRefusals(requests))
		require.Less(t, computeResultQuantile(requests, 0.99), 2*template.duration)
		if percent <= 50 {
			require.Less(t, messageRate, 30*hostCount)
		}
		require.Less(t, messageRate, 6000, "rounds allow two grants per millisecond, and each grant two reports")
		require.Greater(t, len(requests)-countRefusals(requests), 2*rate*90/max(100, percent))
	}
}

func TestDeployOfASpreadKeepsItsLatency(t *testing.T) {
	s := startSpreadScript(t, 1000)
	s.runPoissonLoad(3000, 12*time.Second, lightRequest)
	before := computeResultQuantile(s.runPoissonLoad(3000, time.Second, lightRequest), 0.99)
	s.deployService(s.service, newSettings(1000))
	for range 5 {
		during := computeResultQuantile(s.runPoissonLoad(3000, time.Second, lightRequest), 0.99)
		t.Logf("p99 %v, from %v before the deploy", during, before)
		require.Less(t, during, 2*before)
	}
	require.True(t, s.service.isAcknowledged())
}

func TestSpreadOutlivesItsHome(t *testing.T) {
	s := startSpreadScript(t, 1000)
	s.runPoissonLoad(3000, 12*time.Second, lightRequest)
	s.isFaultFree = false
	s.cutPower(s.home.machine, s.home.crash, s.home.start)
	requests := s.runPoissonLoad(3000, 12*time.Second, lightRequest)
	require.NotSame(t, s.home, s.findHome(s.service))
	require.Zero(t, countRefusals(requests))
	require.Less(t, computeResultQuantile(requests, 0.999), 200*time.Millisecond)
}

func TestSpreadUsesHalfOfItsCapWithoutMessages(t *testing.T) {
	s := startSpreadScript(t, 1000)
	s.runPoissonLoad(5000, 2*time.Second, lightRequest)
	resumeAt := s.now + 3*time.Second
	s.interceptMessage = func(_ escrow.Envelope, deliver func()) bool {
		s.schedule(max(0, resumeAt-s.now), deliver)
		return true
	}
	slowRequest := lightRequest
	slowRequest.duration = 100 * time.Millisecond
	requests := s.runPoissonLoad(5000, 4*time.Second, slowRequest)
	s.waitForResults()
	require.Less(t, computeResultQuantile(requests, 1), 2*slowRequest.duration)
}

func TestServiceSpreadsOverItsReplicasWithoutControllers(t *testing.T) {
	s := startSpreadScript(t, 1000)
	s.store.hasPower = false
	s.runPoissonLoad(3000, 3*time.Second, lightRequest)
	requests := s.runPoissonLoad(3000, time.Second, lightRequest)
	s.store.hasPower = true
	require.Len(t, countByHost(requests), 3)
	require.Less(t, computeResultQuantile(requests, 0.99), 2*lightRequest.duration)
}

func TestHostJoinsSpreadOnlyAfterItsDownload(t *testing.T) {
	s := startSpreadScript(t, 1000)
	s.setDownloadDelay(1500 * time.Millisecond)
	requests := s.runPoissonLoad(3500, 3*time.Second, lightRequest)
	s.waitForResults()
	require.Greater(t, len(countByHost(requests)), 3)
	require.Less(t, computeResultQuantile(requests, 1), 500*time.Millisecond)
}

func TestHostJoinsAtMostTwoSpreadsPerCPU(t *testing.T) {
	s := startScriptWithOptions(t, newSettings(8), func(o *options) { o.hostCount = 4 })
	s.spillToHolder()
	for index, expected := range []failure.Code{failure.None, failure.NoCapacity} {
		s.service = s.createService(fmt.Sprint("other-", index), newSettings(8))
		s.waitUntil(time.Second, s.service.isAcknowledged)
		s.sendRequest()
		s.runFor(time.Second)
		require.Equal(t, expected, s.sendRequest().code)
	}
	s.setReplicasFull(false)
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

func TestHoldersKeepTheirSharesAfterASilence(t *testing.T) {
	s := startSpreadScript(t, 1000)
	s.runPoissonLoad(2000, 2*time.Second, lightRequest)
	resumeAt := s.now
	s.interceptMessage = func(_ escrow.Envelope, deliver func()) bool {
		s.schedule(max(0, resumeAt-s.now)+s.drawDuration(150*time.Millisecond), deliver)
		return true
	}
	for range 5 {
		for resumeAt = s.now + time.Second; s.now < resumeAt+time.Second && s.violation == nil; {
			s.runPoissonLoad(2000, time.Millisecond, lightRequest)
			require.Greater(t, min(s.standby.grantedSlots[0], s.replica.grantedSlots[0]), 50)
		}
	}
}
