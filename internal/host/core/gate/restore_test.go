package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

func TestRestoresDoubleUpToDemandAndRespectConcurrency(t *testing.T) {
	f := newFixture(t, 5000, 100)
	f.queueRequests(5000)
	for _, expected := range []int{1, 1, 2, 4, 8, 16, 18, 0} {
		require.Equal(t, expected, f.finishRestores(failure.None))
		require.Len(t, f.takeDecisions(), 100*expected)
	}
	for _, instance := range f.ListInstances("") {
		require.Equal(t, 100, instance.LeaseCount)
	}
}

func TestDepartingWaiterDoesNotCancelRestore(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.Release(f.acquireOne().Lease, Aborted, f.now)
	f.queueRequests(1)
	require.Empty(t, f.output.Stops)
	require.Equal(t, 1, f.finishRestores(failure.None))
	require.Equal(t, Leased, f.takeDecisions()[0].Status)
}

func TestFailedRestoresBackOff(t *testing.T) {
	f := newFixture(t, 100, 10)
	f.queueRequests(50)
	f.finishRestores(failure.RestoreFailed)
	require.Empty(t, f.takeDecisions(), "the first failure is retried")
	f.finishRestores(failure.RestoreFailed)
	f.requireRejections(50, failure.RestoreFailed)
	for _, milliseconds := range []int{100, 200, 400, 800, 1600, 3200, 5000, 5000} {
		f.advanceClock(time.Duration(milliseconds)*time.Millisecond - 1)
		require.Equal(t, failure.RestoreFailed, f.acquireOne().Code)
		require.Empty(t, f.output.Restores)
		f.advanceClock(1)
		f.queueRequests(1)
		f.finishRestores(failure.RestoreFailed)
		f.requireRejections(1, failure.RestoreFailed)
	}
	f.requireDormant()
}

func TestInstancesThatAcceptNoRequestBackOff(t *testing.T) {
	f := newFixture(t, 1, 1)
	for range 2 {
		f.Release(f.acquireLease(Request{}).Lease, Unreachable, f.now)
	}
	require.Equal(t, failure.RestoreFailed, f.acquireOne().Code)
}

func TestHungRestoresTimeOutWithoutBlockingOtherServices(t *testing.T) {
	f := newFixture(t, 100, 100)
	f.config.MaxParallelRestores = 1
	f.queueRequests(100)
	f.advanceClock(f.config.WakeTimeout)
	f.requireRejections(100, failure.WakeTimeout)
	require.Len(t, f.output.Restores, 2, "one more restore starts beside a slow one")
	f.output.Restores = nil
	f.addService("other", 1, 1)
	f.Release(f.acquireLease(Request{}).Lease, Completed, f.now)
	f.requireDormant()
}

func TestNoSecondInstanceStartsBesideASlowResume(t *testing.T) {
	f := newFixture(t, 100, 100)
	f.queueRequests(1)
	f.ReportResume(f.output.Restores[0].Instance)
	f.advanceClock(2 * f.config.SlowRestoreTimeout)
	require.Equal(t, 1, f.finishRestores(failure.None))
	require.Equal(t, Leased, f.takeDecisions()[0].Status)
}

func TestRemoteStartStopsOnlyAnUnusedResume(t *testing.T) {
	for name, test := range map[string]struct {
		isResume, isCanceled bool
		expectedStopCount    int
	}{"unused resume": {true, true, 1}, "used resume": {true, false, 0}, "unused clone": {false, true, 0}} {
		f := newFixture(t, 100, 100)
		pending := f.acquireOne()
		if test.isResume {
			f.ReportResume(f.output.Restores[0].Instance)
		}
		if test.isCanceled {
			f.Release(pending.Lease, Aborted, f.now)
		}
		f.finishRestores(failure.None)
		f.Release(pending.Lease, Completed, f.now)
		f.StopUnusedResumes(f.service, f.now)
		require.Len(t, f.output.Stops, test.expectedStopCount, name)
		for _, stop := range f.output.Stops {
			require.True(t, stop.IsPreempted, name)
		}
	}
}

