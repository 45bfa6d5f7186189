package feed

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestHostReceivesAddressesOfAllNodesOnlyWhenTheyChange(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	hub, self := NewHub(s, nil, func() []string { return nil }), pki.Peer{Role: pki.RoleHost, Name: "self"}
	writeRouter := func(state clusterv1.NodeState) {
		storetest.Put(t, s, s.Nodes, "router", &clusterv1.NodeRecord{
			Name: "router", Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, State: state, ClusterAddress: "router.test:7410", ClientAddress: "router.test:80",
		})
	}
	writeRouter(clusterv1.NodeState_NODE_STATE_ACTIVE)
	updates := make(chan *clusterv1.FeedUpdate, 100)
	go func() {
		_ = hub.Serve(t.Context(), self, &clusterv1.WatchFeedRequest{}, func(update *clusterv1.FeedUpdate) error {
			updates <- update
			return context.Cause(t.Context())
		})
	}()
	receiveAddresses := func() (received []string) {
		for revision := int64(0); revision < s.GetRevision(); hub.ReportProgress(self) {
			update := <-updates
			revision = update.StoreRevision
			for _, node := range update.NodeAddresses {
				received = append(received, fmt.Sprint(node.PrivateListeners, node.PublicListeners))
			}
		}
		return received
	}
	require.Equal(t, []string{"[router.test:7410] [router.test:80]"}, receiveAddresses())
	writeRouter(clusterv1.NodeState_NODE_STATE_SUSPECT)
	require.Empty(t, receiveAddresses())
	writeRouter(clusterv1.NodeState_NODE_STATE_REMOVED)
	require.Equal(t, []string{"[] []"}, receiveAddresses())
}
