package ingress_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/ingress"
	"cirrus.example/cirrus/internal/router/routertest"
)

// delayedLink is a network namespace in which 10.0.0.2 is the local address, after a round trip of 100 ms.
type delayedLink struct {
	tasks chan func()
	// peakBytes is the most that was in flight in one half of a round trip, after the first 8 MiB.
	peakBytes atomic.Int64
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
	var flightBytes atomic.Int64
	packets := make(chan packet, 100_000)
	defer close(packets)
	go func() {
		for delayed := range packets {
			time.Sleep(time.Until(delayed.dueTime))
			flightBytes.Add(-int64(len(delayed.data)))
			_, _ = device.Write(delayed.data)
		}
	}()
	buffer, totalBytes := make([]byte, 2048), 0
	for {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		data := bytes.Clone(buffer[:size])
		copy(data[12:16], buffer[16:20]) // Swapping the IPv4 addresses changes no checksum.
		copy(data[16:20], buffer[12:16])
		flightBytes.Add(int64(size))
		totalBytes += size
		if totalBytes > 8<<20 {
			l.peakBytes.Store(max(l.peakBytes.Load(), flightBytes.Load()))
		}
		packets <- packet{data, time.Now().Add(50 * time.Millisecond)}
	}
}

// measureUpload sends 20 MiB over a new connection to listener, which is inside the namespace.
func (l *delayedLink) measureUpload(client *routertest.Client, listener net.Listener) time.Duration {
	const bodySize = 20 << 20
	client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (conn net.Conn, err error) {
		err = l.runInside(func() (err error) {
			conn, err = net.Dial("tcp", fmt.Sprint("10.0.0.2:", listener.Addr().(*net.TCPAddr).Port))
			return err
		})
		if err == nil {
			context.AfterFunc(client.T.Context(), func() { conn.Close() })
		}
		return conn, err
	}
	startTime := time.Now()
	require.Equal(client.T, fmt.Sprint(bodySize), client.Fetch(http.MethodPost, "app", bytes.NewReader(make([]byte, bodySize))).Text)
	return time.Since(startTime)
}

func writeBodySize(w http.ResponseWriter, r *http.Request) {
	byteCount, _ := io.Copy(io.Discard, r.Body)
	fmt.Fprint(w, byteCount)
}

func TestDistantUploadGetsALargeWindow(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{"http1-tls", "h2"} {
		link, direct := startDelayedLink(t), &httptest.Server{Config: &http.Server{Handler: http.HandlerFunc(writeBodySize)}, EnableHTTP2: protocol == "h2"}
		var listeners ingress.Listeners
		require.NoError(t, link.runInside(func() (err error) {
			if direct.Listener, err = net.Listen("tcp", "10.0.0.1:0"); err == nil {
				listeners, err = ingress.Listen("10.0.0.1:0", "10.0.0.1:0")
			}
			return err
		}))
		f := routertest.Start(t, writeBodySize, func(f *routertest.Fixture) { f.Listeners = listeners })
		duration := link.measureUpload(f.NewClient(protocol), listeners.TLS)
		peakBytes := link.peakBytes.Load()
		if testing.Verbose() {
			direct.StartTLS()
			t.Logf("%s: %v through the router, %v direct", protocol, duration, link.measureUpload(f.NewClient(protocol), direct.Listener))
			direct.Close()
		}
		if peakBytes <= 640<<10 {
			t.Errorf("%s had at most %d bytes in flight", protocol, peakBytes)
		}
	}
}
