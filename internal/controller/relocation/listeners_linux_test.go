package relocation

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/listenerid"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/test/harness"
)

// openRefusingListener returns the port of a listener that refuses each connection, as one
// behind a firewall's reject rule does. It is bound to an interface index that does not exist.
func openRefusingListener(t *testing.T, network, ip string) (port string) {
	t.Helper()
	config := net.ListenConfig{Control: func(_, _ string, connection syscall.RawConn) error {
		var optionErr error
		err := connection.Control(func(fd uintptr) {
			optionErr = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, 1<<30)
		})
		return errors.Join(err, optionErr)
	}}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(t.Context(), network, ip+":0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	_, port, err = net.SplitHostPort(listener.Addr().String())
	require.NoError(t, err)
	return port
}

func TestRefusedConnectionsAloneDoNotProveThatARouterHasStopped(t *testing.T) {
	t.Parallel()
	s, ip := storetest.Open(t), controllertest.NewLoopbackIP()
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	formatID := func(ip, port string) string {
		return listenerid.Format(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(ip + ":" + port)))
	}
	listenerIDs := map[string]string{
		"any-address":      formatID(ip, openRefusingListener(t, "tcp", "")),
		"any-ipv4-address": formatID(ip, openRefusingListener(t, "tcp4", "")),
		"one-address":      formatID(ip, openRefusingListener(t, "tcp4", ip)),
		"wildcard-binding": formatID("[::]", openRefusingListener(t, "tcp4", ip)),
		"other-namespace":  strings.Replace(formatID(ip, "1"), "/", "/1", 1),
		"other-boot":       "0" + formatID(ip, "1"),
		"earlier-release":  "",
		"stopped":          formatID(ip, openRefusingListener(t, "tcp4", controllertest.NewLoopbackIP())),
	}
	for name, id := range listenerIDs {
		require.Equal(t, name == "stopped", listenerid.IsClosed(id), name)
		storetest.Put(t, s, s.FormerNodes, name, &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{
			Name: name, Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, ClusterAddress: ip + ":1", ListenerId: id,
		}})
	}
	announcer := &Announcer{Store: s, Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), ListControllers: func() []string { return nil }}
	go func() { _ = announcer.Run(t.Context()) }()
	harness.WaitUntil(t, "the stopped router is recognized", func() bool { return s.FormerNodes.Get("stopped").IsStopped })
	delete(listenerIDs, "stopped")
	for name := range listenerIDs {
		harness.WaitUntil(t, "the problem names the firewall", func() bool {
			return strings.Contains(announcer.DescribeProblem(name), "a firewall rejects this controller")
		})
		require.Contains(t, announcer.surveyFormerCluster().pendingRouters, name)
		_, err := announcer.RemoveNode(t.Context(), name)
		require.NoError(t, err)
	}
	require.NoError(t, announcer.WaitForRouters(t.Context()))
}
