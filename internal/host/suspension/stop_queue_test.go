package suspension

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/test/harness/knownbug"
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
		"without connections": {0, time.Minute, queuedDuration},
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

// startSuccessorDuringDrain queues a stop on f, drains f, applies homeName, and starts an instance
// on the host "other". It returns an error if the stop is still queued afterwards.
func (f *fixture) startSuccessorDuringDrain(homeName string) error {
	config, otherApp := f.config, &fakeApp{}
	config.HostName, config.Driver, config.Catalog = "other", otherApp, catalog.New("other")
	config.SendStartNotice = func(hostName, key string) {
		if hostName == f.config.HostName {
			f.RecordRemoteStart(key)
		}
	}
	otherHost := &fixture{f.T, New(config), otherApp}
	defer otherHost.Close()
	otherHost.SetAdmissionDeadline(maxSleep, true)
	otherHost.applyRecords(f.config.HostName, 1)

	f.queueStop()
	defer f.RecordRemoteStart(serviceKey) // Close waits for the queued stop.
	go f.Drain(f.Context())
	synctest.Wait()
	f.applyRecords(homeName, 1)
	otherHost.applyRecords(homeName, 1)
	otherHost.startInstance()
	synctest.Wait()

	f.app.mutex.Lock()
	defer f.app.mutex.Unlock()
	if !slices.Contains(f.app.calls, "stop within 1s") {
		return fmt.Errorf("the successor has started, but its predecessor has only had the calls %q", f.app.calls)
	}
	return nil
}

func TestStartOnAnotherHostMakesAQueuedStopUrgent(t *testing.T) {
	runTest(t, "same home", func(f *fixture) {
		require.NoError(f, f.startSuccessorDuringDrain("host"))
	})
	runTest(t, "new home", func(f *fixture) {
		knownbug.Expect(f.T, "a successor runs while a stop stays queued on the former home", f.startSuccessorDuringDrain("other"))
	})
}

func TestWaitForAQueuedStopEndsBeforeTheWakeTimeout(t *testing.T) {
	runTest(t, "default shutdown timeout", func(f *fixture) {
		wakeTimeout := gate.NewDefaultConfig().WakeTimeout
		f.app.shutdownDuration = driver.DefaultGracePeriod
		f.queueStop()
		time.Sleep(wakeTimeout)
		f.app.start.Mode = driver.StartClone // A boot would extend wakeTimeout.
		startTime := time.Now()
		f.startInstance()
		var violation error
		if delay := time.Since(startTime); delay >= wakeTimeout {
			violation = fmt.Errorf("the start took %v, and WakeTimeout is %v", delay, wakeTimeout)
		}
		knownbug.Expect(f.T, "the wait for a queued stop reaches the wake timeout", violation)
	})
}
