package ingress_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/ingress"
	"cirrus.example/cirrus/internal/router/routertest"
)

// delayedLink is a network namespace in which 10.0.0.2 is the local address, after a round trip of 100 ms.
type delayedLink struct {
	tasks chan func()
	// tcpWindow is the largest window that a server has advertised after the first 8 MiB of an upload.
	tcpWindow atomic.Uint32
	// These are the largest WINDOW_UPDATE of a stream and of the connection, with HTTP/2 and without TLS.
	streamCredit, connectionCredit atomic.Uint32
}

// runInside runs task on the namespace's thread. Its sockets stay in the namespace.
func (l *delayedLink) runInside(task func() error) error {
	result := make(chan error)
	l.tasks <- func() { result <- task() }
	return <-result
}

func startDelayedLink(t *testing.T) *delayedLink {
	link := &delayedLink{tasks: make(chan func())}
	t.Cleanup(func() { close(link.tasks) })
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		for task := range link.tasks {
			task()
		}
	}()
	var fd int
	if err := link.runInside(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		}
		return err
	}); err != nil {
		t.Skipf("needs a network namespace and /dev/net/tun: %v", err)
	}
	request, _ := unix.NewIfreq("delayed")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	require.NoError(t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	require.NoError(t, link.runInside(exec.Command("sh", "-c", "ip address add 10.0.0.1/24 dev delayed && ip link set delayed txqueuelen 20000 up").Run))
	device := os.NewFile(uintptr(fd), "tun")
	t.Cleanup(func() { device.Close() })
	go link.reflectPackets(device)
	return link
}

func (l *delayedLink) reflectPackets(device *os.File) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, 100_000)
	defer close(packets)
	go func() {
		for delayed := range packets {
			time.Sleep(time.Until(delayed.dueTime))
			_, _ = device.Write(delayed.data)
		}
	}()
	buffer := make([]byte, 2048)
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		data := bytes.Clone(buffer[:size])
		copy(data[12:16], buffer[16:20]) // Swapping the IPv4 addresses changes no checksum.
		copy(data[16:20], buffer[12:16])
		packets <- packet{data, time.Now().Add(50 * time.Millisecond)}
	}
}

// observedConn is a client's connection, which records the windows of its server in link.
type observedConn struct {
	*net.TCPConn
	link  *delayedLink
	input *io.PipeWriter
}

func (l *delayedLink) observeConn(conn *net.TCPConn) observedConn {
	frames, input := io.Pipe()
	go func() {
		defer frames.Close()
		for framer := http2.NewFramer(nil, frames); ; {
			frame, err := framer.ReadFrame()
			if err != nil {
				return
			}
			if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate {
				credit := &l.streamCredit
				if update.StreamID == 0 {
					credit = &l.connectionCredit
				}
				credit.Store(max(credit.Load(), update.Increment))
			}
		}
	}()
	return observedConn{conn, l, input}
}

func (c observedConn) Read(buffer []byte) (int, error) {
	size, err := c.TCPConn.Read(buffer)
	_, _ = c.input.Write(buffer[:size]) // fails unless the input is HTTP/2 frames
	return size, err
}

func (c observedConn) Write(data []byte) (int, error) {
	if rawConn, err := c.SyscallConn(); err == nil {
		_ = rawConn.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Bytes_acked > 8<<20 {
				c.link.tcpWindow.Store(max(c.link.tcpWindow.Load(), info.Snd_wnd))
			}
		})
	}
	return c.TCPConn.Write(data)
}

// measureUpload sends 20 MiB over a new connection to listener, which is inside the namespace.
func (l *delayedLink) measureUpload(client *routertest.Client, listener net.Listener) time.Duration {
	const bodySize = 20 << 20
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (conn net.Conn, err error) {
		err = l.runInside(func() (err error) {
			conn, err = net.Dial("tcp", fmt.Sprint("10.0.0.2:", listener.Addr().(*net.TCPAddr).Port))
			return err
		})
		if err != nil {
			return nil, err
		}
		observed := l.observeConn(conn.(*net.TCPConn))
		context.AfterFunc(client.T.Context(), func() { _, _ = observed.Close(), observed.input.Close() })
		return observed, nil
	}
	startTime := time.Now()
	require.Equal(client.T, fmt.Sprint(bodySize), client.Fetch(http.MethodPost, "app", bytes.NewReader(make([]byte, bodySize))).Text)
	return time.Since(startTime)
}

func writeBodySize(w http.ResponseWriter, r *http.Request) {
	byteCount, _ := io.Copy(io.Discard, r.Body)
	fmt.Fprint(w, byteCount)
}

// The test checks the windows that the router offers. How much of them the client fills depends on the machine's load.
func TestDistantUploadGetsALargeWindow(t *testing.T) {
	t.Parallel()
	const minWindow uint32 = 640 << 10
	for _, protocol := range []string{"http1-tls", "h2", "h2c"} {
		link := startDelayedLink(t)
		var listeners ingress.Listeners
		require.NoError(t, link.runInside(func() (err error) {
			listeners, err = ingress.Listen("10.0.0.1:0", "10.0.0.1:0")
			return err
		}))
		f, listener := routertest.Start(t, writeBodySize, func(f *routertest.Fixture) { f.Listeners = listeners }), listeners.TLS
		if protocol == "h2c" {
			listener = listeners.Plain
		}
		duration := link.measureUpload(f.NewClient(protocol), listener)
		t.Logf("%s: %v, TCP window %d, stream credit %d", protocol, duration, link.tcpWindow.Load(), link.streamCredit.Load())
		assert.Greater(t, link.tcpWindow.Load(), minWindow, protocol)
		if protocol == "h2c" {
			assert.Greater(t, link.streamCredit.Load(), minWindow, "stream credit")
			assert.Greater(t, link.connectionCredit.Load(), minWindow, "connection credit")
		}
	}
}
