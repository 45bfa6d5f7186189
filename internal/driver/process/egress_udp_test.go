//go:build linux

package process

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

// echoDatagrams returns the first datagrams that arrive at address, and sends each back.
func echoDatagrams(t *testing.T, address string) <-chan string {
	socket, err := net.ListenPacket("udp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	received := make(chan string, 10)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			length, client, err := socket.ReadFrom(buffer)
			if err != nil {
				return
			}
			if len(received) < cap(received) {
				received <- string(buffer[:length])
			}
			_, _ = socket.WriteTo(buffer[:length], client)
		}
	}()
	return received
}

func TestOutboundDatagrams(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	const remote, routerAddress = sandboxtest.RemoteAddress, "198.51.100.10"
	const burstCount = 450 // more than a default queue holds, and less than twice the default net.core.rmem_max does
	var metrics, atRouter <-chan string
	var burstServer *net.UDPConn
	sandboxtest.AddRemoteMachine(t, func() {
		var err error
		burstServer, err = net.ListenUDP("udp", &net.UDPAddr{Port: 8126})
		require.NoError(t, err)
		t.Cleanup(func() { burstServer.Close() })
		require.NoError(t, burstServer.SetReadBuffer(1<<20))
		sandboxtest.AddAddress(t, sandboxtest.RemoteDevice, routerAddress)
		echoDatagrams(t, remote+":7000")
		metrics, atRouter = echoDatagrams(t, remote+":8125"), echoDatagrams(t, routerAddress+":443")
	})
	atHost := echoDatagrams(t, sandboxtest.HostAddress+":7000")
	d := startDriver(t, Config{})
	router := netip.MustParseAddrPort(routerAddress + ":443")
	d.SetCluster(&egress.Cluster{Nodes: map[netip.Addr]bool{router.Addr(): true}, PublicListeners: map[netip.AddrPort]bool{router: true}})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	var output outputTail
	spec.Log = output.writeChunk
	restored := restoreSnapshot(t, d, spec)
	exchange := func(address string, port, byteCount, socketCount int) string {
		return callApp(t, restored, "/shell", fmt.Sprintf(`python3 -c '
import os, socket
sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(%d)]
try:
    for s in sockets + sockets[:1]:
        s.settimeout(30); s.connect(("%s", %d)); data = os.urandom(%d); s.send(data)
        assert s.recvfrom(65536) == (data, s.getpeername())
    print("echoed")
except OSError as error:
    print(error.strerror)'`, socketCount, address, port, byteCount))
	}

	for _, byteCount := range []int{0, 1, 1473, 65507} {
		assert.Equal(t, "echoed", exchange(remote, 7000, byteCount, 1), "%d bytes", byteCount)
	}
	assert.Equal(t, "echoed", exchange(remote, 7000, 1, 300), "more sockets than flows")
	assert.Equal(t, "Connection refused", exchange(remote, 7001, 1, 1))
	assert.Equal(t, "Connection refused", exchange(sandboxtest.HostAddress, 7000, 1, 1))
	assert.Equal(t, "Connection refused", exchange(routerAddress, 443, 1, 1))
	assert.Contains(t, output.String(), "a datagram to "+routerAddress+":443 was dropped: denied: it is the address of a node")
	assert.Empty(t, atHost)
	assert.Empty(t, atRouter)
	assert.False(t, restored.(*instance).HasOutboundConnection(), "a flow must not count as a connection")

	const sendBurst = `python3 -c '
import socket
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
for _ in range(%d): s.sendto(bytes(%d), ("` + remote + `", 8126))'`
	callApp(t, restored, "/shell", fmt.Sprintf(sendBurst, burstCount, 15))
	require.NoError(t, burstServer.SetReadDeadline(time.Now().Add(testTimeout)))
	for index := range burstCount {
		_, err := burstServer.Read(make([]byte, 100))
		require.NoError(t, err, "datagram %d of a burst", index)
	}
	require.NotContains(t, output.String(), "datagrams were dropped")
	callApp(t, restored, "/shell", fmt.Sprintf(sendBurst, 20_000, 60_000))
	require.Eventually(t, func() bool { return strings.Contains(output.String(), "datagrams were dropped") }, testTimeout, pollInterval)

	const sendAtExit = `python3 -c '
import os, signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
if not os.fork():
    os.closerange(1, 3)
    signal.sigwait([signal.SIGTERM])
    socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(b"hits:1|c", ("` + remote + `", 8125))
os._exit(0)'`
	callApp(t, restored, "/shell", sendAtExit)
	restored.Stop(testTimeout)
	require.NoError(t, waitForExit(t, restored))
	select {
	case metric := <-metrics:
		require.Equal(t, "hits:1|c", metric)
	case <-time.After(testTimeout):
		t.Fatal("the datagram that the app sent at its exit did not arrive")
	}
}
