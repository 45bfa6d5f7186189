package suspension

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// queueStop returns when a stop has waited for the memory of other stops, which is free again after remainingDuration.
func (f *fixture) queueStop(remainingDuration time.Duration) {
	require.True(f, endIdleInstance(f.startInstance()))
	f.app.setResumeError(driver.ErrIdleResumeLimit)
	f.sendPeerEvent("192.0.2.1:5432")
	time.Sleep(5 * time.Second)
	f.requireCalls("start", "suspend")
	time.AfterFunc(remainingDuration-time.Millisecond, func() { f.app.setResumeError(nil) })
}

func TestStartWaitsForAQueuedStop(t *testing.T) {
	for name, test := range map[string]struct {
		connectionCount                                    int
		remainingDuration, shutdownDuration, expectedDelay time.Duration
	}{
		"short shutdown":      {1, time.Second, 4 * time.Second, 5 * time.Second},
		"default shutdown":    {1, time.Second, driver.DefaultGracePeriod, time.Second + driver.DefaultGracePeriod},
		"long shutdown":       {1, time.Second, time.Minute, queuedStopDelay + handoverTimeout},
		"long queue":          {1, 30 * time.Second, 0, queuedStopDelay + handoverTimeout},
		"without connections": {0, time.Second, time.Minute, queuedStopDelay + handoverTimeout},
	} {
		runTest(t, name, func(f *fixture) {
			f.app.cost.ConnectionCount, f.app.shutdownDuration = test.connectionCount, test.shutdownDuration
			f.queueStop(test.remainingDuration)
			require.Zero(f, f.app.reportedStartDelay)
			require.Equal(f, test.expectedDelay, f.measureStartDelay())
			require.Equal(f, queuedStopDelay+handoverTimeout, f.app.reportedStartDelay)
			time.Sleep(2 * time.Minute)
			require.Contains(f, f.listCalls(), "stop within 1s")
		})
	}
}
