package relocation

import (
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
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

func TestLocalRouterWithAListenerIsNotStopped(t *testing.T) {
	t.Parallel()
	s, ip := storetest.Open(t), controllertest.NewLoopbackIP()
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	for name, port := range map[string]string{
		"any-address":      openRefusingListener(t, "tcp", ""),
		"any-ipv4-address": openRefusingListener(t, "tcp4", ""),
		"one-address":      openRefusingListener(t, "tcp4", ip),
		"stopped":          openRefusingListener(t, "tcp4", controllertest.NewLoopbackIP()),
	} {
		storetest.Put(t, s, s.FormerNodes, name, &clusterv1.FormerNodeRecord{Node: &clusterv1.NodeEndpoint{
			Name: name, Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, ClusterAddress: ip + ":" + port, ClientAddress: ip + ":2",
		}})
	}
	announcer := &Announcer{Store: s, Identity: pkitest.NewIssuer(t)(pki.RoleController, "controller"), ListControllers: func() []string { return nil }}
	go func() { _ = announcer.Run(t.Context()) }()
	harness.WaitUntil(t, "the stopped router is recognized", func() bool { return s.FormerNodes.Get("stopped").IsStopped })
	runningNames := []string{"any-address", "any-ipv4-address", "one-address"}
	require.Equal(t, runningNames, announcer.surveyFormerCluster().pendingRouters)
	for _, name := range runningNames {
		harness.WaitUntil(t, "the problem names the listener", func() bool { return strings.Contains(announcer.DescribeProblem(name), "a process listens on") })
	}
}

func TestListenerOnAnotherAddressOfTheHostnameIsFound(t *testing.T) {
	t.Parallel()
	port := openRefusingListener(t, "tcp4", "127.0.0.1")
	dialedAddress, err := net.ResolveTCPAddr("tcp", "[::1]:"+port)
	require.NoError(t, err)
	require.ErrorContains(t, checkNoListener(t.Context(), "localhost:"+port, dialedAddress), "a process listens on 127.0.0.1:"+port)
}
