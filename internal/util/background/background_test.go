package background

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func measureYield(canceled <-chan struct{}) time.Duration {
	startTime := time.Now()
	YieldUntil(canceled)
	synctest.Wait()
	return time.Since(startTime)
}

func runWithFullBudget(t *testing.T, test func(*testing.T)) {
	zeroBudgetTime = time.Time{}
	synctest.Test(t, test)
}

func TestPausesAreBoundedAndLeaveTimeForBulkWork(t *testing.T) {
	runWithFullBudget(t, func(t *testing.T) {
		Pause()
		require.Equal(t, maxPauseDuration, measureYield(nil))
		Pause()
		require.Zero(t, measureYield(nil))
		time.Sleep(10 * time.Millisecond)
		Pause()
		require.Equal(t, 20*time.Millisecond, measureYield(nil))
		time.Sleep(maxPauseDuration / 2)
		time.AfterFunc(time.Millisecond, Pause())
		require.Equal(t, time.Millisecond, measureYield(nil))
	})
}

func TestPauseEndsWithTheLastOfOverlappingWakes(t *testing.T) {
	runWithFullBudget(t, func(t *testing.T) {
		resumeFirst := Pause()
		time.AfterFunc(time.Millisecond, resumeFirst)
		time.AfterFunc(2*time.Millisecond, resumeFirst)
		time.AfterFunc(5*time.Millisecond, Pause())
		require.Equal(t, 5*time.Millisecond, measureYield(nil))
	})
}

func TestCancellationEndsAYieldButNotThePause(t *testing.T) {
	runWithFullBudget(t, func(t *testing.T) {
		Pause()
		canceled := make(chan struct{})
		time.AfterFunc(time.Millisecond, func() { close(canceled) })
		require.Equal(t, time.Millisecond, measureYield(canceled))
		require.Equal(t, maxPauseDuration-time.Millisecond, measureYield(nil))
	})
}
