package gate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestDivertedRequestsLeaveUnlessTheyHaveReturned(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.queueRequests(3)
	require.Equal(t, 3, f.DivertWaiters(f.output.Restores[0].Instance, f.now))
	f.requireRejections(3, failure.Unavailable)
	require.Len(t, f.output.Stops, 1)

	f.Acquire(f.service, Request{Acquire: session.Acquire{Age: maxDivertedAge}}, f.now)
	f.queueRequests(1)
	second := f.output.Restores[1].Instance
	require.Equal(t, 1, f.DivertWaiters(second, f.now))
	f.requireRejections(1, failure.Unavailable)
	f.FinishRestore(second, failure.None, f.now)
	require.Equal(t, Leased, f.takeDecisions()[0].Status)
}

func TestDivertedRequestHasCausedNoRefusal(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.queueRequests(2)
	require.Equal(t, 1, f.DivertWaiters(f.output.Restores[0].Instance, f.now))
	f.requireRejections(1, failure.Unavailable)
	require.Equal(t, 1, f.service.GetUsage().OpenCount)
}
