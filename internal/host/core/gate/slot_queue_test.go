package gate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestQueueTimeoutCountsFromTheArrivalAtTheRouter(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.service.Record.QueueTimeout = 15 * time.Second
	f.acquireLease(Request{})
	f.queueRequests(1)
	f.Acquire(f.service, Request{Acquire: session.Acquire{Age: 13 * time.Second}}, f.now)
	for _, interval := range []time.Duration{2 * time.Second, 13 * time.Second} {
		f.advanceClock(interval - 1)
		require.Empty(t, f.takeDecisions())
		f.advanceClock(1)
		require.True(t, f.output.Decisions[0].HasQueueTimeoutExpired)
		f.requireRejections(1, failure.ConcurrencyLimit)
	}
}

func TestRequestAboveTheCapWaitsForTheWholeBoot(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.queueRequests(2)
	f.ReportBoot(f.output.Restores[0].Instance, 30*time.Second)
	queued := f.takeDecisions()[1]
	require.True(t, queued.IsQueued)
	require.Equal(t, 40*time.Second, queued.WaitTimeout)
	f.advanceClock(25 * time.Second)
	f.finishRestores(failure.None)
	decisions := f.takeDecisions()
	require.Len(t, decisions, 1)
	f.MarkDelivered(decisions[0].Lease, f.now)
	f.requireRejections(1, failure.ConcurrencyLimit)
}

func TestLastingBacklogCountsAsDelivered(t *testing.T) {
	f := newFixture(t, 8, 1)
	f.queueRequests(9)
	f.advanceClock(2 * minBacklogDuration)
	require.Zero(t, f.SampleDemand(f.service, f.now).DeliveredCount, "the first wake may fail")

	f = newFixture(t, 8, 1)
	f.acquireLease(Request{})
	f.queueRequests(8)
	f.advanceClock(minBacklogDuration - 1)
	require.EqualValues(t, 1, f.SampleDemand(f.service, f.now).DeliveredCount)
	f.advanceClock(1)
	require.EqualValues(t, 8, f.SampleDemand(f.service, f.now).DeliveredCount)
}

func TestBacklogBehindFailingStartsDoesNotCountAsDelivered(t *testing.T) {
	f := newFixture(t, 4, 1)
	f.acquireLease(Request{})
	f.queueRequests(4)
	f.advanceClock(2 * minBacklogDuration)
	var violation error
	if deliveredCount := f.SampleDemand(f.service, f.now).DeliveredCount; deliveredCount > 1 {
		violation = fmt.Errorf("DeliveredCount is %d with one request in an instance", deliveredCount)
	}
	knownbug.Expect(t, "requests behind a slow start that then fails cause a 429", violation)

	require.NotZero(t, f.finishRestores(failure.RestoreFailed))
	require.EqualValues(t, 1, f.SampleDemand(f.service, f.now).DeliveredCount)
}

func TestBootDoesNotCountAgainstTheDeadline(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.service.Record.Revisions[0].Deadline = 2 * time.Second
	f.queueRequests(1)
	f.ReportBoot(f.output.Restores[0].Instance, 30*time.Second)
	require.Greater(t, f.takeDecisions()[0].Deadline, 32*time.Second)
	f.advanceClock(5 * time.Second)
	f.finishRestores(failure.None)
	leased := f.takeDecisions()[0]
	require.Equal(t, Leased, leased.Status)
	require.Equal(t, 7*time.Second, leased.Deadline)
}

// replicaObserver is the Observer of a host that is not the home.
type replicaObserver struct{ *fixture }

func (replicaObserver) IsAuthoritative() bool { return false }

func TestAnyReplicaUnpinsARevisionThatIsGone(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.service.Observer = replicaObserver{f}
	f.setWeights(2, 100)
	require.Equal(t, session.RetryUnpinned, f.Acquire(f.service, Request{Acquire: session.Acquire{Revision: 1}}, f.now).Retry)
	require.Equal(t, session.RetryElsewhere, f.Acquire(f.service, Request{Acquire: session.Acquire{Revision: 1, IsPreview: true}}, f.now).Retry)
}
