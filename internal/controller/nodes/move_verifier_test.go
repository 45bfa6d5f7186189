package nodes

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
)

func TestMoveKeepsItsSourceWhileAnotherReplicaMayLackAService(t *testing.T) {
	t.Parallel()
	failedBoot := &hostv1.ListFailedRebuildsResponse{ServiceKeys: []string{"web.shop"}}
	for name, scenario := range map[string]struct {
		// The host "target" first answers with targetResponse and targetError. Then every host answers with finalResponse.
		targetResponse, finalResponse *hostv1.ListFailedRebuildsResponse
		targetError                   error
	}{
		"failed boot":               {targetResponse: failedBoot},
		"missed deploy":             {targetResponse: &hostv1.ListFailedRebuildsResponse{UncopiedServiceKeys: []string{"web.shop"}}},
		"no answer":                 {targetError: context.DeadlineExceeded},
		"source loses its snapshot": {targetResponse: failedBoot, finalResponse: failedBoot},
	} {
		t.Run(name, func(t *testing.T) {
			s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"home", "standby", "source", "target"}, Home: "home", Standby: "standby", Leaving: "source"})
			var isFinal atomic.Bool
			var queryCount atomic.Int32
			service := New(s, Config{ListFailedRebuilds: func(_ context.Context, name string) (*hostv1.ListFailedRebuildsResponse, error) {
				if isFinal.Load() {
					return scenario.finalResponse, nil
				}
				if name != "target" {
					return &hostv1.ListFailedRebuildsResponse{}, nil
				}
				queryCount.Add(1)
				return scenario.targetResponse, scenario.targetError
			}})
			var loop sync.WaitGroup
			t.Cleanup(loop.Wait)
			loop.Go(func() { newPlacementLoop(service).run(t.Context()) })
			isDropped := func() bool { return !slices.Contains(s.FindShard("web.shop").Replicas, "source") }
			require.Eventually(t, func() bool { return queryCount.Load() >= 4 || isDropped() }, time.Minute, time.Millisecond)
			require.False(t, isDropped())
			isFinal.Store(true)
			require.Eventually(t, isDropped, time.Minute, time.Millisecond)
		})
	}
}
