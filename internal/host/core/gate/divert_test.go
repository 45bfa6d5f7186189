package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

func TestDivertedRequestsLeaveUnlessTheyHaveReturned(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.queueRequests(3)
	require.Equal(t, 3, f.DivertWaiters(f.output.Restores[0].Instance, f.now))
	f.requireRejections(3, failure.Unavailable)
	require.Len(t, f.output.Stops, 1)

	f.Acquire(f.service, Request{Age: maxDivertedAge}, f.now)
	f.queueRequests(1)
	second := f.output.Restores[1].Instance
	require.Equal(t, 1, f.DivertWaiters(second, f.now))
	f.requireRejections(1, failure.Unavailable)
	f.FinishRestore(second, failure.None, f.now)
	require.Equal(t, Leased, f.takeDecisions()[0].Status)
}

// Otherwise the next request would take its slot and be diverted in turn, and none would be served.
func TestRequestThatCausedARefusalIsNotDiverted(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		f := newFixture(t, 1, 1)
		f.queueRequests(1)
		if isRemote {
			f.ConfirmSaturation(f.service, f.now)
		} else {
			require.Equal(t, failure.ConcurrencyLimit, f.Acquire(f.service, Request{}, f.now).Code)
		}
		require.Zero(t, f.DivertWaiters(f.output.Restores[0].Instance, f.now))
		require.Empty(t, f.output.Stops)
	}
}
