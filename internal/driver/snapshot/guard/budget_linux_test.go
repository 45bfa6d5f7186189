package guard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContinuousCallsAreLimitedToAShareOfOneCore(t *testing.T) {
	const workTime, callCount = time.Millisecond, 350
	budget, startTime := newCPUBudget(), time.Now()
	for range callCount {
		runWithinBudget(budget, func() {
			for endTime := readThreadCPUTime() + workTime; readThreadCPUTime() < endTime; {
				continue
			}
		})
	}
	require.GreaterOrEqual(t, time.Since(startTime).Seconds(), (callCount*workTime-maxCPUBurst).Seconds()/minCoreShare)
}
