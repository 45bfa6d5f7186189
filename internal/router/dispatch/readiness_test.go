package dispatch_test

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routertest"
)

func TestStartingRouterIsReadyOnlyAfterItsFirstDials(t *testing.T) {
	t.Parallel()
	stalled, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) {
		f.Table.Apply(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{{
			Name: "stalled", Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, SessionAddress: stalled.Addr().String(),
		}}})
	})
	dispatchers := f.Dispatchers
	require.Equal(t, "ok", f.SendRaw(routertest.GetRequest).ReadResponse().Text)
	require.ErrorContains(t, dispatchers.CheckReady(true), "still opening its sessions")
	stalled.Close()
	require.Eventually(t, func() bool { return dispatchers.CheckReady(false) == nil }, routertest.WaitTimeout, time.Millisecond)
	for _, host := range f.Hosts {
		host.CloseServer()
	}
	require.Eventually(t, func() bool { return dispatchers.CheckReady(true) != nil }, routertest.WaitTimeout, time.Millisecond)
}
