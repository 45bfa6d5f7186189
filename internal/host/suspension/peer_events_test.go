package suspension

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/knownbug"
)

const httpServerAddress = "192.0.2.1:443"

func (f *fixture) sendPeerEvent(address string) {
	f.app.mutex.Lock()
	onPeerEvent := f.app.onPeerEvent
	f.app.mutex.Unlock()
	onPeerEvent(address)
}

func TestPeerEventLeavesNoTimerOverdue(t *testing.T) {
	for _, address := range []string{httpServerAddress, "192.0.2.1:5432"} {
		runTest(t, address, func(f *fixture) {
			require.True(f, endIdleInstance(f.startInstance()))
			f.sendPeerEvent(address)
			time.Sleep(time.Second)
			require.True(f, f.hasOmittedSleep())
		})
	}
}

// hasOmittedSleep describes the first resume without requests.
func (f *fixture) hasOmittedSleep() bool {
	f.app.mutex.Lock()
	defer f.app.mutex.Unlock()
	return f.app.sleepOmissions[0]
}

func TestPeerDataSeesTheTimeAsleep(t *testing.T) {
	for _, address := range []string{httpServerAddress, "192.0.2.1:6379"} {
		runTest(t, address, func(f *fixture) {
			f.app.cost.ConnectionCount, f.app.hasPeerData = 1, true
			require.True(f, endIdleInstance(f.startInstance()))
			f.sendPeerEvent(address)
			time.Sleep(time.Second)
			require.False(f, f.hasOmittedSleep())
		})
	}
}

func TestWakeDuringADeliverySeesTheTimeAsleep(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.app.cost.ConnectionCount = 1
		require.True(f, endIdleInstance(f.startInstance()))
		f.sendPeerEvent(httpServerAddress)
		f.startInstance().process.Stop(0)
		f.requireCalls("start", "suspend", "resume", "deliver", "suspend", "resume", "stop within 0s")
	})
}

func TestShutdownAfterACloseSeesTheTimeAsleep(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.sendPeerEvent("192.0.2.1:5432")
		time.Sleep(time.Second)
		f.requireCalls("start", "suspend", "resume", "deliver", "suspend", "resume", "deliver", "stop within 1s")
		require.Equal(f, []bool{true, false}, f.app.sleepOmissions)
	})
}

func TestStopAfterACloseEndsInTime(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.app.isBusy, f.app.shutdownDuration = true, time.Second // The app uses its whole ShutdownTimeout.
		require.True(f, endIdleInstance(f.startInstance()))
		startTime := time.Now()
		f.sendPeerEvent("192.0.2.1:5432")
		synctest.Wait()
		f.Drain(f.Context()) // Drain waits for the stop that the close has started.
		var violation error
		if elapsed, limit := time.Since(startTime), time.Second+f.app.shutdownDuration; elapsed > limit {
			violation = fmt.Errorf("the stop took %v, expected at most %v", elapsed, limit)
		}
		knownbug.Expect(f, "a stop after a close exceeds 1 s plus the shutdown timeout", violation)
	})
}

// closeUnreadConnection suspends an app that does not read its idle connection to address, and lets the peer close it.
func (f *fixture) closeUnreadConnection(address string) {
	f.app.cost.ConnectionCount, f.app.holdsClosedConnection = 1, true
	require.True(f, endIdleInstance(f.startInstance()))
	f.sendPeerEvent(address)
	time.Sleep(time.Second)
}

func TestUnreadCloseLeavesNoTimerOverdue(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.closeUnreadConnection("192.0.2.1:5432")
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
		require.Equal(f, []bool{true}, f.app.sleepOmissions)
	})
}

func TestShutdownAfterAnUnreadCloseSeesTheTimeAsleep(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.closeUnreadConnection("192.0.2.1:5432")
		f.app.mutex.Lock()
		defer f.app.mutex.Unlock()
		var violation error
		if !slices.Contains(f.app.sleepOmissions, false) {
			violation = errors.New("the last resume before SIGTERM had omitsSleep")
		}
		knownbug.Expect(f, "a shutdown after an unread close sees lagging monotonic clocks", violation)
	})
}

func TestWakeResumesNoInstanceWithAnUnreadClose(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.closeUnreadConnection(httpServerAddress)
		f.startInstance().process.Stop(0)
		f.app.mutex.Lock()
		defer f.app.mutex.Unlock()
		var violation error
		if !slices.Contains(f.app.calls, "stop within 1s") {
			violation = errors.New("the wake resumed an instance that holds a closed connection")
		}
		knownbug.Expect(f, "an overdue timer writes to an HTTP connection whose close the app has not read", violation)
	})
}

func TestJobDuringAShutdownSeesTheTimeAsleep(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.app.cost.ConnectionCount = 2 // The second connection can still deliver a job.
		require.True(f, endIdleInstance(f.startInstance()))
		f.sendPeerEvent("192.0.2.1:5432")
		time.Sleep(time.Second)
		var violation error
		if f.hasOmittedSleep() {
			violation = errors.New("an instance with an open connection was resumed with omitsSleep")
		}
		knownbug.Expect(f, "a job during a shutdown sees lagging monotonic clocks", violation)
	})
}

func TestPeerEvent(t *testing.T) {
	start, delivery, stop := []string{"start", "suspend"}, []string{"resume", "deliver", "suspend"}, []string{"resume", "deliver", "suspend", "resume", "deliver", "stop within 1s"}
	deliveryAndStop := []string{"resume", "deliver", "deliver", "stop within 1s"}
	for name, test := range map[string]struct {
		sendEvents    func(*fixture)
		expectedCalls []string
	}{
		"of a database stops the instance": {func(f *fixture) { f.sendPeerEvent("192.0.2.1:5432") }, stop},
		"of an HTTP server is delivered once for each connection": {func(f *fixture) {
			for range 3 {
				f.sendPeerEvent(httpServerAddress)
				time.Sleep(time.Second)
			}
		}, slices.Concat(delivery, delivery, stop)},
		"of an HTTP server stops an instance that has been idle for long": {func(f *fixture) {
			time.Sleep(time.Minute)
			f.sendPeerEvent(httpServerAddress)
		}, stop},
		"stops an instance that cannot be saved again": {func(f *fixture) {
			f.app.suspendError = errors.New("busy")
			f.sendPeerEvent(httpServerAddress)
		}, deliveryAndStop},
		"leaves the instance to a concurrent wake": {func(f *fixture) {
			f.app.hasPeerData = true
			f.sendPeerEvent(httpServerAddress)
			f.startInstance().process.Stop(0)
		}, []string{"resume", "deliver", "reassign", "stop within 0s"}},
		"does not hide the instance from a build": {func(f *fixture) {
			f.app.hasPeerData = true
			f.sendPeerEvent(httpServerAddress)
			f.BeginBoot(serviceKey)()
		}, deliveryAndStop},
	} {
		runTest(t, name, func(f *fixture) {
			f.app.cost.ConnectionCount = 2
			instance, releaseCount := f.startInstance(), 0
			instance.MarkIdle()
			require.True(f, instance.End(func() { releaseCount++ }))
			test.sendEvents(f)
			time.Sleep(time.Second)
			f.requireCalls(slices.Concat(start, test.expectedCalls)...)
			require.Equal(f, 1, releaseCount)
			require.NoError(f, f.acquireBudget("", f.app.cost))
		})
	}
}
