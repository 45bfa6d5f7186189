package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestRequestAtIdleDeadlineWinsOrTriggersRestore(t *testing.T) {
	f := newFixture(t, 1, 1)
	first := f.acquireLease(Request{})
	f.Release(first.Lease, Completed, f.now)
	f.advanceClock(idleTimeout - 1)
	second := f.acquireLease(Request{})
	require.Equal(t, first.Instance, second.Instance)
	require.False(t, second.Woke)

	f.advanceClock(100 * idleTimeout)
	require.Empty(t, f.output.Stops)
	f.Release(second.Lease, Completed, f.now)
	f.advanceClock(idleTimeout)
	require.Equal(t, []InstanceAction{{Instance: first.Instance, Service: "app", Revision: 1, RequestCount: 2}}, f.output.Stops)
	third := f.acquireLease(Request{})
	require.NotEqual(t, first.Instance, third.Instance)
	require.True(t, third.Woke)
}

func TestPackingLetsSurplusInstancesStop(t *testing.T) {
	f := newFixture(t, 10, 1)
	leases := []Decision{f.acquireLease(Request{}), f.acquireLease(Request{}), f.acquireLease(Request{})}
	for _, lease := range leases {
		f.Release(lease.Lease, Completed, f.now)
	}
	for range 40 {
		lease := f.acquireLease(Request{})
		require.Equal(t, leases[0].Instance, lease.Instance)
		f.advanceClock(time.Second)
		f.Release(lease.Lease, Completed, f.now)
	}
	require.Len(t, f.output.Stops, 2)
}

func TestUnusedInstanceStopsBeforeTheLastUsedOne(t *testing.T) {
	f := newFixture(t, 10, 1)
	first := f.acquireLease(Request{})
	f.queueRequests(1)
	unusedID := f.output.Restores[0].Instance
	f.Release(first.Lease, Completed, f.now)
	f.Release(f.takeDecisions()[0].Lease, Completed, f.now)
	f.advanceClock(time.Second)
	require.Equal(t, 1, f.finishRestores(failure.None))

	f.advanceClock(idleTimeout - time.Second - 1)
	require.Empty(t, f.output.Stops)
	f.advanceClock(1)
	require.Equal(t, []InstanceAction{
		{Instance: unusedID, Service: "app", Revision: 1}, {Instance: first.Instance, Service: "app", Revision: 1, RequestCount: 2},
	}, f.output.Stops)
	f.requireDormant()
}

func TestSupersededInstanceStopsSoonAfterItsLastStream(t *testing.T) {
	f := newFixture(t, 10, 10)
	stream := f.acquireLease(Request{})
	f.setWeights(1, 0, 100)
	f.advanceClock(time.Hour)
	require.Empty(t, f.output.Stops)
	f.Release(stream.Lease, Completed, f.now)
	f.advanceClock(supersededIdleTimeout)
	require.Len(t, f.output.Stops, 1)

	f.Release(f.acquireLease(Request{Acquire: session.Acquire{Revision: 1, IsPreview: true}}).Lease, Completed, f.now)
	f.advanceClock(idleTimeout - 1)
	require.Len(t, f.output.Stops, 1, "a preview has the full idle timeout")
}

func TestBrokenInstanceIsRetiredWithoutCuttingItsStreams(t *testing.T) {
	for name, outcomes := range map[string][]Outcome{
		"unreachable":          {Unreachable},
		"consecutive failures": {Failed, Failed, Completed, Failed, Failed, Aborted, Failed, Failed, Failed},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 10, 10)
			stream := f.acquireLease(Request{})
			for _, outcome := range outcomes {
				lease := f.acquireLease(Request{})
				require.Equal(t, stream.Instance, lease.Instance)
				f.Release(lease.Lease, outcome, f.now)
			}
			require.NotEqual(t, stream.Instance, f.acquireLease(Request{}).Instance)
			require.Equal(t, Retiring, f.ListInstances("app")[0].State)
			f.Release(stream.Lease, Completed, f.now)
			require.Len(t, f.output.Stops, 1)
		})
	}
}

func TestLeasesOfCrashedInstanceKeepTheirSlots(t *testing.T) {
	f := newFixture(t, 1, 1)
	lease := f.acquireLease(Request{})
	f.RemoveInstance(lease.Instance, f.now)
	require.Equal(t, failure.ConcurrencyLimit, f.acquireOne().Code)
	f.Release(lease.Lease, Failed, f.now)
	f.requireDormant()
}

func TestDrainStopsIdleInstancesAndServesAdmittedRequests(t *testing.T) {
	f := newFixture(t, 10, 1)
	f.Release(f.acquireLease(Request{}).Lease, Completed, f.now)
	f.addService("restoring", 10, 1)
	f.queueRequests(1)
	f.SetDraining(true, f.now)
	require.Len(t, f.output.Stops, 1)
	require.Equal(t, failure.Unavailable, f.acquireOne().Code)
	f.finishRestores(failure.None)
	f.Release(f.takeDecisions()[0].Lease, Completed, f.now)
	require.Len(t, f.output.Stops, 2)
	f.requireDormant()
}

func TestHungInstancesRetireOneAtATimeWithoutCuttingStreams(t *testing.T) {
	f := newFixture(t, 10, 1)
	first, second := f.acquireLease(Request{}), f.acquireLease(Request{})
	require.True(t, f.RetireHungInstance(first.Instance, f.now))
	f.advanceClock(hangRetirementInterval - 1)
	require.False(t, f.RetireHungInstance(second.Instance, f.now))
	f.advanceClock(1)
	require.True(t, f.RetireHungInstance(second.Instance, f.now))
	require.Empty(t, f.output.Stops)
	f.Release(first.Lease, Completed, f.now)
	f.Release(second.Lease, Aborted, f.now)
	require.Len(t, f.output.Stops, 2)
	f.requireDormant()
}
