package ingress_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

// corkedConn collects its output in pending while isCorked, so that a test chooses where TCP writes end.
type corkedConn struct {
	net.Conn
	pending  bytes.Buffer
	isCorked bool
}

func (c *corkedConn) Write(data []byte) (int, error) {
	if c.isCorked {
		return c.pending.Write(data)
	}
	return c.Conn.Write(data)
}

// One read then completes a partial record too, and yields more than reactor.ReadSize bytes.
func TestUploadWithASplitTLSRecordWaitsForItsInstanceAndArrivesWhole(t *testing.T) {
	const chunkSize, chunkCount = 16_000, 64
	chunk := strings.Repeat("a", chunkSize)
	for name, test := range map[string]struct{ framing, record, end string }{
		"chunked": {"Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n", chunkSize, chunk), "0\r\n\r\n"},
		"sized":   {fmt.Sprint("Content-Length: ", chunkSize*chunkCount), chunk, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := routertest.Start(t, routertest.EchoBody)
			waiters := f.Hosts[0].QueueService("app")
			socket, err := net.Dial("tcp", f.Listeners.TLS.Addr().String())
			require.NoError(t, err)
			defer socket.Close()
			require.NoError(t, socket.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
			corked := &corkedConn{Conn: socket}
			conn := tls.Client(corked, &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true})
			fmt.Fprint(conn, routertest.PostPrefix+test.framing+"\r\n\r\n")
			waiter, restoring := <-waiters, f.Hosts[0].GrantLease(1)
			restoring.Endpoint = nil
			waiter.Deliver(restoring)

			corked.isCorked = true
			for range chunkCount {
				fmt.Fprint(conn, test.record)
			}
			fmt.Fprint(conn, test.end)
			_, err = socket.Write(corked.pending.Next(chunkSize))
			require.NoError(t, err)
			time.Sleep(200 * time.Millisecond)
			go func() { _, _ = corked.pending.WriteTo(socket) }()
			time.Sleep(200 * time.Millisecond)
			require.Less(t, f.ReadMetric("request_body_bytes_total"), float64(100<<10))

			waiter.Deliver(f.Hosts[0].GrantLease(1))
			response := routertest.ReadResult(http.ReadResponse(bufio.NewReader(conn), nil))
			require.NoError(t, response.Err)
			require.Equal(t, chunkSize*chunkCount, len(response.Text))
		})
	}
}
