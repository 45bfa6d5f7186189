package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
)

func TestRemovalWaitsForARestartingSuccessor(t *testing.T) {
	const active, suspect = clusterv1.NodeState_NODE_STATE_ACTIVE, clusterv1.NodeState_NODE_STATE_SUSPECT
	for successor, expected := range map[*clusterv1.NodeRecord]bool{
		{State: active, Draining: true}:                         true,
		{State: suspect}:                                        true,
		{State: active, Draining: true, DrainRequested: true}:   false,
		{State: active, Draining: true, RemovalRequested: true}: false,
		{State: clusterv1.NodeState_NODE_STATE_REMOVED}:         false,
	} {
		s := storetest.Open(t)
		txn := s.Begin()
		successor.Name, successor.Role = "successor", clusterv1.NodeRole_NODE_ROLE_HOST
		s.Nodes.Put(txn, successor.Name, successor)
		s.Shards.Put(txn, store.FormatShardKey(0), &clusterv1.ShardRecord{Replicas: []string{"removed", "successor"}, Joining: []string{"successor"}})
		_, err := txn.Commit(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, (&Service{store: s}).hasUncopiedReplicas("removed"), "%v", successor)
	}
}

func TestRemovalEndsWithTwoCopiesAfterTwoSuccessorsHaveFailed(t *testing.T) {
	t.Parallel()
	shard := &clusterv1.ShardRecord{Replicas: []string{"removed", "first", "second", "home", "standby"}, Joining: []string{"first", "second"}}
	s := openStoreWithShard(t, shard)
	putHost(t, s, "spare", membership.Active)
	service := New(s, Config{})
	for _, name := range shard.Joining {
		require.True(t, service.hasUncopiedReplicas("removed"), "host %s is still copying", name)
		record := proto.CloneOf(s.Nodes.Get(name))
		record.LacksDiskSpace = true
		storetest.Put(t, s, s.Nodes, name, record)
	}
	require.False(t, service.hasUncopiedReplicas("removed"))
	putHost(t, s, "standby", membership.Dead)
	require.True(t, service.hasUncopiedReplicas("removed"), "one copy would remain")
}
