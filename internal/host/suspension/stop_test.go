package suspension

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestStopWaitsUntilTheHostCanResume(t *testing.T) {
	for cause, expectedLockDuration := range map[error]time.Duration{driver.ErrNoCapacity: capacityTimeout, driver.ErrSurvivalExpired: 0} {
		runTest(t, cause.Error(), func(f *fixture) {
			require.True(f, endIdleInstance(f.startInstance()))
			f.app.setResumeError(cause)
			startTime := time.Now()
			f.beginBoot()()
			require.WithinRange(f, time.Now(), startTime.Add(expectedLockDuration), startTime.Add(expectedLockDuration+maxResumeRetryDelay))
			time.Sleep(time.Hour)
			f.app.setResumeError(nil)
			time.Sleep(maxResumeRetryDelay)
			f.requireCalls("start", "suspend", "disconnect", "resume", "deliver", "stop within 1s")
		})
	}
}

func TestStopAfterACloseByTheHostCountsTheTimeAsleep(t *testing.T) {
	for _, cause := range []error{driver.ErrNoCapacity, driver.ErrSurvivalExpired} {
		runTest(t, cause.Error(), func(f *fixture) {
			require.True(f, endIdleInstance(f.startInstance()))
			f.app.setResumeError(cause)
			f.SetAdmissionDeadline(time.Second, false)
			time.Sleep(2 * capacityTimeout)
			f.app.setResumeError(nil)
			time.Sleep(maxResumeRetryDelay)
			f.requireCalls("start", "suspend", "disconnect", "resume", "deliver", "stop within 1s")
			require.NotContains(f, f.app.sleepOmissions, true)
		})
	}
}

func TestDrainGivesUpAResumeOnlyAfterTheLastRunningInstance(t *testing.T) {
	runTest(t, "no capacity", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.app.setResumeError(driver.ErrNoCapacity)
		running, startTime := f.startInstance(), time.Now()
		time.AfterFunc(time.Hour, func() { stopRunningInstance(running) })
		f.Drain(f.Context())
		require.WithinDuration(f, startTime.Add(time.Hour+capacityTimeout), time.Now(), maxResumeRetryDelay)
		require.Contains(f, f.getReason(), "could not be resumed")
	})
}

func TestDrainKeepsAnInstanceThatWaitsForOtherStops(t *testing.T) {
	runTest(t, "other stops", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.app.setResumeError(driver.ErrIdleResumeLimit)
		time.AfterFunc(time.Hour, func() { f.app.setResumeError(nil) })
		f.Drain(f.Context())
		f.requireCalls("start", "suspend", "disconnect", "resume", "deliver", "stop within 1s")
	})
}
