package nodes

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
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
		removals.Go(func() { results <- c.service.RemoveNode(t.Context(), fmt.Sprint("host-", index), false) })
	}
	require.ErrorIs(t, <-results, ErrLastInService, "the other calls wait for their hosts to exit")

	removed := "host-0"
	if !c.getRecord(removed).RemovalRequested {
		removed = "host-1"
	}
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(c.service.DrainNode(t.Context(), removed, false)))
}

func TestOnlyAForcedRepetitionDeclaresADrainingNodeGone(t *testing.T) {
	t.Parallel()
	for _, isGone := range []bool{false, true} {
		s := storetest.Open(t)
		storetest.Put(t, s, s.Nodes, "host", &clusterv1.NodeRecord{
			Name: "host", Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_SUSPECT, RemovalRequested: true, RenewedSinceRemovalRequest: true,
		})
		service := New(s, Config{})
		service.config.Timing = membership.Timing{} // No detector runs, so the call need not wait.
		err := service.RemoveNode(t.Context(), "host", isGone)
		require.ErrorContains(t, err, "is not removed yet")
		require.Equal(t, !isGone, s.Nodes.Get("host").RenewedSinceRemovalRequest)
	}
}
