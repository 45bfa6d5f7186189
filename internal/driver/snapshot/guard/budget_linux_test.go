package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContinuousCallsAreLimitedToAShareOfOneCore(t *testing.T) {
	const workTime, callCount = time.Millisecond, 350
	budget, startTime := newCPUBudget(0), time.Now()
	for range callCount {
		runWithinBudget(budget, func() {
			for endTime := readThreadCPUTime() + workTime; readThreadCPUTime() < endTime; {
				continue
			}
		})
	}
	require.GreaterOrEqual(t, time.Since(startTime).Seconds(), (callCount*workTime-maxCPUBurst).Seconds()/minCoreShare)
}

func TestBudgetFollowsTheCPULimitOfTheApp(t *testing.T) {
	for coreCount, expectedDelay := range map[float64]time.Duration{2: maxCPUBurst / 2, 0.5: 2 * maxCPUBurst, 0.1: 4 * maxCPUBurst} {
		budget, now := newCPUBudget(coreCount), time.Now()
		budget.ReserveN(now, int(maxCPUBurst))
		require.Equal(t, expectedDelay, budget.ReserveN(now, int(maxCPUBurst)).DelayFrom(now))
	}
}
