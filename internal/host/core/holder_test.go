package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestHolderDoesNotCountItsOwnStallAsSilenceOfTheHome(t *testing.T) {
	update := buildUpdate(1)
	update.Services[0].Cap = 1 // The standby has no slot.
	holder := startCores(t, update)["standby"]
	request := gate.Request{Acquire: session.Acquire{Service: update.Services[0].Key}}
	require.Equal(t, gate.Pending, holder.Acquire(request, startTime).Status)
	var output Output
	holder.TakeOutput(&output, startTime)

	resumeTime := startTime + escrow.FailureTimeout
	for now := resumeTime; len(output.Decisions) == 0; now = output.NextTick {
		holder.Tick(now)
		holder.TakeOutput(&output, now)
	}
	refusal := output.Decisions[0]
	require.Equal(t, failure.Unavailable, refusal.Code)
	require.Equal(t, session.RetryNever, refusal.Retry)
	require.InDelta(t, 2*escrow.FailureTimeout, refusal.Waited, float64(200*time.Millisecond))
}

func TestSpreadsOfAHostsOwnShardsCountAgainstItsLimit(t *testing.T) {
	update := buildUpdate(3)
	holder, sequence := startCores(t, update)["standby"], uint64(1000)
	setSpread := func(serviceIndex int, isSpread bool) {
		sequence++
		grant := escrow.Grant{Service: update.Services[serviceIndex].Key}
		grant.Sequence, grant.CapVersion, grant.IsSpread = sequence, 1, isSpread
		holder.Receive("home", escrow.Message{
			Kind: escrow.KindGrant, Ballot: escrow.Ballot{Epoch: 2, Incarnation: 1}, HolderIncarnation: 1, Grants: []escrow.Grant{grant},
		}, startTime)
	}
	setSpread(0, true)
	setSpread(0, true)
	require.True(t, holder.CanJoinSpread(), "a repeated grant must count once")
	setSpread(1, true)
	require.False(t, holder.CanJoinSpread())
	setSpread(2, true)
	setSpread(0, false)
	require.False(t, holder.CanJoinSpread(), "a replica must accept a spread above the limit")
	setSpread(1, false)
	require.True(t, holder.CanJoinSpread())

	holder.Apply(Update{DroppedShards: []uint32{0}}, startTime)
	require.Zero(t, holder.gate.CountSpreads())
}

func TestHolderReportsWakeTimeoutWhileTheSlotsAwaitARestoreOnTheHome(t *testing.T) {
	update := buildUpdate(1)
	update.Services[0].Cap = 1 // The standby has no slot.
	cores := startCores(t, update)
	request := gate.Request{Acquire: session.Acquire{Service: update.Services[0].Key}}
	for _, name := range []string{"home", "standby"} {
		require.Equal(t, gate.Pending, cores[name].Acquire(request, startTime).Status)
	}
	for now := startTime; now < startTime+time.Minute; now += time.Millisecond {
		for _, name := range []string{"home", "standby"} {
			var output Output
			cores[name].Tick(now)
			cores[name].TakeOutput(&output, now)
			for _, envelope := range output.Messages {
				cores[envelope.To].Receive(name, envelope.Message, now)
			}
			if name == "standby" && len(output.Decisions) > 0 {
				require.Equal(t, failure.WakeTimeout, output.Decisions[0].Code)
				require.Equal(t, session.RetryElsewhere, output.Decisions[0].Retry)
				return
			}
		}
	}
	require.Fail(t, "the standby made no decision")
}
