package gate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

// startRampFixture deploys revision 2 to a spread that runs revision 1.
func startRampFixture(t *testing.T) *fixture {
	f := newFixture(t, 100, 100)
	f.SetGrant(f.service, Grant{Slots: 10, Signals: Signals{IsSpread: true}}, f.now)
	f.Release(f.acquireLease(Request{}).Lease, Completed, f.now)
	f.setWeights(1, 0, 100)
	return f
}

func TestRampMovesPinnedConnectionsGradually(t *testing.T) {
	f, random := startRampFixture(t), rand.New(rand.NewPCG(1, 0))
	f.finishRestores(failure.None)
	pins, reconnectCount := make([]naming.Revision, 200), 0
	for index := range pins {
		pins[index] = 1
	}
	for second := range 4 {
		newCount := 0
		for range 2000 {
			pin := &pins[random.IntN(len(pins))]
			decision := f.acquireLease(Request{Acquire: session.Acquire{Revision: *pin}})
			*pin = decision.Revision
			if decision.Superseded {
				*pin = 0
				reconnectCount++
			}
			newCount += int(decision.Revision) - 1
			f.Release(decision.Lease, Completed, f.now)
			f.advanceClock(500 * time.Microsecond)
		}
		require.InDelta(t, (float64(second)+0.5)/4, float64(newCount)/2000, 0.06, "share in second %d", second)
	}
	require.Less(t, reconnectCount, 3*len(pins)/2)
	require.False(t, f.service.IsRamping(f.now))
	require.EqualValues(t, 2, f.acquireLease(Request{}).Revision)
	require.True(t, f.acquireLease(Request{Acquire: session.Acquire{Revision: 1}}).Superseded)
}

func TestRampMakesNoRequestWaitForTheNewInstance(t *testing.T) {
	f := startRampFixture(t)
	require.Len(t, f.output.Restores, 1)
	f.advanceClock(900 * time.Millisecond)
	for _, request := range []Request{{}, {Acquire: session.Acquire{Revision: 1}}, {Acquire: session.Acquire{Revision: 1, RejectsSuperseded: true}}} {
		decision := f.Acquire(f.service, request, f.now)
		require.Equal(t, Leased, decision.Status)
		require.False(t, decision.Superseded)
		f.Release(decision.Lease, Completed, f.now)
	}
}

func TestRampEndsWithTheLastSlot(t *testing.T) {
	f := startRampFixture(t)
	require.True(t, f.service.IsRamping(f.now))
	f.SetGrant(f.service, Grant{Signals: Signals{IsSpread: true}}, f.now)
	f.SetGrant(f.service, Grant{Slots: 10, Signals: Signals{IsSpread: true}}, f.now)
	require.EqualValues(t, 2, f.acquireLease(Request{}).Revision)
}

func TestRampReplacesANewInstanceThatHasStopped(t *testing.T) {
	f := startRampFixture(t)
	started := f.output.Restores[0].Instance
	f.finishRestores(failure.None)
	f.RemoveInstance(started, f.now)
	require.EqualValues(t, 1, f.acquireOne().Revision)
	require.Equal(t, 1, f.finishRestores(failure.None))
	require.EqualValues(t, 2, f.acquireOne().Revision)
}
