package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestHostThatMissedASplitDropsTheHalfThatItHasLeft(t *testing.T) {
	var services []*clusterv1.ServiceRecord
	var keysByShard [2][]string
	for number := range 10 {
		key := fmt.Sprint("service-", number)
		index := naming.ComputeShard(key, 2)
		services, keysByShard[index] = append(services, &clusterv1.ServiceRecord{Key: key, StoreRevision: 1}), append(keysByShard[index], key)
	}
	for retainedIndex := range uint32(2) {
		r := newRecords("host")
		r.merge(&clusterv1.FeedUpdate{
			StoreRevision: 1, Cluster: &clusterv1.ClusterRecord{StoreRevision: 1, ShardCount: 1},
			Shards: []*clusterv1.ShardRecord{{StoreRevision: 1, Replicas: []string{"host"}}}, Services: services,
		}, true)
		update := r.merge(&clusterv1.FeedUpdate{
			StoreRevision: 3, Cluster: &clusterv1.ClusterRecord{StoreRevision: 2, InitialShardCount: 1, ShardCount: 2},
			Shards: []*clusterv1.ShardRecord{{StoreRevision: 2, Index: retainedIndex, Replicas: []string{"host"}}},
		}, true)
		require.Equal(t, []uint32{1 - retainedIndex}, update.DroppedShards)
		require.ElementsMatch(t, keysByShard[1-retainedIndex], update.DroppedServices)
		require.True(t, r.isInScope(keysByShard[retainedIndex][0]))
	}
}
