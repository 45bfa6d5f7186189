package ingress_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/routertest"
)

func getPort(address unix.Sockaddr, _ error) int {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port
	case *unix.SockaddrInet6:
		return address.Port
	}
	return 0
}

// duplicatePeerSocket returns a descriptor for the other end of client, which must be in this process.
func duplicatePeerSocket(t *testing.T, client net.Conn) int {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		if getPort(unix.Getpeername(fd)) == client.LocalAddr().(*net.TCPAddr).Port && getPort(unix.Getsockname(fd)) == client.RemoteAddr().(*net.TCPAddr).Port {
			duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
			require.NoError(t, err)
			t.Cleanup(func() { _ = unix.Close(duplicate) })
			return duplicate
		}
	}
	t.Fatalf("no socket has the peer address %v", client.LocalAddr())
	return -1
}

// SO_LINGER decides whether the kernel ends the connections of a killed router with a reset or with a FIN.
func TestRouterCrashResetsOnlyAnUnfinishedTunnelWithoutCloseFrames(t *testing.T) {
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", r.Header.Get("Upgrade"))
		_, _ = buffered.ReadByte()
	})
	for protocol, expectsReset := range map[string]bool{"tcp": true, "websocket": false, "WebSocket": false} {
		client := f.SendRaw("GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: Upgrade\r\nUpgrade: " + protocol + "\r\n\r\n")
		require.Equal(t, protocol, client.ReadResponse().Header.Get("Upgrade"))
		routerSocket := duplicatePeerSocket(t, client)
		resetsOnClose := func() bool {
			linger, err := unix.GetsockoptLinger(routerSocket, unix.SOL_SOCKET, unix.SO_LINGER)
			require.NoError(t, err)
			return linger.Onoff != 0
		}
		require.Equal(t, expectsReset, resetsOnClose(), "open tunnel with protocol %s", protocol)
		_, err := io.ReadAll(client.SendText("x").Reader)
		require.NoError(t, err)
		require.False(t, resetsOnClose(), "finished tunnel with protocol %s", protocol)
	}
}

func TestAppsResponseSelectsTheKindOfTunnel(t *testing.T) {
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\nOffer: %s\r\n\r\n",
			r.Header.Get("Choice"), r.Header.Get("Upgrade"))
		_, _ = buffered.ReadByte()
	})
	for _, test := range []struct {
		fields, expectedOffer, choice string
		expectsReset                  bool
	}{
		{"websocket\r\nUpgrade: tcp", "websocket, tcp", "tcp", true},
		{"websocket", "websocket", "tcp", true},
		{"tcp, websocket", "tcp, websocket", "websocket", false},
		{"H2C,, WebSocket/13\r\nUpgrade: h2c-like", "WebSocket/13, h2c-like", "WebSocket/13", false},
	} {
		client := f.SendRaw("GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: Upgrade\r\nUpgrade: " + test.fields +
			"\r\nChoice: " + test.choice + "\r\n\r\n")
		require.Equal(t, test.expectedOffer, client.ReadResponse().Header.Get("Offer"))
		linger, err := unix.GetsockoptLinger(duplicatePeerSocket(t, client), unix.SOL_SOCKET, unix.SO_LINGER)
		require.NoError(t, err)
		require.Equal(t, test.expectsReset, linger.Onoff != 0, "offer %q, choice %q", test.fields, test.choice)
		_, err = io.ReadAll(client.SendText("x").Reader)
		require.NoError(t, err)
	}
}
