package gate

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

const idleTimeout = 30 * time.Second

// fixture is a gate with one service that has its whole cap. Its output accumulates.
type fixture struct {
	*Gate
	t          *testing.T
	now        time.Duration
	service    *Service
	otherHosts []string
}

func (*fixture) CanGetSlots() bool                               { return true }
func (*fixture) IsAuthoritative() bool                           { return true }
func (*fixture) MarkDirty()                                      {}
func (*fixture) StartLoadMeasurement(time.Duration)              {}
func (f *fixture) Redirect(failure.Code, time.Duration) []string { return f.otherHosts }

func newFixture(t *testing.T, serviceCap int, instanceConcurrency uint32) *fixture {
	f := &fixture{Gate: New(NewDefaultConfig(), &timerheap.Heap{}, &Output{}), t: t, now: time.Hour}
	f.config.InstanceBurstSize = math.MaxInt32 // Only cpuModel answers sample requests.
	f.SetAdmissionDeadline(timerheap.Never)
	f.addService("app", serviceCap, instanceConcurrency)
	return f
}

// addService makes a new service the one that the fixture's methods use.
func (f *fixture) addService(key string, serviceCap int, instanceConcurrency uint32) {
	f.service = &Service{Observer: f}
	f.SetRecord(f.service, Record{Key: key, Generation: 1, Cap: serviceCap, Revisions: []Revision{
		{Number: 1, Weight: 100, InstanceConcurrency: instanceConcurrency, IdleTimeout: idleTimeout, Deadline: time.Hour},
	}}, f.now)
	f.SetGrant(f.service, Grant{Slots: serviceCap, IsWholeCap: true}, f.now)
}

// setWeights deploys consecutive revisions from first, with the weights given.
func (f *fixture) setWeights(first naming.Revision, weights ...uint16) {
	record := f.service.Record
	template := record.Revisions[0]
	record.Generation, record.Revisions = record.Generation+1, nil
	for index, weight := range weights {
		template.Number, template.Weight = first+naming.Revision(index), weight
		record.Revisions = append(record.Revisions, template)
	}
	f.SetRecord(f.service, record, f.now)
}

func (f *fixture) advanceClock(duration time.Duration) {
	end := f.now + duration
	for f.timers.GetNextDeadline() <= end {
		f.now = max(f.now, f.timers.GetNextDeadline())
		f.timers.FireDue(f.now)
	}
	f.now = end
}

func (f *fixture) acquireOne() Decision { return f.Acquire(f.service, Request{}, f.now) }

func (f *fixture) queueRequests(count int) {
	f.t.Helper()
	for range count {
		require.Equal(f.t, Pending, f.acquireOne().Status)
	}
}

func (f *fixture) takeDecisions() []Decision {
	decisions := f.output.Decisions
	f.output.Decisions = nil
	return decisions
}

// finishRestores completes the restores in progress, but not those that start as a result.
func (f *fixture) finishRestores(code failure.Code) (restoreCount int) {
	restores := f.output.Restores
	f.output.Restores = nil
	for _, restore := range restores {
		f.FinishRestore(restore.Instance, code, f.now)
	}
	return len(restores)
}

// acquireLease returns a delivered lease for request, after a restore if one is needed.
func (f *fixture) acquireLease(request Request) Decision {
	f.t.Helper()
	decision := f.Acquire(f.service, request, f.now)
	if decision.Status == Pending {
		f.finishRestores(failure.None)
		decision = f.takeDecisions()[0]
	}
	require.Equal(f.t, Leased, decision.Status)
	f.MarkDelivered(decision.Lease, f.now)
	return decision
}

func (f *fixture) requireRejections(count int, code failure.Code) {
	f.t.Helper()
	decisions := f.takeDecisions()
	require.Len(f.t, decisions, count)
	for _, decision := range decisions {
		require.Equal(f.t, code, decision.Code)
	}
}

// requireDormant lets all timeouts pass and checks that only the table row remains.
func (f *fixture) requireDormant() {
	f.t.Helper()
	f.advanceClock(2 * time.Minute)
	for _, stop := range f.output.Stops {
		f.RemoveInstance(stop.Instance, f.now)
	}
	require.Zero(f.t, f.GetTotals())
	require.Empty(f.t, f.wakingInstances)
	require.Nil(f.t, f.service.activity)
	require.Equal(f.t, timerheap.Never, f.timers.GetNextDeadline())
}
