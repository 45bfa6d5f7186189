package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	overloadedHostCount = 6
	// An overload is measured from settlingTime on.
	settlingTime, overloadDuration = 2 * time.Second, 8 * time.Second
)

var (
	clientTimeouts = []time.Duration{time.Second, 5 * time.Second, time.Minute}
	lightProfile   = requestProfile{cpuTime: time.Millisecond, waitTime: 20 * time.Millisecond}
)

var overloadedApps = []struct {
	name string
	requestProfile
	isSingleThreaded bool
}{
	{"cpu-bound", requestProfile{cpuTime: 20 * time.Millisecond}, false},
	{"single-threaded", requestProfile{cpuTime: 10 * time.Millisecond, waitTime: 10 * time.Millisecond}, true},
	{"long-polling", requestProfile{cpuTime: 10 * time.Millisecond, waitTime: 300 * time.Millisecond}, true},
	{"streaming", requestProfile{cpuTime: 20 * time.Millisecond, waitTime: 50 * time.Millisecond, streamDuration: 3 * time.Second}, false},
}

// runForEachApp passes the rate at which the app uses all CPUs.
func runForEachApp(t *testing.T, test func(t *testing.T, s *script, clients *traffic, capacity float64)) {
	t.Parallel()
	for _, app := range overloadedApps {
		for _, timeout := range clientTimeouts {
			t.Run(fmt.Sprint(app.name, "/", timeout), func(t *testing.T) {
				t.Parallel()
				s := startCPUScript(t, overloadedHostCount, 1, 2000)
				s.service.app.isSingleThreaded = app.isSingleThreaded
				test(t, s, s.newTraffic(s.service, app.requestProfile, timeout), overloadedHostCount/app.cpuTime.Seconds())
			})
		}
	}
}

// finishOverload returns the period to measure.
func (s *script) finishOverload() (startTime, endTime time.Duration) {
	startTime = s.now
	s.runFor(overloadDuration)
	s.waitForResults()
	return startTime + settlingTime, startTime + overloadDuration
}

func TestGoodputOfOneServiceAtThreeTimesCapacity(t *testing.T) {
	runForEachApp(t, func(t *testing.T, s *script, clients *traffic, capacity float64) {
		clients.startPoisson(3*capacity, overloadDuration)
		summary := clients.summarizePeriod(s.finishOverload())
		t.Logf("%s: %.0f%% of capacity: %v", t.Name(), 100*summary.goodput/capacity, summary)
		assert.GreaterOrEqual(t, summary.goodput, 0.9*capacity)
		assert.LessOrEqual(t, summary.refusalP99, 200*time.Millisecond)
		assert.Zero(t, summary.cutCount)
	})
}

func TestGoodputOfClosedLoopClients(t *testing.T) {
	runForEachApp(t, func(t *testing.T, s *script, clients *traffic, capacity float64) {
		// Without refusals, each request would wait for 1.5 s.
		clients.startClosedLoop(int(capacity*(1.5+(clients.waitTime+clients.streamDuration).Seconds())), overloadDuration)
		summary := clients.summarizePeriod(s.finishOverload())
		t.Logf("%s: %.0f%% of capacity: %v", t.Name(), 100*summary.goodput/capacity, summary)
		assert.GreaterOrEqual(t, summary.goodput, 0.9*capacity)
		assert.Zero(t, summary.cutCount)
	})
}

func (s *script) addService(key string) *serviceHistory {
	service := s.createService(key, newSettings(1000))
	service.app = s.service.app
	s.waitUntilHealthy()
	return service
}

func TestGoodputOfTheClusterAtThreeTimesCapacity(t *testing.T) {
	t.Parallel()
	for _, timeout := range clientTimeouts {
		const hostCount = 12
		s := startCPUScript(t, hostCount, 1, 1000)
		var loads []*traffic
		for index := range maxServiceCount - 1 {
			app, service := overloadedApps[index%len(overloadedApps)], s.addService(fmt.Sprint("busy-", index))
			service.app.isSingleThreaded = app.isSingleThreaded
			loads = append(loads, s.newTraffic(service, app.requestProfile, timeout))
		}
		for _, clients := range loads {
			clients.startPoisson(3*hostCount/clients.cpuTime.Seconds()/float64(len(loads)), overloadDuration)
		}
		startTime, endTime := s.finishOverload()
		usefulCores, allClients := 0.0, &traffic{timeout: timeout}
		for _, clients := range loads {
			summary := clients.summarizePeriod(startTime, endTime)
			t.Log(clients.service.key, summary)
			assert.GreaterOrEqual(t, summary.goodput*clients.cpuTime.Seconds(), 0.5, "cores of %s", clients.service.key)
			usefulCores += summary.goodput * clients.cpuTime.Seconds()
			allClients.sent = append(allClients.sent, clients.sent...)
		}
		summary := allClients.summarizePeriod(startTime, endTime)
		t.Logf("timeout %v: %.0f%% of capacity: %v", timeout, 100*usefulCores/hostCount, summary)
		assert.LessOrEqual(t, summary.refusalP99, 200*time.Millisecond)
		assert.Zero(t, summary.cutCount)
		assert.GreaterOrEqual(t, usefulCores, 0.85*hostCount)
	}
}

