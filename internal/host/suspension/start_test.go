package suspension

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestWakeWaitsForAConnectedPredecessor(t *testing.T) {
	runTest(t, "that was not suspended", func(f *fixture) {
		f.app.start.FailsAfterSleep = true
		predecessor := f.startInstance()
		predecessor.MarkIdle()
		time.AfterFunc(time.Second, func() { stopRunningInstance(predecessor) })
		f.startInstance()
		f.requireCalls("start", "stop within 0s", "start")
		require.Equal(f, handoverTimeout, f.app.reportedStartDelay)
	})
	runTest(t, "that left a request unanswered", func(f *fixture) {
		predecessor := f.startInstance()
		predecessor.MarkUnhealthy("left its last request unanswered")
		time.AfterFunc(time.Second, func() { stopRunningInstance(predecessor) })
		f.startInstance()
		f.requireCalls("start", "stop within 0s", "start")
	})
	runTest(t, "but not for a clone without connections", func(f *fixture) {
		f.app.cost.ConnectionCount, f.app.start.Mode = 0, driver.StartClone
		predecessor := f.startInstance()
		predecessor.MarkUnhealthy("left its last request unanswered")
		predecessor.End(nil)
		require.Zero(f, f.measureStartDelay())
	})
}

func TestStartWaitsForASuspendedPredecessorWithoutConnections(t *testing.T) {
	runTest(t, "whose revision has lost its traffic", func(f *fixture) {
		f.app.cost.ConnectionCount, f.app.shutdownDuration = 0, handoverTimeout/2
		require.True(f, endIdleInstance(f.startInstance()))
		f.applyRecords("host", 2)
		f.startInstance()
		require.Equal(f, handoverTimeout, f.app.reportedStartDelay)
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start")
	})
}
