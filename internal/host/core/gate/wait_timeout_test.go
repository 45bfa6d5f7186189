package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestWakeTimeoutCountsFromTheArrivalAtTheRouter(t *testing.T) {
	for deadline, expectedTimeout := range map[time.Duration]time.Duration{time.Hour: 10 * time.Second, 3 * time.Second: 3 * time.Second} {
		f := newFixture(t, 10, 10)
		f.service.Record.Revisions[0].Deadline = deadline
		require.Equal(t, expectedTimeout, f.acquireOne().WaitTimeout)
		f.Acquire(f.service, Request{Acquire: session.Acquire{Age: expectedTimeout - time.Second}}, f.now)
		for _, interval := range []time.Duration{time.Second, expectedTimeout - time.Second} {
			f.advanceClock(interval - 1)
			require.Empty(t, f.takeDecisions())
			f.advanceClock(1)
			f.requireRejections(1, failure.WakeTimeout)
		}
	}
}
