package controller_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/test/harness"
)

func TestRemovalIsRefusedIfAllSuccessorsRunAnEarlierRelease(t *testing.T) {
	var queryCount atomic.Int64
	var isUpgraded atomic.Bool
	c := startCluster(t, clusterOptions{hostCount: 2, hooks: controllertest.Hooks{OnListFailedRebuilds: func() error {
		if queryCount.Add(1); isUpgraded.Load() {
			return nil
		}
		return connect.NewError(connect.CodeUnimplemented, errors.New("a host of an earlier release"))
	}}})
	c.deployApp("web", "one")
	c.waitForReplicas("web", 2)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	initialCount := queryCount.Load()
	go func() { _ = getError(c.api.RemoveNode(ctx, &cirrusv1.RemoveNodeRequest{Name: "host-0"})) }()
	hasBegun := func() bool {
		response, _ := c.api.ListNodes(ctx, &cirrusv1.ListNodesRequest{})
		return slices.ContainsFunc(response.GetNodes(), (*cirrusv1.Node).GetDraining)
	}
	harness.WaitUntil(t, "both hosts were asked three times", func() bool { return queryCount.Load() >= initialCount+6 || hasBegun() })
	require.False(t, hasBegun(), "no successor has confirmed that it can start web")
	isUpgraded.Store(true)
	harness.WaitUntil(t, "the removal begins", hasBegun)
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
