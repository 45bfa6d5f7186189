package relocation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
)

func TestRegisteredRouterIsCalledUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	s, role := storetest.Open(t), clusterv1.NodeRole_NODE_ROLE_ROUTER
	announcer := &Announcer{Store: s}
	storetest.Put(t, s, s.Nodes, "registered", &clusterv1.NodeRecord{Name: "registered", Role: role, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
	for name, expected := range map[string]bool{"registered": false, "unregistered": true} {
		storetest.Put(t, s, s.FormerNodes, name, &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{Name: name, Role: role}})
		isRemoved, err := announcer.RemoveNode(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, expected, isRemoved)
	}
	require.Equal(t, []string{"registered"}, s.FormerNodes.ListKeys())
	require.Equal(t, clusterv1.NodeState_NODE_STATE_REMOVED, s.Nodes.Get("unregistered").GetState(), "the failure detector waits for its requests")
}

func TestChangesWaitWhileAStoppedRouterCouldFindAHostWithALease(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	storetest.Put(t, s, s.FormerNodes, "host", &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{Name: "host", Role: clusterv1.NodeRole_NODE_ROLE_HOST}})
	storetest.Put(t, s, s.FormerNodes, "router", &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{Name: "router", Role: clusterv1.NodeRole_NODE_ROLE_ROUTER}, IsStopped: true})
	// With a canceled context, WaitForRouters returns an error exactly if it would wait.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// routerSeenAt is in the future, so that the lease cannot expire during a stall of the test.
	announcer := &Announcer{Store: s, routerSeenAt: time.Now().Add(time.Hour)}
	require.ErrorIs(t, announcer.WaitForRouters(ctx), context.Canceled)
	require.ErrorContains(t, announcer.CheckRegistration("host"), "admission leases")

	announcer.routerSeenAt = time.Now().Add(-membership.DefaultTiming().FenceDelay() - minAnnounceInterval)
	require.NoError(t, announcer.WaitForRouters(ctx))
	require.NoError(t, announcer.CheckRegistration("host"))
}