func TestRemoteStartStopsAResumeWhoseLeaseWasNotDelivered(t *testing.T) {
	for isDelivered, expectedStopCount := range map[bool]int{false: 1, true: 0} {
		f := newFixture(t, 100, 100)
		pending := f.acquireOne()
		f.ReportResume(f.output.Restores[0].Instance)
		f.finishRestores(failure.None)
		f.StopUnusedResumes(f.service, f.now)
		require.Empty(t, f.output.Stops, "the lease is open")
		if isDelivered {
			f.MarkDelivered(pending.Lease, f.now)
		}
		f.Release(pending.Lease, Aborted, f.now)
		f.StopUnusedResumes(f.service, f.now)
		require.Len(t, f.output.Stops, expectedStopCount)
	}
}

func TestRepeatedlyHungRestoresBackOff(t *testing.T) {
	f := newFixture(t, 100, 100)
	f.queueRequests(1)
	f.advanceClock(f.config.SlowRestoreTimeout + f.config.RestoreTimeout + maximumBackoff - 1)
	f.requireRejections(1, failure.WakeTimeout)
	f.output.Restores = nil
	require.Equal(t, failure.RestoreFailed, f.acquireOne().Code)

	f.advanceClock(1)
	f.queueRequests(1)
	f.advanceClock(f.config.SlowRestoreTimeout)
	f.requireRejections(1, failure.RestoreFailed)
	require.Equal(t, failure.RestoreFailed, f.acquireOne().Code)
	require.Equal(t, 1, f.finishRestores(failure.None))

	// The slow restore has succeeded, so the next one has the whole wake timeout.
	f.advanceClock(idleTimeout)
	f.queueRequests(1)
	f.advanceClock(f.config.WakeTimeout - 1)
	require.Empty(t, f.takeDecisions())
}

func TestServicesTakeTurnsAtTheRestoreLimit(t *testing.T) {
	f := newFixture(t, 100, 1)
	f.config.MaxParallelRestores = 1
	f.queueRequests(100)
	f.addService("other", 100, 1)
	f.queueRequests(100)
	for _, expected := range []string{"app", "other", "app", "other", "app", "other"} {
		require.Equal(t, expected, f.output.Restores[0].Service)
		require.Equal(t, 1, f.finishRestores(failure.None))
		f.MarkAnswered(f.takeDecisions()[0].Lease, f.now)
	}
}

func TestFullHostRedirectsOnlyWhatItsInstancesCannotTake(t *testing.T) {
	f := newFixture(t, 100, 2)
	first := f.acquireLease(Request{})
	f.SetMemoryFull(true)
	f.acquireLease(Request{})
	f.queueRequests(1) // There is no other host, so it waits for the instance.
	f.Release(first.Lease, Completed, f.now)
	require.Equal(t, Leased, f.takeDecisions()[0].Status)

	f.otherHosts = []string{"standby"}
	decision := f.acquireOne()
	require.Equal(t, failure.NoCapacity, decision.Code)
	require.Equal(t, f.otherHosts, decision.Hosts)
	require.Empty(t, f.output.Restores)
}

func TestInstanceThatNeverAcceptsBacksOffAtOnce(t *testing.T) {
	f := newFixture(t, 10, 10)
	lease := f.acquireLease(Request{})
	f.advanceClock(f.config.WakeTimeout)
	f.FailHungRestore(lease.Instance, f.now)
	require.Len(t, f.output.Stops, 1)
	require.Equal(t, failure.RestoreFailed, f.acquireOne().Code)
	f.Release(lease.Lease, Failed, f.now)
	f.requireDormant()
}

func TestInstancesThatExitBeforeAnyResponseBackOff(t *testing.T) {
	for name, isExitReportedFirst := range map[string]bool{"exit first": true, "release first": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 1)
			crashInstance := func(outcome Outcome) {
				lease := f.acquireLease(Request{})
				if isExitReportedFirst {
					f.RemoveInstance(lease.Instance, f.now)
				}
				f.Release(lease.Lease, outcome, f.now)
				f.RemoveInstance(lease.Instance, f.now)
			}
			for _, outcome := range []Outcome{Completed, Completed, Truncated, Truncated, Failed, Completed, Failed, Failed} {
				crashInstance(outcome)
			}
			require.Equal(t, failure.RestoreFailed, f.acquireOne().Code)
			f.requireDormant()
		})
	}
}
