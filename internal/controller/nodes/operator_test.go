package nodes

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

func TestConcurrentRemovalsKeepOneHostAndCannotBeCancelled(t *testing.T) {
	t.Parallel()
	const hostCount = 8
	c := startTestCluster(t, membership.DefaultTiming(), testShardCount)
	c.startNodes(pki.RoleHost, hostCount)
	var removals sync.WaitGroup
	t.Cleanup(removals.Wait)
	results := make(chan error, hostCount)
	for index := range hostCount {
		removals.Go(func() { results <- c.service.RemoveNode(t.Context(), fmt.Sprint("host-", index), false, 0) })
	}
	require.ErrorIs(t, <-results, ErrLastInService, "the other calls wait for their hosts to exit")

	removed := "host-0"
	if !c.getRecord(removed).RemovalRequested {
		removed = "host-1"
	}
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(c.service.DrainNode(t.Context(), removed, false, 0)))
}

func TestOnlyAForcedRequestDeclaresAHostOrADrainingRouterGone(t *testing.T) {
	t.Parallel()
	const host, router = clusterv1.NodeRole_NODE_ROLE_HOST, clusterv1.NodeRole_NODE_ROLE_ROUTER
	for _, scenario := range []struct {
		role                                 clusterv1.NodeRole
		isRepetition, isForced, expectedGone bool
	}{
		{host, false, false, false}, {host, true, false, false}, {host, false, true, true}, {host, true, true, true},
		{router, false, false, false}, {router, true, false, false}, {router, true, true, true},
	} {
		s := storetest.Open(t)
		storetest.Put(t, s, s.Nodes, "node", &clusterv1.NodeRecord{
			Name: "node", Role: scenario.role, State: clusterv1.NodeState_NODE_STATE_SUSPECT, Phase: clusterv1.NodePhase(membership.Running), RemovalRequested: scenario.isRepetition,
		})
		service := New(s, Config{})
		service.config.Timing = membership.Timing{} // No detector runs, so the call need not wait.
		require.ErrorContains(t, service.RemoveNode(t.Context(), "node", scenario.isForced, 0), "is not removed yet")
		require.Equal(t, scenario.expectedGone, s.Nodes.Get("node").DeclaredGone, "%+v", scenario)
		require.NoError(t, service.DrainNode(t.Context(), "node", false, 0))
		require.False(t, s.Nodes.Get("node").DeclaredGone, "a cancelled removal must not stay declared")
	}
}

func TestRemovedHostRunsUntilItsReplicasAreCopied(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, membership.DefaultTiming(), testShardCount)
	c.isCopyingPaused.Store(true)
	removed := c.startNode(c.buildNodeConfig(pki.RoleHost, "removed"))
	c.waitUntil("the first host has all homes", func() bool { return c.countHomes("removed") == testShardCount })
	require.NoError(t, c.service.DrainNode(t.Context(), "removed", true, 0))
	successor := c.startNodes(pki.RoleHost, 1)[0]
	result := make(chan error, 1)
	go func() { result <- c.service.RemoveNode(t.Context(), "removed", false, 0) }()
	c.waitUntil("the host drains", func() bool { return removed.status.Load().Draining })
	select {
	case <-removed.RemovalRequested():
		t.Fatal("the host was told to exit while it had the only caught-up replicas")
	case <-time.After(c.timing.RenewInterval):
	}

	c.isCopyingPaused.Store(false)
	for index := range uint32(testShardCount) {
		successor.ConfirmReplica(index)
	}
	<-removed.RemovalRequested()
	c.waitUntil("the host is deregistered", func() bool { return removed.Deregister(t.Context()) == nil })
	require.NoError(t, <-result)
}

func TestRemovedHostServesUntilAnotherHasACopy(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, membership.DefaultTiming(), testShardCount)
	c.isCopyingPaused.Store(true)
	removed := c.startNode(c.buildNodeConfig(pki.RoleHost, "removed"))
	c.waitUntil("the first host has all homes", func() bool { return c.countHomes("removed") == testShardCount })
	successor := c.startNodes(pki.RoleHost, 1)[0]
	ctx, cancel := context.WithTimeout(t.Context(), c.timing.RenewInterval)
	defer cancel()
	require.Error(t, c.service.RemoveNode(ctx, "removed", false, 0))
	require.False(t, c.service.store.Nodes.Get("removed").Draining)
	require.Equal(t, testShardCount, c.countHomes("removed"))

	result := make(chan error, 1)
	go func() { result <- c.service.RemoveNode(t.Context(), "removed", false, 0) }()
	c.isCopyingPaused.Store(false)
	for index := range uint32(testShardCount) {
		successor.ConfirmReplica(index)
	}
	<-removed.RemovalRequested()
	c.waitUntil("the host is deregistered", func() bool { return removed.Deregister(t.Context()) == nil })
	require.NoError(t, <-result)
}

func putHost(t *testing.T, s *store.Store, name string, state membership.State) {
	storetest.Put(t, s, s.Nodes, name, &clusterv1.NodeRecord{Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState(state)})
}

