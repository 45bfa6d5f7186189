package ingress

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

func TestStartingRouterIsReadyOnlyAfterItsFirstDials(t *testing.T) {
	t.Parallel()
	stalled, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := startFixture(t, writeOK, func(f *fixture) {
		f.table.Apply(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{{
			Name: "stalled", Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, SessionAddress: stalled.Addr().String(),
		}}})
	})
	dispatchers := f.ingress.config.Dispatchers
	require.Equal(t, "ok", f.sendRaw(getRequest).readResponse().body)
	require.ErrorContains(t, dispatchers.CheckReady(true), "still opening its sessions")
	stalled.Close()
	require.Eventually(t, func() bool { return dispatchers.CheckReady(false) == nil }, waitTimeout, time.Millisecond)
	for _, host := range f.hosts {
		host.closeServer()
	}
	require.Eventually(t, func() bool { return dispatchers.CheckReady(true) != nil }, waitTimeout, time.Millisecond)
}
