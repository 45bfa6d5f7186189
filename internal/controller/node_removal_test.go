package controller_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// Like a host of an earlier release, controllertest.Host does not implement ListFailedRebuilds.
func TestRemovalIsRefusedIfAllSuccessorsRunAnEarlierRelease(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.deployApp("web", "one")
	c.waitForReplicas("web", 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- getError(c.api.RemoveNode(ctx, &cirrusv1.RemoveNodeRequest{Name: "host-0"})) }()
	var violation error
	harness.WaitUntil(t, "the removal begins or is refused", func() bool {
		response, _ := c.api.ListNodes(ctx, &cirrusv1.ListNodesRequest{})
		if slices.ContainsFunc(response.GetNodes(), (*cirrusv1.Node).GetDraining) {
			violation = errors.New("host-0 is being removed, although no successor has confirmed that it can start web")
		}
		return violation != nil || len(result) > 0
	})
	knownbug.Expect(t, "a removal misses the failed rebuilds of a successor that runs an earlier release", violation)
}

func TestRepeatedDrainAndRemovalFailAfterACancellation(t *testing.T) {
	c := startCluster(t, clusterOptions{hostCount: 2})
	c.deployApp("web", "one")
	c.waitForReplicas("web", 2)
	before, err := c.api.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
	require.NoError(t, err)
	require.NoError(t, getError(c.api.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: "host-0", Cancel: true})))
	require.ErrorContains(t, getError(c.api.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: "host-0", StartRevision: before.StoreRevision})), "was cancelled")
	require.ErrorContains(t, getError(c.api.RemoveNode(t.Context(), &cirrusv1.RemoveNodeRequest{Name: "host-0", StartRevision: before.StoreRevision})), "was cancelled")

	after, err := c.api.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(after.Nodes, (*cirrusv1.Node).GetDraining))
	require.NoError(t, getError(c.api.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: "host-0", StartRevision: after.StoreRevision})))
}