// A host gives a starved instance no sibling, so the service is never runnable on more than one of its cores.
func TestOverloadOnLargeHostsThatOtherServicesFill(t *testing.T) {
	t.Parallel()
	for _, coreCount := range []int{1, 8, 64} {
		s := startCPUScript(t, overloadedHostCount, coreCount, 2000)
		for _, h := range s.hosts {
			h.cpu.otherWeight = float64(5*coreCount - 1) // leaves an instance a fifth of a core
		}
		clients := s.newTraffic(s.service, requestProfile{cpuTime: 2 * time.Millisecond}, time.Minute)
		capacity := overloadedHostCount / 5.0 / clients.cpuTime.Seconds()
		clients.startPoisson(3*capacity, overloadDuration)
		summary := clients.summarizePeriod(s.finishOverload())
		t.Logf("%d cores: %.0f%% of capacity: %v", coreCount, 100*summary.goodput/capacity, summary)
		assert.GreaterOrEqual(t, summary.goodput, 0.9*capacity, "%d cores", coreCount)
		assert.LessOrEqual(t, summary.responseP99, time.Second, "%d cores", coreCount)
		assert.LessOrEqual(t, summary.refusalP99, 200*time.Millisecond, "%d cores", coreCount)
	}
}

func TestGoodputOfCostlyServicesWithShortTimeouts(t *testing.T) {
	t.Parallel()
	const hostCount, cpuTime = 21, 70 * time.Millisecond
	s, capacity := startCPUScript(t, hostCount, 1, 1000), hostCount/cpuTime.Seconds()
	var loads []*traffic
	for index := range maxServiceCount - 1 {
		loads = append(loads, s.newTraffic(s.addService(fmt.Sprint("busy-", index)), requestProfile{cpuTime: cpuTime}, time.Second))
	}
	for index, clients := range loads { // Zipf's law, with a sum of 3.1 times the capacity
		clients.startPoisson(1.2*capacity/float64(index+1), overloadDuration)
	}
	startTime, endTime := s.finishOverload()
	goodput := 0.0
	for _, clients := range loads {
		goodput += clients.summarizePeriod(startTime, endTime).goodput
	}
	assert.GreaterOrEqual(t, goodput, 0.9*capacity)
}

func TestGoodputOfLongPollsBelowCapacityIsComplete(t *testing.T) {
	t.Parallel()
	s := startCPUScript(t, overloadedHostCount, 1, 5000)
	clients := s.newTraffic(s.service, requestProfile{cpuTime: time.Millisecond, waitTime: 15 * time.Second}, time.Minute)
	clients.startPoisson(300, overloadDuration)
	s.finishOverload()
	for _, sent := range clients.sent {
		if sent.deliveryCount == 0 || sent.latency > 500*time.Millisecond {
			t.Fatalf("request %d ended with %v, and waited %v for its lease", sent.id, sent.code, sent.latency)
		}
	}
}

func TestGoodputOfANeighborOfAnOverloadIsComplete(t *testing.T) {
	t.Parallel()
	s := startCPUScript(t, overloadedHostCount, 1, 1000)
	neighbor := s.newTraffic(s.addService("neighbor"), lightProfile, time.Second)
	neighbor.startPoisson(100, 2*overloadDuration)
	s.runFor(overloadDuration)
	s.newTraffic(s.service, overloadedApps[0].requestProfile, time.Second).startPoisson(900, overloadDuration)
	startTime, endTime := s.finishOverload()
	before, during := neighbor.summarizePeriod(startTime-overloadDuration, endTime-overloadDuration), neighbor.summarizePeriod(startTime-settlingTime, endTime)
	t.Logf("before: %v; during: %v", before, during)
	assert.Zero(t, during.refusalCount+during.timeoutCount)
	assert.LessOrEqual(t, during.responseP99, 2*before.responseP99)
}

func TestSpreadAvoidsADegradedZone(t *testing.T) {
	t.Parallel()
	for name, degradeHost := range map[string]func(*host){
		"lossy": func(h *host) { h.segmentLossProbability = 0.02 },
		"slow":  func(h *host) { h.cpu.speed = 0.25 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startCPUScript(t, 24, 1, 1000)
			clients := s.newTraffic(s.service, requestProfile{cpuTime: 4 * time.Millisecond, waitTime: 20 * time.Millisecond}, 5*time.Second)
			clients.startPoisson(1500, 3*overloadDuration)
			s.runFor(overloadDuration)
			for _, h := range s.hosts {
				if s.store.current.findNode(h.name).Zone == "zone-0" {
					degradeHost(h)
					s.repairs = append(s.repairs, func() { h.segmentLossProbability = 0 })
				}
			}
			faultTime := s.now
			s.runFor(overloadDuration) // so that routers also return to the zone
			_, endTime := s.finishOverload()
			before, during := clients.summarizePeriod(faultTime-overloadDuration+settlingTime, faultTime), clients.summarizePeriod(faultTime+settlingTime, endTime)
			t.Logf("%s: before: %v; during: %v", name, before, during)
			assert.Zero(t, during.refusalCount+during.timeoutCount)
			assert.LessOrEqual(t, during.responseP99, 2*before.responseP99)
		})
	}
}
