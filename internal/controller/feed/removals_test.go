package feed

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestUpgradedRouterReceivesEarlierRemovals(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	revision := storetest.Put(t, s, s.Removals, "removed", &clusterv1.RemovalRecord{Name: "removed"})
	request := &clusterv1.WatchFeedRequest{AfterRevision: revision, ClusterId: s.Cluster.Get(store.SingletonKey).ClusterId}
	err := NewHub(s, nil, func() []string { return nil }).Serve(t.Context(), pki.Peer{Role: pki.RoleRouter, Name: "router"}, request, func(update *clusterv1.FeedUpdate) error {
		require.Len(t, update.Removals, 1)
		return io.EOF
	})
	require.ErrorIs(t, err, io.EOF)
}
