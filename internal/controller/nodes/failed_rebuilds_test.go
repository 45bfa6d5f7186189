package nodes

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
)

func TestRemovalKeepsTheOnlyHostThatCanStartAService(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	putHost(t, s, "first", membership.Active)
	putHost(t, s, "second", membership.Active)
	storetest.Put(t, s, s.Shards, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: []string{"removed", "first", "second"}})
	for _, scenario := range []struct {
		failingHosts               []string
		unreachableHost            string
		isDrained, expectedRefusal bool
	}{
		{},
		{failingHosts: []string{"first"}},
		{failingHosts: []string{"first"}, unreachableHost: "second", expectedRefusal: true},
		{failingHosts: []string{"first", "second"}, expectedRefusal: true},
		{failingHosts: []string{"first", "second"}, unreachableHost: "removed", expectedRefusal: true},
		{unreachableHost: "second"},
		{failingHosts: []string{"first", "second"}, isDrained: true},
		{failingHosts: []string{"first", "second", "removed"}},
	} {
		putHost(t, s, "removed", membership.Active)
		service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) (*hostv1.ListFailedRebuildsResponse, error) {
			if name == scenario.unreachableHost {
				return nil, context.DeadlineExceeded
			}
			if slices.Contains(scenario.failingHosts, name) {
				return &hostv1.ListFailedRebuildsResponse{ServiceKeys: []string{"web.shop"}}, nil
			}
			return nil, nil
		}})
		require.NoError(t, service.DrainNode(t.Context(), "removed", scenario.isDrained, 0))
		if err := service.requestRemoval(t.Context(), "removed", false); scenario.expectedRefusal {
			require.ErrorContains(t, err, "web.shop", "%+v", scenario)
		}
		require.Equal(t, !scenario.expectedRefusal, s.Nodes.Get("removed").RemovalRequested, "%+v", scenario)
	}
}

func TestRemovalIsRefusedIfNoSuccessorAnswers(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	putHost(t, s, "removed", membership.Active)
	putHost(t, s, "successor", membership.Active)
	storetest.Put(t, s, s.Shards, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: []string{"removed", "successor"}})
	var queryError error
	service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) (*hostv1.ListFailedRebuildsResponse, error) {
		if name == "successor" {
			return &hostv1.ListFailedRebuildsResponse{ServiceKeys: []string{"web.shop"}}, queryError
		}
		return nil, nil
	}})
	require.ErrorContains(t, service.requestRemoval(t.Context(), "removed", false), "web.shop")

	queryError = context.DeadlineExceeded
	require.ErrorIs(t, service.requestRemoval(t.Context(), "removed", false), errOnlyCopy)
	require.True(t, store.IsInService(s.Nodes.Get("removed")))
}

// openStoreWithShard returns a store that has only shard, and an active host for each of its replicas.
func openStoreWithShard(t *testing.T, shard *clusterv1.ShardRecord) *store.Store {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	for _, name := range shard.Replicas {
		putHost(t, s, name, membership.Active)
	}
	storetest.Put(t, s, s.Shards, store.FormatShardKey(0), shard)
	return s
}

func TestDrainAndRemovalWaitForASuccessorThatMissedADeploy(t *testing.T) {
	t.Parallel()
	s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"source", "full"}})
	var hasCopied atomic.Bool
	var queryCount atomic.Int32
	service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) (*hostv1.ListFailedRebuildsResponse, error) {
		if name != "full" || hasCopied.Load() {
			return &hostv1.ListFailedRebuildsResponse{}, nil
		}
		queryCount.Add(1)
		return &hostv1.ListFailedRebuildsResponse{UncopiedServiceKeys: []string{"web.shop"}}, nil
	}})
	err := service.requestRemoval(t.Context(), "source", false)
	require.ErrorIs(t, err, errOnlyCopy)
	require.ErrorContains(t, err, "web.shop")

	result := make(chan error, 1)
	go func() { result <- service.DrainNode(t.Context(), "source", true, 0) }()
	require.Eventually(t, func() bool { return queryCount.Load() >= 3 || len(result) > 0 }, time.Minute, time.Millisecond)
	require.True(t, store.IsInService(s.Nodes.Get("source")))
	hasCopied.Store(true)
	require.NoError(t, <-result)
}

