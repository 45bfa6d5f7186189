package host

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

func TestRepeatedHolderUpdatesShareOneCallBehindASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requests := make(chan *clusterv1.UpdateHoldersRequest, 1000)
		updater := &holderUpdater{send: func(_ context.Context, request *clusterv1.UpdateHoldersRequest) error {
			requests <- request
			time.Sleep(time.Minute)
			return nil
		}}
		for version := range int64(5) {
			for shard := range uint32(100) {
				updater.enqueue(t.Context(), escrow.HolderUpdate{Shard: shard, ShardVersion: version})
				synctest.Wait()
			}
		}
		time.Sleep(time.Hour)
		require.Len(t, requests, 2)
		<-requests
		changes := (<-requests).GetChanges()
		require.Len(t, changes, 100)
		for _, change := range changes {
			require.EqualValues(t, 4, change.GetExpectedStoreRevision())
		}
	})
}
