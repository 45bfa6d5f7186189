package background

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPausesAreBoundedAndLeaveTimeForBulkWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nextPauseTime = time.Time{}
		measureYield := func() time.Duration {
			startTime := time.Now()
			Yield()
			synctest.Wait()
			return time.Since(startTime)
		}
		Pause()
		require.Equal(t, maxPauseDuration, measureYield())
		Pause()
		require.Zero(t, measureYield())
		time.Sleep(maxPauseDuration / 2)
		time.AfterFunc(time.Millisecond, Pause())
		require.Equal(t, time.Millisecond, measureYield())
	})
}
