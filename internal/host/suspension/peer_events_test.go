package suspension

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const httpServerAddress = "192.0.2.1:443"

func (f *fixture) sendPeerEvent(address string) {
	f.app.getSuspendSpec().OnPeerEvent(address)
}

func TestResumeForAPeerEventCountsTheTimeAsleep(t *testing.T) {
	for _, address := range []string{httpServerAddress, "192.0.2.1:5432"} {
		runTest(t, address, func(f *fixture) {
			f.app.cost.ConnectionCount = 2
			require.True(f, endIdleInstance(f.startInstance()))
			f.sendPeerEvent(address)
			time.Sleep(time.Second)
			f.app.mutex.Lock()
			defer f.app.mutex.Unlock()
			require.Equal(f, []bool{false}, f.app.sleepOmissions)
		})
	}
}

func TestStopAfterACloseEndsInTime(t *testing.T) {
	runTest(t, "close", func(f *fixture) {
		f.app.isBusy, f.app.shutdownDuration = true, time.Second // The app uses its whole ShutdownTimeout.
		require.True(f, endIdleInstance(f.startInstance()))
		startTime := time.Now()
		f.sendPeerEvent("192.0.2.1:5432")
		synctest.Wait()
		f.Drain(f.Context()) // Drain waits for the stop that the close has started.
		require.LessOrEqual(f, time.Since(startTime), time.Second+f.app.shutdownDuration)
	})
}

func TestPeerEvent(t *testing.T) {
	start, delivery, stop := []string{"start", "suspend"}, []string{"resume", "deliver", "suspend"}, []string{"resume", "deliver", "stop within 1s"}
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
			f.sendPeerEvent(httpServerAddress)
			stopRunningInstance(f.startInstance())
		}, []string{"resume", "deliver", "reassign", "stop within 0s"}},
		"does not hide the instance from a build": {func(f *fixture) {
			f.sendPeerEvent(httpServerAddress)
			f.beginBoot()()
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
			require.True(f, f.config.DiskBytes.TryAcquire("", f.app.cost.DiskBytes))
		})
	}
}
