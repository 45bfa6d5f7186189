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
	s.controllers[0].pausedUntil = s.now + time.Minute
	s.runFor(30 * time.Second)
	require.Len(t, s.openStreams(1, holder), 1)
	s.waitForHolderRemoval()
	require.Empty(t, s.openStreams(1))
}

func TestRejoinedHolderIgnoresOldGrants(t *testing.T) {
	s := startScript(t, newSettings(8))
	replay := s.recordMessages()
	holder := s.spillToHolder()
	s.setReplicasFull(false)
	s.waitForHolderRemoval()
	require.Len(t, s.openStreams(8), 8)
	s.store.updateHolders(s.home.name, escrow.HolderUpdate{
		ShardVersion: s.store.current.shards[0].revision, Incarnation: s.home.incarnation, Add: []string{holder.name},
	})
	s.waitUntilHealthy()
	replay()
	require.Empty(t, s.openStreams(1, holder))
}
