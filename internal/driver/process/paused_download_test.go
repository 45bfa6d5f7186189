//go:build linux

package process

import (
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sockdiag"
)

// closingServer fills the buffers of a connection, closes it, and reports the number of bytes to the next one.
// TCP_RTO_MAX_MS, which needs Linux 6.15, shortens the life of such a socket from 5 min to under 2 s.
const closingServer = `
import contextlib, os, socket
TCP_RTO_MAX_MS = 44
listener, size = socket.create_server(("127.0.0.1", int(os.environ["PORT"]))), 0
while True:
    with listener.accept()[0] as connection, contextlib.suppress(OSError):
        request = connection.recv(4096)
        if request == b"download":
            with contextlib.suppress(OSError):
                connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, 1000)
            connection.settimeout(0.3)
            while True:
                size += connection.send(bytes(1 << 16))
        body = f"{size} {open('/proc/sys/net/ipv4/tcp_orphan_retries').read()}".encode()
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
`

func TestPausedDownloadOutlastsTheAppsClose(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Command: []string{"/usr/bin/python3", "-c", closingServer}}))
	socket, err := app.Connect()
	require.NoError(t, err)
	client, download := sockdiag.ReadLocalAddress(socket), os.NewFile(uintptr(socket), "app")
	defer download.Close()
	require.NoError(t, download.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(download, "download")
	require.NoError(t, err)
	var expectedSize, orphanRetryCount int64
	_, err = fmt.Sscan(callApp(t, app, "/", ""), &expectedSize, &orphanRetryCount)
	require.NoError(t, err)

	require.Never(t, func() bool { return app.CountUnsentBytes(client) == 0 }, 5*time.Second, 100*time.Millisecond, "the closed socket has ended")
	size, err := io.Copy(io.Discard, download)
	require.NoError(t, err)
	require.Equal(t, expectedSize, size)
	require.Greater(t, orphanRetryCount, int64(15), "tcp_orphan_retries must exceed tcp_retries2")
}
