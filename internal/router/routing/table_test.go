package routing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

func TestResolveHostNames(t *testing.T) {
	var table Table
	table.Apply(&clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{Domain: "apps.test", ShardCount: 1},
		Domains: []*clusterv1.DomainRecord{{Name: "shop.test", ServiceKey: "shop.acme"}, {Name: "old.test", ServiceKey: "old"}},
	})
	table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "old.test", Deleted: true}}})
	for authority, expected := range map[string]Route{
		"Hello.APPS.test.:8080":    {Service: "hello"},
		"r3--hello.acme.apps.test": {Service: "hello.acme", Preview: 3},
		"SHOP.test:":               {Service: "shop.acme", Domain: "shop.test"},
	} {
		require.Equal(t, expected, table.Resolve(NormalizeHost(authority)), authority)
	}
	for _, authority := range []string{"", "old.test", "apps.test", "helloapps.test", "[::1]:80", "a.apps.test:b", strings.Repeat("a", 300) + ".apps.test"} {
		require.Empty(t, table.Resolve(NormalizeHost(authority)).Service, authority)
	}
}

func TestListReplicasFollowsTheShardRecord(t *testing.T) {
	var table Table
	require.Empty(t, table.ListReplicas("hello"))
	table.Apply(&clusterclient.Update{Cluster: &clusterv1.ClusterRecord{ShardCount: 1}})
	require.Empty(t, table.ListReplicas("hello"))
	table.Apply(&clusterclient.Update{
		Nodes:  []*clusterv1.NodeRecord{{Name: "c", Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_SUSPECT}},
		Shards: []*clusterv1.ShardRecord{{Home: "c", Standby: "b", Replicas: []string{"a", "b", "c"}}},
	})
	require.Equal(t, []*Host{table.GetHost("c"), table.GetHost("b"), table.GetHost("a")}, table.ListReplicas("hello"))
	require.True(t, table.GetHost("c").IsAdmitting())
	require.False(t, table.GetHost("b").IsAdmitting(), "a host without a record has no address")
}
