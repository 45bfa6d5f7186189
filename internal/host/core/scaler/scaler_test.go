package scaler

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sampleInterval = 100 * time.Millisecond

type fixture struct {
	Scaler
	now time.Duration
}

func newFixture() *fixture { return &fixture{Scaler: Scaler{ShrinkDelay: 10 * time.Second}} }

func (f *fixture) addSamples(count int, sample Sample) (target Target) {
	sample.Duration, sample.AcceptedCount = sampleInterval, sample.ReadyCount
	sample.CPUTime = cmp.Or(sample.CPUTime, time.Duration(sample.BusyHosts*float64(sampleInterval)))
	for range count {
		f.now += sampleInterval
		target = f.AddSample(sample, Limits{Cap: 1000, ReplicaCount: 3, SlotsPerHost: 160}, f.now)
	}
	return target
}

func TestHostCountOfSteadyLoad(t *testing.T) {
	for name, test := range map[string]struct {
		sample   Sample
		expected int
	}{
		"idle":                   {Sample{ReadyCount: 1}, 1},
		"at the target":          {Sample{ReadyCount: 8, BusyHosts: 4, ArrivalRate: 900, AdmissionRate: 900, Demand: 50}, 8},
		"three times capacity":   {Sample{ReadyCount: 2, BusyHosts: 2, ArrivalRate: 3000, AdmissionRate: 1000, Demand: 50}, 12},
		"backlog":                {Sample{ReadyCount: 2, BusyHosts: 2, ArrivalRate: 1000, AdmissionRate: 1000, Backlog: 500}, 8},
		"flood above the cap":    {Sample{ReadyCount: 1, BusyHosts: 0.05, ArrivalRate: 1e5, AdmissionRate: 100, Demand: 50}, 1},
		"growth factor":          {Sample{ReadyCount: 1, BusyHosts: 1, ArrivalRate: 1e5, AdmissionRate: 100, Backlog: 1e4}, 16},
		"one CPU-bound request":  {Sample{ReadyCount: 1, BusyHosts: 1, Demand: 1}, 1},
		"idle background thread": {Sample{ReadyCount: 4, BusyHosts: 4}, 1},
		"idle streams":           {Sample{ReadyCount: 1, Demand: 700}, 5},
	} {
		require.Equal(t, test.expected, newFixture().addSamples(3, test.sample).MinCount, name)
	}
}

func TestGrowsAfterThreeSamplesAndShrinksAfterTheDelay(t *testing.T) {
	f, flood := newFixture(), Sample{ReadyCount: 1, BusyHosts: 1, ArrivalRate: 5000, AdmissionRate: 1000, Demand: 50}
	require.Equal(t, 3, f.addSamples(2, flood).MinCount)
	require.Equal(t, 10, f.addSamples(1, flood).MinCount)
	require.Equal(t, Target{MinCount: 1, MaxCount: 10}, f.addSamples(99, Sample{ReadyCount: 10}))
	require.False(t, f.IsIdle())
	require.Equal(t, 1, f.addSamples(1, Sample{ReadyCount: 10}).MaxCount)
	require.True(t, f.IsIdle())
}

func TestOverloadNeedsBusyCPUsDelayAndNoFurtherHost(t *testing.T) {
	closedLoop := Sample{ReadyCount: 2, BusyHosts: 2, ArrivalRate: 1000, AdmissionRate: 1000, Backlog: 300, Demand: 50}
	flood, shedFlood := closedLoop, closedLoop
	flood.ArrivalRate, flood.Backlog, flood.CanGrow = 3000, 2000, true
	shedFlood.ArrivalRate, shedFlood.Backlog = 3000, 150

	f := newFixture()
	require.False(t, f.addSamples(100, closedLoop).IsOverloaded)
	require.False(t, f.addSamples(10, flood).IsOverloaded)
	flood.CanGrow = false
	require.True(t, f.addSamples(1, flood).IsOverloaded)
	require.True(t, f.addSamples(100, shedFlood).IsOverloaded)
	require.True(t, f.addSamples(9, Sample{ReadyCount: 2}).IsOverloaded)
	require.False(t, f.addSamples(1, Sample{ReadyCount: 2}).IsOverloaded)
}

func TestWaitingBehindOtherWorkIsNoOverload(t *testing.T) {
	stalled := Sample{ReadyCount: 3, BusyHosts: 3, CPUTime: 3 * time.Millisecond, ArrivalRate: 60, AdmissionRate: 5, Backlog: 50, Demand: 20}
	require.False(t, newFixture().addSamples(50, stalled).IsOverloaded)
}

