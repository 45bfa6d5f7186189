package forwarder

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/util/quota"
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

			f.waitForPong()
			require.Eventually(t, func() (isCharged bool) {
				receivedBytes := len(download.waitUntil(func(result) bool { return true }).body)
				paused.router.loop.Call(func() { isCharged = int(paused.charge.socketBytes) >= len(body)-receivedBytes })
				return isCharged
			}, testTimeout, 10*time.Millisecond, "the quota lacks the data in the app's closed socket")
			require.NotZero(t, f.instance.CountUnsentBytes(netip.MustParseAddrPort(conn.RemoteAddr().String())))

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
	_, err = http.ReadRequest(bufio.NewReader(conn))
	require.NoError(t, err)
	return conn
}
