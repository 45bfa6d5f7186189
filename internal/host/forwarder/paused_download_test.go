package forwarder

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/util/quota"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestPausedDownloadOutlastsTheAppsClose(t *testing.T) {
	t.Parallel()
	// The body exceeds the stream's window and the host's receive buffer, and its end fits the app's send buffer.
	body := make([]byte, 384<<10)
	_, _ = rand.Read(body)
	for name, test := range map[string]struct {
		output      string
		isTruncated bool
	}{
		"sized":           {fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body), false},
		"chunked":         {fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body), false},
		"close-delimited": {"\r\n" + string(body), false},
		"truncated":       {fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body)+1, body), true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, ProtocolHTTP1)
			for _, worker := range f.server.workers {
				worker.loop.Call(func() { worker.quotas = &Quotas{quota.NewPool(quota.Unlimited), quota.NewPool(quota.Unlimited)} })
			}
			download := f.startCall("queued", getHead)
			f.routerLoop.Call(func() { download.isStalled = true })
			paused := (<-f.waiters).(*exchange)
			paused.Deliver(f.grant)
			conn := f.acceptRequest(t)
			var err error
			paused.router.loop.Call(func() { err = unix.SetsockoptInt(paused.connection.conn.FD(), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10) })
			require.NoError(t, err)
			_, err = io.WriteString(conn, closingHead+test.output)
			require.NoError(t, err)
			require.NoError(t, conn.Close())

			require.Eventually(t, func() bool {
				_, err := f.instance.readSocketState(netip.MustParseAddrPort(conn.RemoteAddr().String()))
				return errors.Is(err, sockdiag.ErrNotFound)
			}, testTimeout, 10*time.Millisecond, "the app's closed socket still has unsent data")
			f.waitForPong()
			receivedBytes := len(download.waitUntil(func(r result) bool { return len(r.body) > 0 }).body)
			require.Less(t, receivedBytes, len(body), "the host ignored the stream's window")
			require.Eventually(t, func() (isCharged bool) {
				paused.router.loop.Call(func() { isCharged = int(paused.charge.socketBytes) >= len(body)-receivedBytes })
				return isCharged
			}, testTimeout, 10*time.Millisecond)

			f.routerLoop.Call(func() {
				download.isStalled = false
				download.stream.Consume(len(download.result.body))
			})
			if response := download.waitForEnd(); test.isTruncated {
				require.Equal(t, failure.InstanceFailed, response.resetCode)
			} else {
				response.requireComplete(t, string(body))
			}
		})
	}
}

// acceptRequest returns a connection with a large send buffer, after reading its request head.
func (f *fixture) acceptRequest(t *testing.T) *net.TCPConn {
	conn, err := f.instance.listener.(*net.TCPListener).AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, conn.SetWriteBuffer(1<<20))
	rawConn, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(fd uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(fd), unix.SOL_TCP, unix.TCP_LINGER2, 1)) // FIN_WAIT2 lasts 1 s
	}))
	_, err = http.ReadRequest(bufio.NewReader(conn))
	require.NoError(t, err)
	return conn
}

func TestPausedDownloadAboveTheQuotaOutlastsTheAppsClose(t *testing.T) {
	t.Parallel()
	const bodySize = 3 * guaranteedReadAheadSize
	f, socketMemory := newFixture(t, ProtocolHTTP1), quota.NewPool(1024)
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.quotas = &Quotas{quota.NewPool(quota.Unlimited), socketMemory} })
	}
	download := f.startCall("queued", getHead)
	f.routerLoop.Call(func() { download.isStalled = true })
	paused := (<-f.waiters).(*exchange)
	paused.Deliver(f.grant)
	conn := f.acceptRequest(t)
	paused.router.loop.Call(func() { socketMemory.AddUsage(paused.getProject(), 1024) })
	rawConn, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, bodySize) }))
	if errors.Is(err, unix.EPERM) {
		t.Skip("needs CAP_NET_ADMIN for a send buffer above net.core.wmem_max")
	}
	require.NoError(t, err)
	paused.router.loop.Call(func() { err = unix.SetsockoptInt(paused.connection.conn.FD(), unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<10) })
	require.NoError(t, err)
	_, err = fmt.Fprintf(conn, "%sContent-Length: %d\r\n\r\n%s", closingHead, bodySize, make([]byte, bodySize))
	require.NoError(t, err)
	require.NoError(t, conn.Close())

	var retainedBytes, unreadBytes int
	require.Eventually(t, func() (hasStoppedReading bool) {
		paused.router.loop.Call(func() {
			hostConn := paused.connection.conn
			previousBytes, _ := unix.IoctlGetInt(hostConn.FD(), unix.SIOCINQ)
			paused.readAheadIfAppClosed()
			unreadBytes, _ = unix.IoctlGetInt(hostConn.FD(), unix.SIOCINQ)
			retainedBytes = hostConn.CountRetainedMemory()
			hasStoppedReading = retainedBytes > guaranteedReadAheadSize && unreadBytes == previousBytes
		})
		_, err := f.instance.readSocketState(netip.MustParseAddrPort(conn.RemoteAddr().String()))
		return hasStoppedReading && (unreadBytes > 0 || errors.Is(err, sockdiag.ErrNotFound))
	}, testTimeout, 10*time.Millisecond)
	var violation error
	if unreadBytes > 0 {
		violation = fmt.Errorf("the host stopped reading with %d of %d bytes in its memory", retainedBytes, bodySize)
	}
	knownbug.Expect(t, "a response stays in the app's closed socket, which Linux resets after about 5 min", violation)

	f.routerLoop.Call(func() {
		download.isStalled = false
		download.stream.Consume(len(download.result.body))
	})
	download.waitForEnd().requireComplete(t, string(make([]byte, bodySize)))
}
