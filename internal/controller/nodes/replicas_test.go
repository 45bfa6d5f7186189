package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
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
