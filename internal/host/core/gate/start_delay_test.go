package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

// wakeService returns the instance that has started for a new service, or zero if its wake is queued.
func (f *fixture) wakeService(key string) InstanceID {
	f.output.Restores = nil
	f.addService(key, 10, 10)
	f.queueRequests(1)
	if len(f.output.Restores) == 0 {
		return 0
	}
	return f.output.Restores[0].Instance
}

func TestDelayedStartsReleaseTheirWakeSlotsAndQueueAgain(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.config.MaxParallelRestores = 1
	finishWake := func(id InstanceID) {
		f.takeDecisions()
		f.FinishRestore(id, failure.None, f.now)
		f.Release(f.takeDecisions()[0].Lease, Completed, f.now)
	}
	var delayed []InstanceID
	for _, key := range []string{"first", "second", "third"} {
		id := f.wakeService(key)
		require.NotZero(t, id, key)
		f.ReportStartDelay(id, time.Second, f.now)
		delayed = append(delayed, id)
	}
	waking := f.wakeService("unrelated")
	require.NotZero(t, waking)
	require.Zero(t, f.wakeService("latest"))
	for _, id := range delayed {
		f.RequeueStart(id, f.now)
	}
	require.Empty(t, f.output.Continuations)
	for index, id := range delayed {
		finishWake(waking)
		require.Equal(t, delayed[:index+1], f.output.Continuations)
		require.Empty(t, f.output.Restores)
		waking = id
	}
	finishWake(waking)
	finishWake(f.output.Restores[0].Instance)
	f.requireDormant()
}

func TestRestoreTimeoutBeginsAfterAStartDelay(t *testing.T) {
	f := newFixture(t, 10, 10)
	id := f.wakeService("web")
	f.ReportStartDelay(id, 2*f.config.RestoreTimeout, f.now)
	f.advanceClock(2 * f.config.RestoreTimeout)
	f.RequeueStart(id, f.now)
	f.advanceClock(f.config.RestoreTimeout - 1)
	require.Empty(t, f.output.Stops)
	f.advanceClock(1)
	require.Len(t, f.output.Stops, 1)
	f.requireDormant()
}
