package gcpacer

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPercentFollowsTheCycleIntervalWithinTheHeadroom(t *testing.T) {
	for name, test := range map[string]struct {
		percent, liveMegabytes, expectedPercent int
		interval                                time.Duration
	}{
		"frequent cycles":       {100, 10, 200, time.Second},
		"rare cycles":           {400, 10, 400, 30 * time.Second},
		"idle process":          {400, 10, 100, 2 * time.Minute},
		"headroom exhausted":    {400, 10, 400, time.Second},
		"live heap has grown":   {800, 30, 200, 30 * time.Second},
		"heap above headroom":   {100, 500, 100, time.Second},
		"heap below the lowest": {1600, 1, 1600, time.Second},
	} {
		p := pacer{maxHeadroomBytes: 64 << 20, percent: test.percent}
		require.Equal(t, test.expectedPercent, p.computePercent(test.interval, test.liveMegabytes<<20), name)
	}
}

func TestRepeatedCyclesRaiseGOGC(t *testing.T) {
	t.Setenv("GOGC", "")
	Start(64 << 20)
	require.Eventually(t, func() bool {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64() >= 4*defaultPercent
	}, 30*time.Second, time.Millisecond)
}
