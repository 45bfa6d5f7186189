package nodes

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/feed"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

func TestRemovedNodeIsRefusedUntilItsCertificateExpiresAndThenDeleted(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	feed.NewHub(s, nil, func() []string { return nil }) // Its observers receive the deletions.
	putNode := func(name string, role membership.Role, state membership.State, hasRequestsEnded bool) {
		identity := membership.Identity{Name: name, Role: role, DiskID: "disk", ClusterAddress: "address"}
		storetest.Put(t, s, s.Nodes, name, wire.EncodeRecord(membership.Record{Identity: identity, State: state, OpenRequestsKnown: hasRequestsEnded}))
	}
	putNode("host", membership.RoleHost, membership.Removed, false)
	putNode("router", membership.RoleRouter, membership.Removed, true)
	putNode("reused", membership.RoleHost, membership.Removed, false)
	putNode("dead", membership.RoleHost, membership.Dead, false)
	putNode("holder", membership.RoleHost, membership.Removed, false)
	putNode("recent-router", membership.RoleRouter, membership.Removed, false)
	putNode("witness", membership.RoleRouter, membership.Removed, true)
	storetest.Put(t, s, s.Shards, "0", &clusterv1.ShardRecord{Holders: []string{"holder"}})
	storetest.Put(t, s, s.Witnesses, store.SingletonKey, &clusterv1.WitnessRecord{Retired: []*clusterv1.WitnessSet{{Members: []*clusterv1.WitnessMember{{Name: "witness"}}}}})

	service, now := New(s, Config{}), time.Now()
	require.NoError(t, service.expireRemovedNodes(t.Context(), now))
	require.NoError(t, service.expireRemovedNodes(t.Context(), now.Add(pki.CertificateLifetime)))
	require.Empty(t, s.Nodes.Get("host").ClusterAddress)
	request := membership.RenewRequest{Identity: membership.Identity{Name: "host", Role: membership.RoleHost, DiskID: "disk"}}
	reply, _ := membership.DecideRenewal(request, wire.DecodeRecord(s.Nodes.Get("host")), membership.WitnessSet{})
	require.Equal(t, membership.NodeRemoved, reply.Verdict)

	putNode("reused", membership.RoleHost, membership.Active, false)
	require.NoError(t, service.expireRemovedNodes(t.Context(), now.Add(removedRecordRetention)))
	require.ElementsMatch(t, []string{"reused", "dead", "holder", "recent-router", "witness"}, s.Nodes.ListKeys())
}

// An earlier release signs every certificate with the join time 0.
func TestRemovalByEarlierReleaseIsRevokedOnlyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	s, isUpgradeComplete := storetest.Open(t), false
	putRouter := func(name string, state clusterv1.NodeState) {
		storetest.Put(t, s, s.Nodes, name, &clusterv1.NodeRecord{Name: name, Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, State: state})
	}
	putRouter("removed", clusterv1.NodeState_NODE_STATE_REMOVED)
	putRouter("reused", clusterv1.NodeState_NODE_STATE_REMOVED)
	service := New(s, Config{IsUpgradeComplete: func(context.Context) bool { return isUpgradeComplete }})
	require.Error(t, service.storeMissingRemovals(t.Context()))
	require.False(t, s.IsRemoved("reused", 0))

	putRouter("reused", clusterv1.NodeState_NODE_STATE_ACTIVE)
	isUpgradeComplete = true
	require.NoError(t, service.storeMissingRemovals(t.Context()))
	require.False(t, s.IsRemoved("reused", 0))
	require.True(t, s.IsRemoved("removed", 0))
}