// openStoreWithOneCopy returns a store in which the host "successor" is copying the only shard from the host "source".
func openStoreWithOneCopy(t *testing.T) *store.Store {
	s := storetest.Open(t)
	putHost(t, s, "source", membership.Active)
	putHost(t, s, "successor", membership.Active)
	storetest.Put(t, s, s.Shards, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}, Joining: []string{"successor"}})
	return s
}

func TestDrainedHostServesUntilAnotherHasACopy(t *testing.T) {
	t.Parallel()
	s := openStoreWithOneCopy(t)
	service := New(s, Config{})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- service.DrainNode(t.Context(), "source", true, 0) }()
	require.Error(t, service.DrainNode(ctx, "source", true, 0))
	require.True(t, store.IsInService(s.Nodes.Get("source")))

	storetest.Put(t, s, s.Shards, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}})
	require.NoError(t, <-result)
	require.True(t, s.Nodes.Get("source").Draining)
	require.NoError(t, service.DrainNode(t.Context(), "successor", true, 0), "the last host in service waits for no copy")
	require.True(t, s.Nodes.Get("successor").Draining)
}

func TestRemovalWaitsForACopyWhileItsHostRestarts(t *testing.T) {
	t.Parallel()
	s := openStoreWithOneCopy(t)
	service := New(s, Config{})
	for _, scenario := range []struct {
		state         membership.State
		isForced      bool
		expectedError error
	}{
		{membership.Active, false, errOnlyCopy}, {membership.Active, true, errOnlyCopy},
		{membership.Suspect, false, errOnlyCopy}, {membership.Suspect, true, nil},
		{membership.Fenced, false, errOnlyCopy}, {membership.Dead, false, nil},
	} {
		putHost(t, s, "source", scenario.state)
		require.ErrorIs(t, service.requestRemoval(t.Context(), "source", scenario.isForced), scenario.expectedError, "%+v", scenario)
		require.Equal(t, scenario.expectedError == nil, s.Nodes.Get("source").Draining, "%+v", scenario)
	}
}

func TestRemovalWaitsForAFullDiskOnlyToKeepTwoCopies(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	service := New(s, Config{})
	putShard := func(copies ...string) {
		storetest.Put(t, s, s.Shards, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: append(copies, "joining"), Joining: []string{"joining"}})
	}
	reportDisk := func(isFull bool) {
		identity := membership.Identity{Name: "joining", Role: membership.RoleHost}
		message := wire.EncodeRenewRequest(membership.RenewRequest{Identity: identity, LacksDiskSpace: isFull})
		request := wire.DecodeRenewRequest(message, pki.Peer{Name: "joining", Role: pki.RoleHost}, "")
		_, write := membership.DecideRenewal(request, wire.DecodeRecord(s.Nodes.Get("joining")), membership.WitnessSet{})
		storetest.Put(t, s, s.Nodes, "joining", wire.EncodeRecord(*write))
	}
	putHost(t, s, "first", membership.Active)
	putShard("removed", "first")
	reportDisk(true)
	require.True(t, service.hasUncopiedReplicas("removed"), "one copy would remain")

	putHost(t, s, "second", membership.Active)
	putShard("removed", "first", "second")
	require.False(t, service.hasUncopiedReplicas("removed"))
	reportDisk(false)
	require.True(t, service.hasUncopiedReplicas("removed"), "the copy is only slow")

	reportDisk(true)
	putHost(t, s, "third", membership.Active)
	require.True(t, service.hasUncopiedReplicas("removed"), "another host can copy the shard")
}

// requestRemoval makes one attempt to begin a removal.
func (s *Service) requestRemoval(ctx context.Context, name string, isGone bool) error {
	return s.updateNode(ctx, name, s.newRemovalUpdate(ctx, name, isGone))
}

func TestCancellationEndsTheWaitForACopy(t *testing.T) {
	t.Parallel()
	s := openStoreWithOneCopy(t)
	service, otherController := New(s, Config{}), New(s, Config{})
	for _, request := range []func(context.Context, string, bool, int64) error{service.DrainNode, service.RemoveNode} {
		result := make(chan error, 1)
		go func() { result <- request(t.Context(), "source", true, 0) }()
		// A cancellation that precedes the request has no effect on it.
		require.Eventually(t, func() bool {
			return otherController.DrainNode(t.Context(), "source", false, 0) == nil && len(result) > 0
		}, time.Minute, 50*time.Millisecond)
		require.ErrorContains(t, <-result, "was cancelled before it began")
		require.True(t, store.IsInService(s.Nodes.Get("source")))
	}
	storetest.Put(t, s, s.Shards, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}})
	require.NoError(t, service.DrainNode(t.Context(), "source", true, 0))
}

func TestCancellationEndsThePendingRemovalOfASilentHost(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	putHost(t, s, "silent", membership.Suspect)
	service := New(s, Config{})
	result := make(chan error, 1)
	go func() { result <- service.RemoveNode(t.Context(), "silent", false, 0) }()
	require.Eventually(t, func() bool { return s.Nodes.Get("silent").RemovalRequested }, time.Minute, time.Millisecond)
	require.NoError(t, service.DrainNode(t.Context(), "silent", false, 0))
	require.ErrorContains(t, <-result, "was cancelled")
}
