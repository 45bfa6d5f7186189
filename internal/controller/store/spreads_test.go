package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func TestServiceHostsFollowTheSpreads(t *testing.T) {
	shard := &clusterv1.ShardRecord{Replicas: []string{"home"}, Holders: []string{"former", "first", "shared"}}
	require.Equal(t, ListShardHosts(shard), ListServiceHosts(shard, "dormant"), "a record of an earlier release has no spreads")

	SetSpreads(shard, []*clusterv1.Spread{
		{ServiceKey: "a", Holders: []string{"first", "shared"}, ReadyHosts: []string{"home", "first", "dead"}},
		{ServiceKey: "b", Holders: []string{"shared"}},
	})
	require.Equal(t, []string{"home", "first"}, FindSpread(shard, "a").ReadyHosts)
	require.Equal(t, []string{"home", "former"}, ListServiceHosts(shard, "dormant"))
	require.Equal(t, []string{"home", "former", "shared"}, ListServiceHosts(shard, "b"))

	shard.Replicas, shard.Holders = []string{"home", "first"}, []string{"shared"}
	SetSpreads(shard, shard.Spreads)
	shard.Replicas, shard.Holders = []string{"home"}, []string{"shared", "first"}
	SetSpreads(shard, shard.Spreads)
	require.Equal(t, []string{"home", "first"}, ListServiceHosts(shard, "dormant"), "a holder that has been a replica may have any slot")
}
