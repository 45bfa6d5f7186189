package suspension

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestSleepHazard(t *testing.T) {
	runTest(t, "stops the instance and ends the revision's suspensions", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.app.getSuspendSpec().OnSleepHazard(errors.New("the app replays ticks"))
		synctest.Wait()
		time.Sleep(maxSleep)
		require.False(f, endIdleInstance(f.startInstance()))
		require.Equal(f, "the app replays ticks", f.getReason())
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start")
		require.Equal(f, []bool{true}, f.app.sleepOmissions)
	})
	runTest(t, "without a result stops only this instance", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.app.getSuspendSpec().OnSleepHazard(driver.ErrInconclusiveTrial)
		synctest.Wait()
		require.True(f, endIdleInstance(f.startInstance()))
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start", "suspend")
	})
}
