package suspension

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// queuedDuration ends between two attempts to resume.
const queuedDuration = 5 * time.Second

func (f *fixture) queueStop() {
	require.True(f, endIdleInstance(f.startInstance()))
	f.app.requiresUrgentStop = true
	f.updateService(serviceKey, func(row *service) { f.stopEntryLocked(row, errors.New("a peer sent data")) })
	time.Sleep(queuedDuration)
	f.requireCalls("start", "suspend")
}

func TestUrgentStopDoesNotWaitForOtherStops(t *testing.T) {
	for name, makeUrgent := range map[string]func(*fixture){
		"build":            func(f *fixture) { go func() { f.BeginBoot(serviceKey)() }() },
		"remote start":     func(f *fixture) { f.RecordRemoteStart(serviceKey) },
		"kept connections": func(*fixture) { time.Sleep(capacityTimeout - queuedDuration) },
		"lease expiry during a drain": func(f *fixture) {
			go f.Drain(f.Context())
			f.SetAdmissionDeadline(f.config.ReadClock()+time.Second, false)
			time.Sleep(time.Second)
		},
	} {
		runTest(t, name, func(f *fixture) {
			f.queueStop()
			makeUrgent(f)
			f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
		})
	}
}

func TestStartWaitsForTheTimeThatAStopWasQueued(t *testing.T) {
	for name, test := range map[string]struct {
		connectionCount                 int
		shutdownDuration, expectedDelay time.Duration
	}{
		"short shutdown":      {1, 4 * time.Second, 4 * time.Second},
		"long shutdown":       {1, time.Minute, queuedDuration + handoverTimeout},
		"without connections": {0, time.Minute, queuedDuration + handoverTimeout},
	} {
		runTest(t, name, func(f *fixture) {
			f.app.cost.ConnectionCount, f.app.shutdownDuration = test.connectionCount, test.shutdownDuration
			f.queueStop()
			startTime := time.Now()
			f.startInstance()
			require.Equal(f, test.expectedDelay, time.Since(startTime))
		})
	}
}

func TestStartReportsItsWaitForAQueuedStop(t *testing.T) {
	runTest(t, "default shutdown timeout", func(f *fixture) {
		f.app.shutdownDuration = driver.DefaultGracePeriod
		f.queueStop()
		require.Zero(f, f.app.reportedStartDelay)
		time.Sleep(maxStartDelay)
		require.Equal(f, driver.DefaultGracePeriod, f.measureStartDelay())
		require.Equal(f, maxStartDelay, f.app.reportedStartDelay)
	})
}