func TestDivideSlotsIsExhaustiveAndMaxMinFair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for rotation := range 2000 {
		slotCount, claims := random.IntN(300), make([]Claim, 1+random.IntN(9))
		totalDemand, totalShare := 0, 0
		for index := range claims {
			claims[index] = Claim{Demand: random.IntN(60), MaxSpare: slotCount}
			totalDemand += claims[index].Demand
		}
		DivideSlots(slotCount, claims, rotation)
		for _, claim := range claims {
			totalShare += claim.Share
			for _, other := range claims {
				if totalDemand <= slotCount {
					require.InDelta(t, claim.Share-claim.Demand, other.Share-other.Demand, 1, claims)
				} else if claim.Share < claim.Demand {
					require.LessOrEqual(t, other.Share, min(other.Demand, claim.Share+1), claims)
				}
			}
		}
		require.Equal(t, slotCount, totalShare)
	}
}

func TestDivideSlotsRotatesAScarceSlot(t *testing.T) {
	for rotation := range 4 {
		claims := []Claim{{Demand: 5}, {Demand: 1}}
		DivideSlots(1, claims, rotation)
		require.Equal(t, 1, claims[rotation%2].Share)
	}
}

func TestCandidatesAlternateBetweenZones(t *testing.T) {
	var candidates []Candidate
	for index := range 60 {
		candidates = append(candidates, Candidate{Name: fmt.Sprint("host-", index), Zone: fmt.Sprint(min(index/10, 2))})
	}
	firstNames := map[string]bool{}
	for index := range 20 {
		SortCandidates(fmt.Sprint("service-", index), candidates)
		countByZone := map[string]int{}
		for _, candidate := range candidates[:12] {
			countByZone[candidate.Zone]++
		}
		require.Equal(t, map[string]int{"0": 4, "1": 4, "2": 4}, countByZone)
		firstNames[candidates[0].Name] = true
	}
	require.Greater(t, len(firstNames), 10, "services must prefer different hosts")
}

func TestSharesPreferExistingInstances(t *testing.T) {
	for _, test := range []struct{ instanceCounts, demands, expected [3]int }{
		{[3]int{1, 1, 1}, [3]int{}, [3]int{334, 333, 333}},
		{[3]int{10, 1, 1}, [3]int{}, [3]int{800, 100, 100}},
		{[3]int{6, 3, 3}, [3]int{600, 600, 600}, [3]int{400, 300, 300}},
		{[3]int{10, 1, 1}, [3]int{0, 150, 0}, [3]int{750, 150, 100}},
	} {
		claims := make([]Claim, 3)
		for index := range claims {
			claims[index] = Claim{Demand: test.demands[index], MaxSpare: 1000, InstanceCount: test.instanceCounts[index]}
		}
		LimitInstances(1000, 100, 0, claims)
		DivideSlots(1000, claims, 0)
		require.Equal(t, test.expected, [3]int{claims[0].Share, claims[1].Share, claims[2].Share})
	}
}

func TestBackgroundThreadDoesNotGrowASpread(t *testing.T) {
	for _, utilization := range []float64{0.55, 1} { // hosts with two cores and with one
		f, hostCount := newFixture(), 1
		for range 600 {
			sample := Sample{ReadyCount: hostCount, BusyHosts: utilization * float64(hostCount), ArrivalRate: 200, AdmissionRate: 200, Demand: 60}
			hostCount = f.addSamples(1, sample).MaxCount
		}
		require.LessOrEqual(t, hostCount, 3)
	}
}

func TestSpreadFollowsARisingRateWithoutBacklog(t *testing.T) {
	f, hostCount := newFixture(), 1
	for rate := 400.0; rate < 10_000; rate *= 1.01 {
		sample := Sample{ReadyCount: hostCount, BusyHosts: rate / 1000, ArrivalRate: rate, AdmissionRate: rate, Demand: 60}
		hostCount = f.addSamples(1, sample).MaxCount
		require.Less(t, sample.BusyHosts, 0.55*float64(hostCount))
	}
}

func TestBacklogOfAnEndedBurstIsNoOverload(t *testing.T) {
	require.False(t, newFixture().addSamples(10, Sample{ReadyCount: 3, BusyHosts: 1.3, AdmissionRate: 2500, Backlog: 4600, Demand: 660}).IsOverloaded)
}

func TestBacklogAboveTheCapStartsNoSurplusInstance(t *testing.T) {
	for backlog, expectedShare := range map[int]int{0: 404, 3000: 400} {
		claims := []Claim{{Demand: 404, InstanceCount: 4}, {Demand: 250, InstanceCount: 4}, {Demand: 250, InstanceCount: 4}}
		LimitInstances(1000, 100, backlog, claims)
		DivideSlots(1000, claims, 0)
		require.Equal(t, expectedShare, claims[0].Share)
	}
}
