package nodes

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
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
		removals.Go(func() { results <- c.service.RemoveNode(t.Context(), fmt.Sprint("host-", index)) })
	}
	require.ErrorIs(t, <-results, ErrLastInService, "the other calls wait for their hosts to exit")

	removed := "host-0"
	if !c.getRecord(removed).RemovalRequested {
		removed = "host-1"
	}
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(c.service.DrainNode(t.Context(), removed, false)))
}
