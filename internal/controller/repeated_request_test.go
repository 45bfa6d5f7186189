package controller_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
)

func TestOnlyRepeatedRequestReusesUncommittedBuild(t *testing.T) {
	var lastSnapshotKey atomic.Pointer[string]
	c := startCluster(t, clusterOptions{hooks: controllertest.Hooks{
		OnBuild: func(_ context.Context, request *hostv1.BuildSnapshotRequest) (*hostv1.BuildFailure, error) {
			lastSnapshotKey.Store(&request.Spec.SnapshotKey)
			if request.Revision > 1 {
				return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("the disk is full"))
			}
			return nil, nil
		},
	}})
	c.deployApp("web", "one")
	failRestart := func(idempotencyKey string) (snapshotKey string) {
		_, err := c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Restart: true, IdempotencyKey: idempotencyKey})
		requireError(t, err, connect.CodeResourceExhausted, "the disk is full")
		return *lastSnapshotKey.Load()
	}
	firstKey, keylessKey := failRestart("first"), failRestart("")
	require.NotEqual(t, firstKey, failRestart("second"))
	require.NotEqual(t, keylessKey, failRestart(""))
	require.Equal(t, firstKey, failRestart("first"))
}

func TestRepeatedChangeReturnsFirstResult(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{}), t.Context()
	c.deployApp("web", "one")
	c.deployApp("web", "two")
	split := newTrafficRequest("web", map[string]int32{"1": 90, "r2": 10})
	split.IdempotencyKey = "split"
	first, err := c.api.SetTraffic(ctx, split)
	require.NoError(t, err)
	require.Equal(t, (&cirrusv1.SetTrafficResponse{Traffic: c.getService("web").Service.Traffic}).String(), first.String())

	for range 12 { // The last iterations follow the pruning of r1.
		repeated, err := c.api.SetTraffic(ctx, split)
		require.NoError(t, err)
		require.Equal(t, first.String(), repeated.String())
		preview, err := c.api.SetPreview(ctx, &cirrusv1.SetPreviewRequest{Service: "web", Revision: "r1", IdempotencyKey: "preview"})
		require.NoError(t, err)
		require.Equal(t, "http://r1--web.localhost", preview.PreviewUrl)
		c.deployApp("web", "two")
	}
	require.NoError(t, getError(c.api.DeleteService(ctx, &cirrusv1.DeleteServiceRequest{Service: "web"})))
	requireError(t, getError(c.api.SetTraffic(ctx, split)), connect.CodeFailedPrecondition, "has since been deleted")
	c.deployApp("web", "three")
	requireError(t, getError(c.api.SetTraffic(ctx, split)), connect.CodeFailedPrecondition, "has since been deleted")
}
