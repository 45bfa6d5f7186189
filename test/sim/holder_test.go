package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

func (s *script) setReplicasFull(isFull bool) {
	for _, h := range []*host{s.home, s.standby, s.replica} {
		h.setFull(isFull)
	}
}

// spillToHolder fills the replicas and returns the host that serves in their place.
func (s *script) spillToHolder() *host {
	s.setReplicasFull(true)
	require.Less(s.t, s.measureOutage(), 500*time.Millisecond)
	name := s.sendRequest().servingHost
	require.Contains(s.t, s.store.current.shards[0].Holders, name)
	return s.findRegisteredHost(name)
}

func (s *script) getSpread() escrow.Spread {
	for _, spread := range s.store.current.shards[0].spreads {
		if spread.Service == s.service.key {
			return spread
		}
	}
	return escrow.Spread{}
}

func (s *script) waitForHolderRemoval() {
	s.waitUntil(30*time.Second, func() bool { return len(s.store.current.shards[0].Holders) == 0 })
	s.runFor(time.Second)
}

func TestFullReplicasSpillToHolderThatNextHomeCollects(t *testing.T) {
	s := startScript(t, newSettings(3))
	s.interceptMessage = func(envelope escrow.Envelope, _ func()) bool {
		require.True(t, s.store.current.shards[0].hasMember(envelope.To), "%s received a message before the store listed it", envelope.To)
		return false
	}
	s.spillToHolder()
	streams := s.openStreams(2)
	require.Len(t, streams, 2)

	s.interceptMessage = nil
	s.setReplicasFull(false)
	s.cutPower(s.home.machine, s.home.crash, s.home.start)
	s.runFor(time.Minute)
	require.Len(t, s.openStreams(3), 1)
	s.requireOpen(streams)
}

func TestHolderThatMissedItsRemovalServesNoOldRevision(t *testing.T) {
	s := startScript(t, newSettings(8))
	holder := s.spillToHolder()
	holder.feedStalledUntil = s.now + time.Minute
	s.waitForHolderRemoval()
	s.deployAndWait(newSettings(8))
	s.measureOutage()
	require.EqualValues(t, 2, s.requests[len(s.requests)-1].revision)
	s.setReplicasFull(false)
}

func TestHolderThatMissedItsRemovalDeniesNoService(t *testing.T) {
	s := startScript(t, newSettings(8))
	holder := s.spillToHolder()
	s.setReplicasFull(false)
	s.deployAndWait(settings{isDeleted: true})
	holder.feedStalledUntil = s.now + time.Minute
	s.waitForHolderRemoval()
	s.deployAndWait(newSettings(8))
	require.Len(t, s.openStreams(1, holder), 1)

	s.service = s.createService("created-after-the-removal", newSettings(8))
	s.waitUntil(time.Second, s.service.isAcknowledged)
	require.Len(t, s.openStreams(1, holder), 1)
}

func TestHolderGetsNoSlotsWhileItsRemovalMayCommit(t *testing.T) {
	s := startScript(t, newSettings(1))
	holder := s.spillToHolder()
	s.setReplicasFull(false)
	s.runFor(s.escrow.ShrinkDelay - time.Second)
	streams := s.openStreams(1)
	s.waitUntil(15*time.Second, func() bool { return len(s.getSpread().ReadyHosts) == 0 && s.home.view == s.store.current })
	s.controllers[0].pausedUntil = s.now + 20*time.Second
	s.closeStreams(streams)
	s.runFor(2 * time.Second) // The removal is now in flight.
	require.Contains(t, s.getSpread().Holders, holder.name)

	s.setReplicasFull(true) // The home selects the same host again.
	s.sendRequest()
	s.runFor(time.Second)
	s.openStreams(1, holder)
	s.store.updateHolders(s.home.name, escrow.HolderUpdate{ // The removal commits before any later update.
		ShardVersion: s.store.current.shards[0].revision, Incarnation: s.home.incarnation, Remove: []string{holder.name},
	})
	s.waitUntil(30*time.Second, func() bool { return !s.controllers[0].isPaused() })
	s.setReplicasFull(false)
	s.runFor(time.Second)
	s.openStreams(2)
	require.Equal(t, 1, s.countOpenRequests(s.service))
}

func TestRejoinedHolderIgnoresOldGrants(t *testing.T) {
	s := startScript(t, newSettings(8))
	replay := s.recordMessages()
	holder := s.spillToHolder()
	s.setReplicasFull(false)
	s.waitForHolderRemoval()
	require.Len(t, s.openStreams(8), 8)
	s.home.feedStalledUntil = s.now + time.Second // It would remove the unused holder at once.
	s.store.updateHolders(s.home.name, escrow.HolderUpdate{
		ShardVersion: s.store.current.shards[0].revision, Incarnation: s.home.incarnation, Add: []string{holder.name},
	})
	s.runFor(100 * time.Millisecond)
	replay()
	require.Empty(t, s.openStreams(1, holder))
}

func TestDeployDoesNotWaitForTheHolderOfAnotherService(t *testing.T) {
	s := startScript(t, newSettings(8))
	holder := s.spillToHolder()
	s.setReplicasFull(false)
	s.cutPower(holder.machine, holder.crash, holder.start)
	s.deployService(s.service, newSettings(8))
	neighbor := s.createService("neighbor", newSettings(8))
	s.waitUntil(time.Second, neighbor.isAcknowledged)
	require.False(t, s.service.isAcknowledged())
}

func TestHolderThatMissedADeployOfAnotherServiceServesNoOldRevision(t *testing.T) {
	s := startScriptWithOptions(t, newSettings(8), func(o *options) { o.hostCount = 4 })
	neighbor := s.createService("neighbor", newSettings(8))
	holder := s.spillToHolder()
	s.runFor(100 * time.Millisecond)
	holder.feedStalledUntil, s.service = s.now+5*time.Second, neighbor
	s.deployAndWait(newSettings(8))
	s.measureOutage()
	require.EqualValues(t, 2, s.requests[len(s.requests)-1].revision)
	s.setReplicasFull(false)
}
