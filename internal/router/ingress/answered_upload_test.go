package ingress_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/routertest"
)

func controlSocket(t *testing.T, client *routertest.RawClient, operation func(fd int) error) {
	rawConn, err := client.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(fd uintptr) { err = operation(int(fd)) }))
	require.NoError(t, err)
}

func countUnacknowledgedBytes(t *testing.T, client *routertest.RawClient) (byteCount int) {
	controlSocket(t, client, func(fd int) (err error) {
		byteCount, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ)
		return err
	})
	return byteCount
}

func pollCondition(timeout time.Duration, condition func() bool) (isMet bool) {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestResetAfterAnAnsweredUploadLosesNoByte(t *testing.T) {
	t.Parallel()
	const chunkSize = 16 << 10
	for name, maxBodySize := range map[string]int{"forwarded body": 16 * chunkSize, "body in the router's socket": 1 << 30} {
		t.Run(name, func(t *testing.T) {
			readSignal, readSizes := make(chan struct{}, 1), make(chan int64, 1)
			defer close(readSignal)
			f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
				conn, reader, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				_ = conn.(*net.TCPConn).SetReadBuffer(4 * chunkSize)
				fmt.Fprint(conn, "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n")
				<-readSignal
				readSize, _ := io.Copy(io.Discard, httputil.NewChunkedReader(reader))
				readSizes <- readSize
			})
			client := f.SendRaw(routertest.PostPrefix + "Transfer-Encoding: chunked\r\n\r\n")
			require.Equal(t, http.StatusAccepted, client.ReadResponse().StatusCode)
			sentSize := 0
			hasRouterReadAll := func() bool { return f.ReadMetric("request_body_bytes_total") >= float64(sentSize) }
			for sentSize == 0 || sentSize < maxBodySize && pollCondition(500*time.Millisecond, hasRouterReadAll) {
				client.SendText(fmt.Sprintf("%x\r\n%s\r\n", chunkSize, strings.Repeat("a", chunkSize)))
				sentSize += chunkSize
			}
			client.SendText("0\r\n\r\n")
			require.True(t, pollCondition(routertest.WaitTimeout, func() bool { return countUnacknowledgedBytes(t, client) == 0 }))
			require.NoError(t, client.SetLinger(0))
			require.NoError(t, client.Close())
			time.Sleep(200 * time.Millisecond) // a cancellation would reach the app meanwhile
			readSignal <- struct{}{}
			require.EqualValues(t, sentSize, <-readSizes)
		})
	}
}

func TestWaitForResetsLastsUntilTheHostHasConfirmedThem(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	delivered := f.SendRaw(routertest.GetRequest)
	f.WaitForCount(&f.AppCalls, 1)
	resume := f.Hosts[0].PauseLoop(t)
	f.SendRaw(routertest.GetRequest)
	f.WaitForCount(&f.Hosts[0].AcquireCount, 2)
	require.NoError(t, delivered.Close())
	f.WaitForMetric("open_requests", 1)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.Dispatchers.WaitForResets(ctx), context.DeadlineExceeded)
	resume()
	require.NoError(t, f.Dispatchers.WaitForResets(t.Context()))
}
