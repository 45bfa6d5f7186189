package ingress

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// http2LingerTimeout is how long a client that has received everything may be silent before the close.
const http2LingerTimeout = 10 * time.Second

// lingeringConn delays the close of an HTTP/2 connection until the client has
// closed too. net/http closes it once the last response is in the socket buffer.
// A slow client's next WINDOW_UPDATE would then cause a reset, which discards
// the rest of the response.
type lingeringConn struct {
	*net.TCPConn
	startLinger func() // nil until enableLinger
}

// enableLinger makes Close return at once and finish in the background, within
// maxDuration or when ctx ends. onClosed is called after that.
func (c *lingeringConn) enableLinger(ctx context.Context, maxDuration time.Duration, onClosed func()) {
	c.startLinger = sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(ctx, maxDuration)
		context.AfterFunc(ctx, func() {
			c.TCPConn.Close()
			onClosed()
		})
		go func() {
			defer cancel()
			c.waitForClientClose()
		}()
	})
}

func (c *lingeringConn) Close() error {
	if c.startLinger == nil {
		return c.TCPConn.Close()
	}
	c.startLinger()
	return nil
}

func (c *lingeringConn) waitForClientClose() {
	for isActive := c.CloseWrite() == nil; isActive && c.SetReadDeadline(time.Now().Add(http2LingerTimeout)) == nil; {
		byteCount, err := io.Copy(io.Discard, c.TCPConn)
		isActive = errors.Is(err, os.ErrDeadlineExceeded) && (byteCount > 0 || c.hasUnacknowledgedOutput())
	}
}

func (c *lingeringConn) hasUnacknowledgedOutput() bool {
	byteCount := 0 // stays zero if the socket is closed
	controlSocket(c.TCPConn, func(fd int) { byteCount, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return byteCount > 0
}

// controlSocket calls control with the descriptor of conn, unless conn is closed.
func controlSocket(conn *net.TCPConn, control func(fd int)) {
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { control(int(fd)) })
	}
}
