package nodes

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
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
		service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) ([]string, error) {
			if name == scenario.unreachableHost {
				return nil, context.DeadlineExceeded
			}
			if slices.Contains(scenario.failingHosts, name) {
				return []string{"web.shop"}, nil
			}
			return nil, nil
		}})
		require.NoError(t, service.DrainNode(t.Context(), "removed", scenario.isDrained))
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
	service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) ([]string, error) {
		if name == "successor" {
			return []string{"web.shop"}, queryError
		}
		return nil, nil
	}})
	require.ErrorContains(t, service.requestRemoval(t.Context(), "removed", false), "web.shop")

	queryError = context.DeadlineExceeded
	require.ErrorIs(t, service.requestRemoval(t.Context(), "removed", false), errOnlyCopy)
	require.True(t, store.IsInService(s.Nodes.Get("removed")))
}
