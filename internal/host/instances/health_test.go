package instances

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/host/forwarder/silence"
	"cirrus.example/cirrus/internal/host/suspension"
)

func TestFirstResponseEndsTheWakeDespiteAStop(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 { // A select chooses at random between the response and the stop.
		process := &fakedriver.Instance{}
		stopped := &instance{process: process, suspension: new(suspension.Instance), endpoint: forwarder.NewEndpoint(process, forwarder.EndpointConfig{})}
		hasWakeEnded := false
		stopped.wake.resumeBackground = func() { hasWakeEnded = true }
		stopped.endpoint.RecordStatus(http.StatusOK)
		new(Shell).monitorHealth(ctx, stopped)
		require.True(t, hasWakeEnded)
	}
}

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
