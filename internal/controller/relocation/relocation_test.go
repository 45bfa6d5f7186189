package relocation

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestRouterWithOpenClientPortIsNotStopped(t *testing.T) {
	t.Parallel()
	s, ip := storetest.Open(t), controllertest.NewLoopbackIP()
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	listener, err := net.Listen("tcp", ip+":0")
	require.NoError(t, err)
	defer listener.Close()
	for name, clientAddress := range map[string]string{"filtered": listener.Addr().String(), "stopped": ip + ":2"} {
		storetest.Put(t, s, s.FormerNodes, name, &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{
			Name: name, Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, ClusterAddress: ip + ":1", ClientAddress: clientAddress,
		}})
	}
	announcer := &Announcer{Store: s, Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), ListControllers: func() []string { return nil }}
	go func() { _ = announcer.Run(t.Context()) }()
	harness.WaitUntil(t, "the stopped router is recognized", func() bool { return s.FormerNodes.Get("stopped").IsStopped })
	require.Contains(t, announcer.DescribeProblem("filtered"), "a firewall may reject this controller")
	require.Equal(t, []string{"filtered"}, announcer.surveyFormerCluster().pendingRouters)
}

func TestRemoteRouterThatRefusesConnectionsBlocksChanges(t *testing.T) {
	t.Parallel()
	s, localIP, remoteIP := storetest.Open(t), controllertest.NewLoopbackIP(), controllertest.NewLoopbackIP()
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	for _, router := range []*clusterv1.NodeEndpoint{
		{Name: "local", ClusterAddress: localIP + ":1", ClientAddress: localIP + ":2"},
		{Name: "remote", ClusterAddress: remoteIP + ":1", ClientAddress: remoteIP + ":2"},
		{Name: "remote-of-earlier-release", ClusterAddress: remoteIP + ":1"},
	} {
		router.Role = clusterv1.NodeRole_NODE_ROLE_ROUTER
		storetest.Put(t, s, s.FormerNodes, router.Name, &clusterv1.FormerNodeRecord{Node: router})
	}
	announcer := &Announcer{
		Store: s, Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), ListControllers: func() []string { return nil },
		isLocalIP: func(ip net.IP) bool { return ip.String() == localIP },
	}
	go func() { _ = announcer.Run(t.Context()) }()
	harness.WaitUntil(t, "the local router counts as stopped", func() bool { return s.FormerNodes.Get("local").IsStopped })
	remoteNames := []string{"remote", "remote-of-earlier-release"}
	require.Equal(t, remoteNames, announcer.surveyFormerCluster().pendingRouters)
	for _, name := range remoteNames {
		harness.WaitUntil(t, "the problem names the firewall", func() bool {
			return strings.Contains(announcer.DescribeProblem(name), "a firewall rejects this controller")
		})
		_, err := announcer.RemoveNode(t.Context(), name)
		require.NoError(t, err)
	}
	require.NoError(t, announcer.WaitForRouters(t.Context()))
}

func TestIsLocalIP(t *testing.T) {
	addresses, err := net.InterfaceAddrs()
	require.NoError(t, err)
	for _, address := range addresses {
		require.True(t, isLocalIP(address.(*net.IPNet).IP), address)
	}
	require.True(t, isLocalIP(net.ParseIP("127.1.2.3")))
	require.False(t, isLocalIP(net.ParseIP("203.0.113.77")))
}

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
		Name: "filtered", Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, ClusterAddress: ip + ":1", ClientAddress: ip + ":2",
	}})
	announcer := &Announcer{Store: s, Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), ListControllers: func() []string { return nil }}
	go func() { _ = announcer.Run(t.Context()) }()
	knownbug.ExpectInAnyAttempt(t, "a local router behind NAT whose firewall rejects both ports counts as stopped", func() error {
		for deadline := time.Now().Add(3 * membership.DefaultTiming().FenceDelay()); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if s.FormerNodes.Get("filtered").IsStopped {
				return errors.New("IsStopped is set without any evidence but ECONNREFUSED")
			}
		}
		return nil
	})
}

func TestChangesWaitWhileAStoppedRouterCouldFindAHostWithALease(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	storetest.Put(t, s, s.FormerNodes, "host", &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{Name: "host", Role: clusterv1.NodeRole_NODE_ROLE_HOST}})
	storetest.Put(t, s, s.FormerNodes, "router", &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{Name: "router", Role: clusterv1.NodeRole_NODE_ROLE_ROUTER}, IsStopped: true})
	// With a canceled context, WaitForRouters returns an error exactly if it would wait.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// routerSeenAt is in the future, so that the lease cannot expire during a stall of the test.
	announcer := &Announcer{Store: s, routerSeenAt: time.Now().Add(time.Hour)}
	require.ErrorIs(t, announcer.WaitForRouters(ctx), context.Canceled)
	require.ErrorContains(t, announcer.CheckRegistration("host"), "admission leases")

	announcer.routerSeenAt = time.Now().Add(-membership.DefaultTiming().FenceDelay() - minAnnounceInterval)
	require.NoError(t, announcer.WaitForRouters(ctx))
	require.NoError(t, announcer.CheckRegistration("host"))
}
