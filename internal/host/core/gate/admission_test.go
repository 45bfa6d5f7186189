package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestCapCountsAllRevisionsAndRequestsThatWaitForRestore(t *testing.T) {
	f := newFixture(t, 2, 10)
	first := f.acquireLease(Request{})
	f.setWeights(1, 0, 100)
	f.queueRequests(2)
	f.finishRestores(failure.None)
	leased := f.takeDecisions()
	require.Len(t, leased, 1)
	f.MarkDelivered(leased[0].Lease, f.now)
	f.requireRejections(1, failure.ConcurrencyLimit)
	f.Release(first.Lease, Completed, f.now)
	f.acquireLease(Request{})
}

func TestRepeatedReleaseFreesNoOtherLease(t *testing.T) {
	f := newFixture(t, 1, 1)
	first := f.acquireLease(Request{})
	f.Release(first.Lease, Completed, f.now)
	f.acquireLease(Request{})
	for _, stale := range []LeaseID{first.Lease, 0, 1 << 20} {
		f.Release(stale, Completed, f.now)
	}
	require.Equal(t, failure.ConcurrencyLimit, f.acquireOne().Code)
}

func TestQueueIsOrderedAndBounded(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.service.Record.QueueTimeout, f.config.MaxQueueLength = time.Minute, 2
	holder := f.acquireLease(Request{})
	next := f.acquireOne()
	f.queueRequests(1)
	require.Equal(t, failure.QueueFull, f.acquireOne().Code)
	require.Len(t, f.ListLeases("app"), 3)

	f.advanceClock(time.Minute - 1)
	f.Release(holder.Lease, Completed, f.now)
	require.Equal(t, []Decision{{
		Status: Leased, Lease: next.Lease, Revision: 1, Instance: holder.Instance, Waited: time.Minute - 1, Deadline: time.Hour + time.Minute - 1,
		WaitTimeout: time.Minute - 1 + 10*time.Second,
	}}, f.takeDecisions())
	f.advanceClock(1)
	f.requireRejections(1, failure.ConcurrencyLimit)
}

func TestExpiredAdmissionLeaseAdmitsNothingAndCutsNothing(t *testing.T) {
	f := newFixture(t, 2, 2)
	f.service.Record.QueueTimeout, f.otherHosts = time.Minute, []string{"standby"}
	first := f.acquireLease(Request{})
	f.acquireLease(Request{})
	f.queueRequests(1)
	f.SetAdmissionDeadline(f.now)
	f.Release(first.Lease, Completed, f.now)
	f.requireRejections(1, failure.Unavailable)
	require.Equal(t, f.otherHosts, f.acquireOne().Hosts)
	f.advanceClock(time.Hour)
	require.Empty(t, f.output.Stops)
}

func TestTrafficSplitHoldsForSparseRequests(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.setWeights(1, 70, 0, 25, 5)
	counts := map[naming.Revision]int{}
	for range 200 {
		lease := f.acquireLease(Request{})
		counts[lease.Revision]++
		f.Release(lease.Lease, Completed, f.now)
		f.requireDormant()
	}
	require.InDeltaMapValues(t, map[naming.Revision]int{1: 140, 3: 50, 4: 10}, counts, 2)
}

func TestRevisionChoice(t *testing.T) {
	for name, test := range map[string]struct {
		request      Request
		revision     naming.Revision
		code         failure.Code
		isSuperseded bool
	}{
		"unpinned":           {Request{}, 3, failure.None, false},
		"pinned to current":  {Request{Acquire: session.Acquire{Revision: 3}}, 3, failure.None, false},
		"pinned to previous": {Request{Acquire: session.Acquire{Revision: 2}}, 2, failure.None, true},
		"preview":            {Request{Acquire: session.Acquire{Revision: 2, IsPreview: true}}, 2, failure.None, false},
		"pinned to removed":  {Request{Acquire: session.Acquire{Revision: 1}}, 0, failure.Unavailable, true},
		"preview of removed": {Request{Acquire: session.Acquire{Revision: 1, IsPreview: true}}, 0, failure.ServiceNotFound, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 1)
			f.setWeights(2, 0, 100)
			decision := f.Acquire(f.service, test.request, f.now)
			require.Equal(t, test.revision, decision.Revision)
			require.Equal(t, test.code, decision.Code)
			require.Equal(t, test.isSuperseded && test.code == failure.None, decision.Superseded)
			require.Equal(t, test.isSuperseded && test.code != failure.None, decision.Retry == session.RetryUnpinned)
		})
	}
}

func TestDeleteRejectsWaitersAndKeepsStreams(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.service.Record.QueueTimeout = time.Minute
	stream := f.acquireLease(Request{})
	f.queueRequests(2)
	f.setWeights(1)
	f.requireRejections(2, failure.ServiceNotFound)
	f.finishRestores(failure.None)
	f.advanceClock(time.Hour)
	require.Len(t, f.output.Stops, 1)
	require.NotEqual(t, stream.Instance, f.output.Stops[0].Instance)
	f.Release(stream.Lease, Completed, f.now)
	f.requireDormant()
}

func TestSaturationProofRefusesOnlyRequestsThatWaitedAcrossTwoSamples(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.SetGrant(f.service, Grant{}, f.now)
	f.queueRequests(2)
	require.Zero(t, f.SampleDemand(f.service, f.now))
	f.queueRequests(3)
	require.Equal(t, DemandSample{MinimumDemand: 2}, f.SampleDemand(f.service, f.now))
	f.ConfirmSaturation(f.service, f.now)
	f.requireRejections(2, failure.ConcurrencyLimit)
	f.advanceClock(f.config.SlotTimeout)
	f.requireRejections(3, failure.Unavailable)
	f.requireDormant()
}

func TestRejectedRequestsCountAsArrivals(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.acquireLease(Request{Acquire: session.Acquire{ArrivalCount: 1}})
	require.Equal(t, Rejected, f.Acquire(f.service, Request{Acquire: session.Acquire{ArrivalCount: 5}}, f.now).Status)
	require.EqualValues(t, 6, f.service.GetUsage().ArrivalCount)
}

func TestProbeAfterAStallOmitsEndedRequests(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int32{time.Millisecond: 1, 500 * time.Millisecond: 0} {
		f := newFixture(t, 1, 1)
		ended := f.acquireLease(Request{})
		f.SampleDemand(f.service, f.now)
		f.Release(ended.Lease, Completed, f.now)
		f.advanceClock(interval)
		require.Equal(t, expectedCount, f.SampleDemand(f.service, f.now).DeliveredCount)
	}
}