func TestRemovalWaitsForAMissedDeployOnlyToKeepTwoCopies(t *testing.T) {
	t.Parallel()
	s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"source", "full", "other"}})
	service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) (*hostv1.ListFailedRebuildsResponse, error) {
		return &hostv1.ListFailedRebuildsResponse{UncopiedServiceKeys: map[string][]string{"full": {"web.shop"}}[name]}, nil
	}})
	require.ErrorIs(t, service.requestRemoval(t.Context(), "source", false), errOnlyCopy)
	require.NoError(t, service.checkFailedRebuilds(t.Context(), "full"), "the full host has no copy to lose")
	putHost(t, s, "spare", membership.Active)
	require.NoError(t, service.requestRemoval(t.Context(), "source", false))
}

func TestRemovalWaitsForSuccessorsUntilASilentHostIsDead(t *testing.T) {
	t.Parallel()
	s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}})
	for name, successor := range map[string]struct {
		state                     membership.State
		response                  *hostv1.ListFailedRebuildsResponse
		queryError, expectedError error
	}{
		"complete copy": {state: membership.Active},
		"no answer":     {state: membership.Active, queryError: context.DeadlineExceeded, expectedError: errOnlyCopy},
		"restart":       {state: membership.Suspect, expectedError: errOnlyCopy},
		"failed boot":   {state: membership.Active, response: &hostv1.ListFailedRebuildsResponse{ServiceKeys: []string{"web.shop"}}, expectedError: errOnlyCopy},
		"missed deploy": {state: membership.Active, response: &hostv1.ListFailedRebuildsResponse{UncopiedServiceKeys: []string{"web.shop"}}, expectedError: errOnlyCopy},
	} {
		putHost(t, s, "successor", successor.state)
		service := New(s, Config{ListFailedRebuilds: func(context.Context, string) (*hostv1.ListFailedRebuildsResponse, error) {
			return successor.response, successor.queryError
		}})
		for _, state := range []membership.State{membership.Suspect, membership.Fenced} {
			putHost(t, s, "source", state)
			require.ErrorIs(t, service.requestRemoval(t.Context(), "source", false), successor.expectedError, "%s, source is %s", name, state)
			require.Equal(t, successor.expectedError == nil, s.Nodes.Get("source").RemovalRequested, name)
			require.NoError(t, service.requestRemoval(t.Context(), "source", true), name)
		}
		putHost(t, s, "source", membership.Dead)
		require.NoError(t, service.requestRemoval(t.Context(), "source", false), name)
	}
}

func newServiceWithSilentHosts(s *store.Store) *Service {
	return New(s, Config{ListFailedRebuilds: func(context.Context, string) (*hostv1.ListFailedRebuildsResponse, error) {
		return nil, context.DeadlineExceeded
	}})
}

func TestWaitingRemovalFailsIfASilentHostDoesNotBecomeDead(t *testing.T) {
	t.Parallel()
	s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}})
	putHost(t, s, "source", membership.Suspect)
	service := newServiceWithSilentHosts(s)
	service.config.Timing = membership.Timing{} // No detector runs, so the call need not wait.
	ctx, cancel := context.WithTimeout(t.Context(), replicaCopyTimeout/5)
	defer cancel()
	require.ErrorIs(t, service.RemoveNode(ctx, "source", false, 0), errOnlyCopy)
	require.NoError(t, ctx.Err())
}

func TestRemovalOfAnUnhealthyHostWaitsForItsSuccessors(t *testing.T) {
	t.Parallel()
	s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}})
	service := newServiceWithSilentHosts(s)
	require.ErrorIs(t, service.requestRemoval(t.Context(), "source", false), errOnlyCopy)
	storetest.Put(t, s, s.Nodes, "source", &clusterv1.NodeRecord{
		Name: "source", Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, Problem: "the disk does not respond",
	})
	require.ErrorIs(t, service.requestRemoval(t.Context(), "source", false), errOnlyCopy)
	require.False(t, s.Nodes.Get("source").RemovalRequested)
	require.NoError(t, service.requestRemoval(t.Context(), "source", true))
}
