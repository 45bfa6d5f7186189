package suspension

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/knownbug"
)

func endUnansweredInstance(instance *Instance) (isTakenOver bool) {
	instance.MarkIdleUnanswered()
	return instance.End(func() {})
}

func TestOnlyAResponseResetsTheUnansweredCount(t *testing.T) {
	runTest(t, "peer event", func(f *fixture) {
		require.True(f, endUnansweredInstance(f.startInstance()))
		require.True(f, endIdleInstance(f.startInstance()))
		for range maxUnansweredCount {
			require.True(f, endUnansweredInstance(f.startInstance()))
			f.sendPeerEvent(httpServerAddress)
			time.Sleep(time.Second)
		}
		require.False(f, endUnansweredInstance(f.startInstance()))
		require.Contains(f, f.getReason(), "unanswered in 3 consecutive wakes")
	})
}

func TestUnhealthyInstanceKeepsTheResumeFailureBackoff(t *testing.T) {
	runTest(t, "early exit", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		instance := f.startInstance()
		instance.RecordEarlyExit()
		instance.MarkUnhealthy("failed its last request")
		require.False(f, instance.End(func() {}))
		require.False(f, endIdleInstance(f.startInstance()))
		require.Contains(f, f.getReason(), "exited before its first response")
	})
}

func TestInstanceSurvivesAnAbandonedLongPollInEachWake(t *testing.T) {
	runTest(t, "ten wakes", func(f *fixture) {
		var violation error
		for range 10 {
			if !endUnansweredInstance(f.startInstance()) {
				violation = errors.New(f.getReason())
			}
		}
		knownbug.Expect(f, "abandoned long polls prevent the suspension of a healthy instance", violation)
	})
}
