package instances

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder/silence"
)

func TestSilenceCountsAsAHangOnlyWithEnoughEvidence(t *testing.T) {
	const never = time.Hour
	for name, test := range map[string]struct {
		silence silence.Period
		isBusy  bool
		// responseInterval is the time between late responses, each of which starts a new silence.
		responseInterval, expected time.Duration
	}{
		"deadlock":                     {silence.Period{TimeoutCount: 5, IgnoresClose: true}, false, never, minDeadlockDuration},
		"endless computation":          {silence.Period{TimeoutCount: 30, IgnoresClose: true}, true, never, maxSilenceDuration},
		"stalled asynchronous handler": {silence.Period{TimeoutCount: 30}, false, never, maxSilenceDuration},
		"few timeouts":                 {silence.Period{TimeoutCount: 4, IgnoresClose: true}, false, never, never},
		"abandoned long polls":         {silence.Period{TimeoutCount: 19}, false, never, never},
		"slow app":                     {silence.Period{TimeoutCount: 1000, IgnoresClose: true}, false, 14 * time.Second, never},
	} {
		t.Run(name, func(t *testing.T) {
			var health healthState
			elapsed := healthCheckInterval
			for ; elapsed < never && !health.addSilenceSample(test.silence, func() bool { return test.isBusy }); elapsed += healthCheckInterval {
				test.silence.Number = int64(elapsed / test.responseInterval)
			}
			require.Equal(t, test.expected, elapsed)
		})
	}
}
