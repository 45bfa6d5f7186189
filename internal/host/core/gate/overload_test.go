package gate

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGoodputAtThreeTimesCapacity(t *testing.T) {
	for _, test := range []struct {
		cpuCount    int
		concurrency uint32
		request     cost
	}{
		{1, 100, cost{cpuTime: 5 * time.Millisecond}},
		{1, 100, cost{cpuTime: 200 * time.Millisecond}},
		{1, 100, cost{5 * time.Millisecond, 10 * time.Millisecond}},
		{1, 100, cost{5 * time.Millisecond, 300 * time.Millisecond}},
		{4, 100, cost{cpuTime: 20 * time.Millisecond}},
		{4, 1, cost{cpuTime: 20 * time.Millisecond}},
	} {
		for _, clientTimeout := range []time.Duration{time.Second, time.Minute} {
			t.Run(fmt.Sprint(test, clientTimeout), func(t *testing.T) {
				t.Parallel()
				m := newCPUModel(t, test.cpuCount, test.concurrency)
				m.requestCost, m.clientTimeout = test.request, clientTimeout
				capacity, start := float64(test.cpuCount)/test.request.cpuTime.Seconds(), m.now
				m.sendPoisson(3*capacity, 12*time.Second, false)
				require.GreaterOrEqual(t, m.computeGoodput(start+2*time.Second, m.now), 0.9*capacity)
				require.Less(t, computeQuantile(m.refused, 0.9), 200*time.Millisecond)
				require.LessOrEqual(t, len(m.running), 16*test.cpuCount)
			})
		}
	}
}

func TestStolenTimeDoesNotLiftTheLimit(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.requestCost, m.stolenTime = cost{cpuTime: 100 * time.Millisecond}, 25*time.Millisecond
	m.sendPoisson(30, 20*time.Second, false)
	require.Less(t, computeQuantile(m.served, 0.9), 700*time.Millisecond)
}

// Requests that have queued in a router for most of their timeout are abandoned just after their delivery.
func TestAbandonedRequestsBuildNoBacklog(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.requestCost, m.clientTimeout = cost{cpuTime: 50 * time.Millisecond}, 20*time.Millisecond
	m.sendPoisson(200, 2*time.Second, false)
	m.clientTimeout = time.Second
	m.sendPoisson(60, 3*time.Second, false)
	require.GreaterOrEqual(t, m.computeGoodput(m.now-2*time.Second, m.now), 18.0)
}

func TestLongPollsAreNotLimited(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.requestCost = cost{time.Millisecond, 4 * time.Second}
	m.sendPoisson(200, 6*time.Second, false)
	m.runUntilAllEnded()
	require.Empty(t, m.refused)
	require.Less(t, computeQuantile(m.served, 1), m.requestCost.sleepTime+50*time.Millisecond)
}

func TestBurstOfCheapRequestsIsNotReturned(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.requestCost = cost{sleepTime: time.Second}
	for range 2 { // dormant, then idle
		for range 100 {
			m.sendRequest(false)
		}
		m.runUntilAllEnded()
		m.advanceClock(5 * time.Second)
	}
	require.Len(t, m.served, 200)
	require.Len(t, m.running, 1)
}

func TestLightTrafficIsNotSampled(t *testing.T) {
	f := newFixture(t, 10, 10)
	for range minSampledRequestCount - 1 {
		f.Release(f.acquireLease(Request{}).Lease, Completed, f.now)
		f.advanceClock(time.Second)
	}
	require.Empty(t, f.output.Samples)
	f.requireDormant()
}

func TestAnsweredStreamsLeaveTheLimit(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.config.InstanceBurstSize = 1
	stream := f.acquireLease(Request{})
	require.Zero(t, f.acquireOne().Revision, "the router must count a request that can be returned")
	f.MarkAnswered(stream.Lease, f.now)
	require.Equal(t, Leased, f.takeDecisions()[0].Status)
	f.Release(stream.Lease, Completed, f.now)
	require.Equal(t, Pending, f.acquireOne().Status)
}

func TestWakesAtThreeTimesCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		restoreTime, firstRequestTime, clientTimeout time.Duration
		isBoot                                       bool
	}{
		"clones":               {10 * time.Millisecond, 10 * time.Millisecond, time.Second, false},
		"costly first request": {5 * time.Millisecond, 75 * time.Millisecond, time.Second, false},
		"boots":                {800 * time.Millisecond, 5 * time.Millisecond, 10 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newCPUModel(t, 1, 100)
			m.restoreCost.cpuTime, m.requestCost.cpuTime, m.clientTimeout, m.isBoot = test.restoreTime, test.firstRequestTime, test.clientTimeout, test.isBoot
			wakeTime, start := test.restoreTime+test.firstRequestTime, m.now
			m.sendPoisson(3/wakeTime.Seconds(), max(8*time.Second, 60*wakeTime), true)
			require.GreaterOrEqual(t, m.computeGoodput(start+2*time.Second, m.now), 0.9/wakeTime.Seconds())
			require.Zero(t, computeQuantile(m.refused, 1))

			end := m.now
			m.runUntilAllEnded()
			require.Less(t, m.now-end, max(time.Second, 8*wakeTime))
			m.served = nil
			m.sendRequest(true)
			m.runUntilAllEnded()
			require.InEpsilon(t, wakeTime, m.served[0].duration, 0.1)
		})
	}
}

