package relocation

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/test/harness"
)

func TestRegisteredRouterIsCalledUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	s, role := storetest.Open(t), clusterv1.NodeRole_NODE_ROLE_ROUTER
	announcer := &Announcer{Store: s}
	storetest.Put(t, s, s.Nodes, "registered", &clusterv1.NodeRecord{Name: "registered", Role: role, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
	for name, expected := range map[string]bool{"registered": false, "unregistered": true} {
		storetest.Put(t, s, s.FormerNodes, name, &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{Name: name, Role: role}})
		isRemoved, err := announcer.RemoveNode(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, expected, isRemoved)
	}
	require.Equal(t, []string{"registered"}, s.FormerNodes.ListKeys())
	require.Equal(t, clusterv1.NodeState_NODE_STATE_REMOVED, s.Nodes.Get("unregistered").GetState(), "the failure detector waits for its requests")
}

func TestRefusedConnectionsAloneDoNotProveThatARouterHasStopped(t *testing.T) {
	t.Parallel()
	s, ip := storetest.Open(t), controllertest.NewLoopbackIP()
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	// A port without a listener looks like one that NAT forwards to another network namespace, and that a firewall rejects.
	storetest.Put(t, s, s.FormerNodes, "filtered", &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{
		Name: "filtered", Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, ClusterAddress: ip + ":1",
	}})
	storetest.Put(t, s, s.FormerNodes, "host", &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{
		Name: "host", Role: clusterv1.NodeRole_NODE_ROLE_HOST, ClusterAddress: ip + ":1",
	}})
	announcer := &Announcer{Store: s, Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), ListControllers: func() []string { return nil }}
	go func() { _ = announcer.Run(t.Context()) }()
	harness.WaitUntil(t, "the problem names the firewall", func() bool {
		return strings.Contains(announcer.DescribeProblem("filtered"), "a firewall rejects this controller")
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*membership.DefaultTiming().FenceDelay())
	defer cancel()
	require.ErrorContains(t, announcer.WaitForRouters(ctx), "may still serve old revisions: filtered")

	_, err := announcer.RemoveNode(t.Context(), "filtered")
	require.NoError(t, err)
	require.NoError(t, announcer.WaitForRouters(t.Context()))
	require.NoError(t, announcer.CheckRegistration("host"))
}
