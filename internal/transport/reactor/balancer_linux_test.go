package reactor

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sampleEqualLoops returns one interval of loopCount loops that each run iterations of iterationTime for busyFraction of the time.
func sampleEqualLoops(loopCount int, busyFraction float64, iterationTime time.Duration) loadSample {
	group, sample := &Group{}, loadSample{interval: BalanceInterval}
	for range loopCount {
		loop := &Loop{}
		for range int(busyFraction * float64(BalanceInterval/iterationTime)) {
			loop.load.addIteration(iterationTime)
		}
		group.loops = append(group.loops, loop)
	}
	group.sampleLoops(&sample, 0)
	return sample
}

func TestBalancerFollowsBatchSizeAndNotUtilizationAlone(t *testing.T) {
	for name, test := range map[string]struct {
		utilization     float64
		iterationTime   time.Duration
		connectionCount int
		peerPercent     int
		expected        int
	}{
		"saturated":                 {0.99, time.Millisecond, 0, 0, 32},
		"busy with small batches":   {0.99, 20 * time.Microsecond, 0, 0, 1},
		"efficient with spare time": {0.75, 200 * time.Microsecond, 0, 0, 4},
		"rare long iterations":      {0.1, time.Millisecond, 0, 0, 1},
		"many quiet streams":        {0.01, 20 * time.Microsecond, 2 * connectionsPerLoop, 0, 3},
		"saturated peer":            {0.1, 20 * time.Microsecond, 0, 95, 32},
		"busy peer":                 {0.1, 20 * time.Microsecond, 0, 70, 4},
	} {
		var b balancer
		activeCount := 4
		for range 100 {
			sample := sampleEqualLoops(activeCount, test.utilization, test.iterationTime)
			sample.connectionCount = test.connectionCount
			sample.maxPeerBusyTime = BalanceInterval * time.Duration(test.peerPercent) / 100
			sample.peerBusyTime = sample.maxPeerBusyTime * time.Duration(activeCount)
			activeCount = min(32, b.computeActiveCount(activeCount, sample))
		}
		require.Equal(t, test.expected, activeCount, name)
	}
}

func TestLoadThatFitsOneLoopReturnsToItAfterAStall(t *testing.T) {
	var b balancer
	activeCount := 1
	for range growIntervalCount {
		activeCount = b.computeActiveCount(activeCount, sampleEqualLoops(1, 1, BalanceInterval))
	}
	require.Equal(t, 2, activeCount)
	// The same requests, as measured on one loop and on two.
	samples := map[int]loadSample{1: sampleEqualLoops(1, 0.82, 120*time.Microsecond), 2: sampleEqualLoops(2, 0.6, 80*time.Microsecond)}
	for range shrinkDelay / BalanceInterval {
		activeCount = b.computeActiveCount(activeCount, samples[activeCount])
	}
	for range 100 {
		require.Equal(t, 1, activeCount)
		activeCount = b.computeActiveCount(activeCount, samples[activeCount])
	}
}

func TestBriefPeaksDoNotKeepALoopActive(t *testing.T) {
	var b balancer
	activeCount := 2
	for index := range 20 {
		activeCount = b.computeActiveCount(activeCount, sampleEqualLoops(2, []float64{0.3, 0.3, 0.8}[index%3], 200*time.Microsecond))
	}
	require.Equal(t, 1, activeCount)
}

func TestActivatingALoopMovesOnlyItsShareOfKeys(t *testing.T) {
	loops, random, movedCount := startLoops(t, 4), rand.New(rand.NewPCG(1, 2)), 0
	for range 10_000 {
		key := random.Uint64()
		loops[0].group.activeCount.Store(3)
		previous := loops[0].SelectActiveLoop(key)
		loops[0].group.activeCount.Store(4)
		if current := loops[0].SelectActiveLoop(key); current != previous {
			require.Equal(t, 3, current.Index())
			movedCount++
		}
	}
	require.InDelta(t, 2500, movedCount, 200)
}

func TestLoopWithASaturatedPeerTakesNoKeysUntilThatRecovers(t *testing.T) {
	group, random := &Group{}, rand.New(rand.NewPCG(1, 2))
	group.loops = []*Loop{{group: group}, {group: group, index: 1}}
	group.activeCount.Store(2)
	first := group.loops[0]
	countKeysAfterReports := func(peerPercent int) (keyCount int) {
		for range keyShareCount {
			first.now += BalanceInterval
			first.ReportPeerUtilization(peerPercent)
			sample := loadSample{interval: BalanceInterval}
			group.sampleLoops(&sample, first.now)
			if peerPercent == 100 {
				require.Equal(t, 2, group.balancer.computeActiveCount(2, sample))
			}
			divertKeys(group.loops)
		}
		for range 10_000 {
			if first.SelectActiveLoop(random.Uint64()) == first {
				keyCount++
			}
		}
		return keyCount
	}
	require.Less(t, countKeysAfterReports(100), 100)
	require.InDelta(t, 5000, countKeysAfterReports(70), 300)
}

func TestBusyLoopReportsWhileAnyLoopHasRoom(t *testing.T) {
	group := &Group{loops: []*Loop{{}, {}, {}, {}}}
	for busyCount, expectedPercent := range map[int]int{3: 100, 4: 0} {
		for _, loop := range group.loops[:busyCount] {
			loop.load.busyTime.Store(int64(2 * BalanceInterval)) // one long iteration
		}
		for range 2 {
			group.sampleLoops(&loadSample{interval: BalanceInterval}, 0)
			require.Equal(t, expectedPercent, group.loops[0].GetImbalancedUtilization())
		}
	}
}

func TestBusyLoopsLeaveTheRuntimeItsTimersSocketsAndCollector(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	group, err := NewGroup(2)
	require.NoError(t, err)
	defer group.Close()
	loops := group.Loops()
	var postBack func(index int)
	postBack = func(index int) { loops[index].Post(func() { postBack(1 - index) }) }
	postBack(0)

	local, remote := connectPair(t)
	defer local.Close()
	for range 20 {
		time.AfterFunc(time.Millisecond, func() { _, _ = local.Write([]byte{1}) })
		_, err := remote.Read(make([]byte, 1))
		require.NoError(t, err)
		runtime.GC()
	}
}
