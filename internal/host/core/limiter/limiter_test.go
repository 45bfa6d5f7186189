package limiter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Time that a hypervisor steals is in neither counter of a Sample.
func TestOnlyCostlyRequestsKeepAnInstanceBusyThroughStolenTime(t *testing.T) {
	const sampleInterval = 10 * time.Millisecond
	for name, test := range map[string]struct {
		answeredCount, unansweredCount int
		expectedBusyDuration           time.Duration
	}{
		"costly requests": {0, 2, TargetDelay - sampleInterval},
		"cheap requests":  {20, 2, 0},
		"no request":      {0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			limiter := New(8)
			limiter.AddSample(Sample{CoreLimit: 1})
			for range test.answeredCount {
				limiter.EndRequest(limiter.BeginRequest(0), false, time.Millisecond)
			}
			for range test.unansweredCount {
				limiter.BeginRequest(time.Millisecond)
			}
			for stolenTime := time.Duration(0); stolenTime <= TargetDelay; stolenTime += sampleInterval {
				limiter.AddSample(Sample{Time: sampleInterval + stolenTime, RunTime: sampleInterval, CoreLimit: 1})
				require.Equal(t, stolenTime <= test.expectedBusyDuration, limiter.IsBusy(), "stolenTime %v", stolenTime)
				if stolenTime > 0 {
					require.Equal(t, !limiter.IsBusy(), limiter.HasRoom(), "stolenTime %v", stolenTime)
				}
			}
		})
	}
}
