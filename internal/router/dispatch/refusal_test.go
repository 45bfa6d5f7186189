package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAGrowingQueueIsALastingOverload(t *testing.T) {
	for name, test := range map[string]struct {
		computeQueue func(seconds float64) (length, waitSeconds float64)
		// expectedSeconds is zero if the overload never counts as lasting.
		expectedSeconds float64
	}{
		"three times the capacity":   {func(s float64) (float64, float64) { return 200 * s, s * 2 / 3 }, 3},
		"slightly above it":          {func(s float64) (float64, float64) { return 10 * s, s / 20 }, 60},
		"a draining burst":           {func(s float64) (float64, float64) { return 10000 - 100*s, s }, 0},
		"a short, varying queue":     {func(s float64) (float64, float64) { return float64(3 + int(s)%4), 2 }, 0},
		"a closed loop":              {func(s float64) (float64, float64) { return 500, min(s, 5) }, 0},
		"a spread after two seconds": {func(s float64) (float64, float64) { return max(0, min(200*s, 500-50*s)), min(s, 2) }, 0},
	} {
		trend, detectionSeconds := queueTrend{graceEndTime: burstDuration}, 0.0
		for now := throttleInterval; now < 90*time.Second && detectionSeconds == 0; now += throttleInterval {
			length, waitSeconds := test.computeQueue(now.Seconds())
			if trend.checkIsLasting(int(length), time.Duration(waitSeconds*float64(time.Second)), now) {
				detectionSeconds = now.Seconds()
			}
		}
		require.InDelta(t, test.expectedSeconds, detectionSeconds, trendInterval.Seconds(), name)
	}
}
