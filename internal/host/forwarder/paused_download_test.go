package forwarder

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestPausedDownloadOutlastsTheAppsClose(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	download := f.startCall("stalled", getHead)
	conn, err := f.instance.listener.(*net.TCPListener).AcceptTCP()
	require.NoError(t, err)
	defer conn.Close()
	_, err = http.ReadRequest(bufio.NewReader(conn))
	require.NoError(t, err)
	require.NoError(t, conn.SetWriteBuffer(128<<10))
	_, err = fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
	require.NoError(t, err)
	download.waitUntil(func(r result) bool { return len(r.heads) > 0 })

	// The body ends where backpressure blocks the write, so its last bytes are in the app's send buffer.
	body := make([]byte, 16<<20)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	writtenBytes, err := conn.Write(body)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	shortenOrphanTimeouts(t, conn)
	require.NoError(t, conn.Close())
	waitForSocketRemoval(t, conn)

	f.routerLoop.Call(func() {
		download.isStalled = false
		if !download.result.hasEnded {
			download.stream.Consume(len(download.result.body))
		}
	})
	var violation error
	if response := download.waitForEnd(); len(response.body) != writtenBytes {
		violation = fmt.Errorf("received %d of %d bytes, reset code %v", len(response.body), writtenBytes, response.resetCode)
	}
	// On a loaded machine, the write deadline can expire before the buffers are full.
	knownbug.ExpectIntermittent(t, "the kernel discards the end of a paused download after the app's close", violation)
}

// shortenOrphanTimeouts makes the kernel remove conn's socket about 1 s after its close, with or without unsent data.
func shortenOrphanTimeouts(t *testing.T, conn *net.TCPConn) {
	rawConn, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_USER_TIMEOUT, 100))
		require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_LINGER2, 1))
	}))
}

func waitForSocketRemoval(t *testing.T, conn net.Conn) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	require.NoError(t, err)
	defer unix.Close(socket)
	local, remote := netip.MustParseAddrPort(conn.LocalAddr().String()), netip.MustParseAddrPort(conn.RemoteAddr().String())
	require.Eventually(t, func() bool {
		_, err := sockdiag.ReadState(socket, local, remote)
		return errors.Is(err, sockdiag.ErrNotFound)
	}, testTimeout, 10*time.Millisecond)
}