func TestBurstOfWakesIsQueued(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.restoreCost.cpuTime = 20 * time.Millisecond
	m.sendPoisson(400, 400*time.Millisecond, true)
	m.runUntilAllEnded()
	require.Empty(t, m.refused)
	require.Greater(t, len(m.served), 100)
}

func TestStallOfWakesIsNoOverload(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	for range 5 {
		m.foreignThreadCount = 100
		m.sendPoisson(15, 2*time.Second, true)
		m.foreignThreadCount = 0
		m.sendPoisson(15, time.Second, true)
	}
	require.Empty(t, m.refused)
}

func TestWakesThatUseNoCPUDoNotDelayOthers(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.restoreCost, m.isBoot = cost{time.Millisecond, 3 * time.Second}, true
	m.sendPoisson(25, 4*time.Second, true)
	m.runUntilAllEnded()
	require.Empty(t, m.refused)
	require.Less(t, computeQuantile(m.served, 1), m.restoreCost.sleepTime+100*time.Millisecond)
}

func TestBackgroundThreadDoesNotLimitRequests(t *testing.T) {
	for _, sleepTime := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 300 * time.Millisecond} {
		for _, rate := range []float64{20, 200} {
			for _, startsLater := range []bool{false, true} {
				t.Run(fmt.Sprint(sleepTime, rate, startsLater), func(t *testing.T) {
					t.Parallel()
					m := newCPUModel(t, 1, 100)
					m.requestCost, m.hasSpinningThread = cost{sleepTime: sleepTime}, !startsLater
					m.sendPoisson(rate, 5*time.Second, false)
					m.hasSpinningThread, m.served, m.refused = true, nil, nil
					m.sendPoisson(rate, 10*time.Second, false)
					require.LessOrEqual(t, len(m.refused), len(m.served)/100)
					require.Less(t, computeQuantile(m.served, 0.95), sleepTime*3/2)
				})
			}
		}
	}
}

func TestLongPollsBesideABackgroundThreadDoNotBlockRequests(t *testing.T) {
	for _, pollsPerSecond := range []int{1, 5} {
		m := newCPUModel(t, 1, 100)
		m.hasSpinningThread = true
		for second := range 20 {
			if second == 3 {
				m.served, m.refused = nil, nil
			}
			m.requestCost = cost{sleepTime: 8 * time.Second}
			for range pollsPerSecond + 1 {
				m.sendRequest(false)
			}
			for range 200 * time.Millisecond / modelStep {
				m.runStep()
			}
			m.requestCost = cost{sleepTime: 5 * time.Millisecond}
			m.sendPoisson(20, 800*time.Millisecond, false)
		}
		require.Empty(t, m.refused)
		require.Less(t, computeQuantile(m.served, 0.7), 10*time.Millisecond)
	}
}

func TestOverloadBesideABackgroundThreadIsLimited(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.requestCost, m.hasSpinningThread, m.clientTimeout = cost{cpuTime: 50 * time.Millisecond}, true, time.Second
	m.sendPoisson(60, 10*time.Second, false)
	require.GreaterOrEqual(t, m.computeGoodput(m.now-8*time.Second, m.now), 18.0)
	require.Less(t, computeQuantile(m.served, 0.9), 250*time.Millisecond)
}

func TestWakeOverloadOfOneProjectSparesOthers(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.restoreCost.cpuTime = 100 * time.Millisecond
	isNeighborStartTime := map[time.Duration]bool{}
	for index := range 60 {
		m.project = "overloaded"
		m.sendPoisson(30, time.Duration(m.random.ExpFloat64()*float64(500*time.Millisecond)), true)
		m.project, isNeighborStartTime[m.now] = fmt.Sprint("neighbor-", index%10), true
		m.sendRequest(true)
		m.runStep()
	}
	m.runUntilAllEnded()
	isOverloadedProject := func(result modelResult) bool { return !isNeighborStartTime[result.startTime] }
	require.Greater(t, len(m.refused), len(m.served))
	require.Empty(t, slices.DeleteFunc(m.refused, isOverloadedProject))
	require.Less(t, computeQuantile(slices.DeleteFunc(m.served, isOverloadedProject), 1), time.Second)
}

func TestIdleInstanceRecoversFromAbandonedRequests(t *testing.T) {
	m := newCPUModel(t, 1, 100)
	m.SetGrant(m.service, Grant{Slots: 100, Signals: Signals{IsSpread: true}}, m.now)
	m.requestCost, m.clientTimeout = cost{sleepTime: 15 * time.Millisecond}, time.Second
	m.sendRequest(false)
	m.runUntilAllEnded()
	for range 2 {
		m.Release(m.acquireLease(Request{}).Lease, Aborted, m.now)
	}
	m.sendPoisson(1, 5*time.Second, false)
	require.Empty(t, m.refused)
}

func TestOnlyAnInstanceThatUsesTheCPULosesWeight(t *testing.T) {
	for _, competitorCount := range []int{0, 9} {
		m := newCPUModel(t, 1, 100)
		m.config.MaxParallelRestores, m.requestCost = 100, cost{cpuTime: time.Second}
		for range competitorCount + 1 {
			m.sendRequest(true)
		}
		m.sendPoisson(200, time.Second, false)
		require.NotEmpty(t, m.refused)
		require.Equal(t, competitorCount == 0, m.instances[m.lastInstance].sampling.isOverloaded)
	}
}
