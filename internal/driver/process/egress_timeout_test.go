//go:build linux

package process

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestAppsTCPTimeoutsDetectASilentPeer(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	sandboxtest.AddRemoteMachine(t, func() { serveTCP(t, remoteServerAddress, answerPing) })
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot))
	require.Empty(t, callApp(t, app, "/", `
probed, writing, plain = connect(timeout=25), connect(timeout=25), connect(timeout=25)
probed.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT: probed.setsockopt(socket.SOL_TCP, option, 1)
writing.setsockopt(socket.SOL_TCP, socket.TCP_USER_TIMEOUT, 1000)`))

	link, err := netlink.LinkByName(sandboxtest.HostDevice)
	require.NoError(t, err)
	require.NoError(t, netlink.NeighSet(&netlink.Neigh{ // No device has this hardware address.
		LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: net.ParseIP(sandboxtest.RemoteAddress), HardwareAddr: net.HardwareAddr{2, 0, 0, 0, 0, 1},
	}))
	require.Equal(t, "ConnectionResetError\nConnectionResetError\nTimeoutError", callApp(t, app, "/", `
plain.settimeout(0.1)
for connection in writing, plain: connection.send(b"query")
for connection in probed, writing, plain:
    try: connection.recv(1)
    except OSError as error: print(type(error).__name__)`))
}

func TestDNSFailsOverWithinTheAppsTimeout(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	for _, address := range []string{"127.0.0.2:53", "127.0.0.3:53"} {
		silent, err := net.ListenPacket("udp", address)
		require.NoError(t, err)
		defer silent.Close()
	}
	serveDNS(t, "127.0.0.4:53", 0)
	path := filepath.Join(t.TempDir(), "resolv.conf")
	require.NoError(t, os.WriteFile(path, []byte("nameserver 127.0.0.2\nnameserver 127.0.0.3\nnameserver 127.0.0.4\noptions attempts:5 timeout:1\n"), 0o600))
	d := startDriver(t, Config{ResolverPath: path})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{}))
	require.Equal(t, "["+sandboxtest.RemoteAddress+"]", callApp(t, restored, "/resolve", "udp database.test."))
}
