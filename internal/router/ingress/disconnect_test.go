package ingress_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/routertest"
)

var errTruncated = errors.New("the connection has reached its byte limit")

// truncatedConn writes at most remainingBytes.
type truncatedConn struct {
	*net.TCPConn
	remainingBytes int
}

func (c *truncatedConn) Write(data []byte) (int, error) {
	if len(data) <= c.remainingBytes {
		c.remainingBytes -= len(data)
		return c.TCPConn.Write(data)
	}
	// TCP_CORK puts the last bytes and a FIN in one segment, so the router gets one event for both.
	if rawConn, err := c.SyscallConn(); err == nil {
		_ = rawConn.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
	}
	byteCount, _ := c.TCPConn.Write(data[:c.remainingBytes])
	c.remainingBytes = 0
	return byteCount, errTruncated
}

// uploadScript is a request whose body is sent once the app has received its head.
type uploadScript struct {
	protocol, head, body string
	tlsVersion           uint16 // zero without TLS
	isReset              bool
}

// disconnectAt sends the first offset bytes of the connection, and reports whether they were all of it.
func (s uploadScript) disconnectAt(t *testing.T, f *routertest.Fixture, offset int, appCalls <-chan struct{}) (isComplete bool) {
	listener := f.Listeners.Plain
	if s.tlsVersion != 0 {
		listener = f.Listeners.TLS
	}
	socket, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
	var conn net.Conn = &truncatedConn{socket, offset}
	if s.tlsVersion != 0 {
		conn = tls.Client(conn, &tls.Config{InsecureSkipVerify: true, MaxVersion: s.tlsVersion, NextProtos: []string{s.protocol}, CurvePreferences: []tls.CurveID{tls.X25519}})
	}
	_, err = conn.Write([]byte(s.head))
	if err == nil {
		<-appCalls
		_, err = conn.Write([]byte(s.body))
	}
	if isComplete = err == nil; !isComplete {
		require.ErrorIs(t, err, errTruncated, "offset %d", offset)
	}
	if s.isReset {
		require.NoError(t, socket.SetNoDelay(true)) // sends the corked bytes
		require.NoError(t, socket.SetLinger(0))
		return isComplete
	}
	require.NoError(t, socket.CloseWrite())
	_, err = io.Copy(io.Discard, socket)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the router did not close after a FIN at offset %d", offset)
	return isComplete
}

// The fixture's cleanup requires that no connection, request or lease remains.
func TestDisconnectAtEveryByteOffsetReleasesEverything(t *testing.T) {
	var head, body bytes.Buffer
	headWriter, bodyWriter := frameClient{Framer: http2.NewFramer(&head, nil)}, frameClient{Framer: http2.NewFramer(&body, nil)}
	require.NoError(t, headWriter.WriteSettings())
	headWriter.sendHead(1, false)
	bodyWriter.sendData(1, false, 5)
	bodyWriter.sendFields(1, true, "a", "b")
	const prefix = "POST / HTTP/1.1\r\nHost: app.localhost\r\n"
	for name, script := range map[string]uploadScript{
		"sized":   {protocol: "http/1.1", head: prefix + "Content-Length: 5\r\n\r\n", body: "hello"},
		"chunked": {protocol: "http/1.1", head: prefix + "Transfer-Encoding: chunked\r\n\r\n", body: "5\r\nhello\r\n0\r\nA: b\r\n\r\n"},
		"upgrade": {protocol: "http/1.1", head: prefix + "Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n", body: "hello"},
		"http2":   {protocol: "h2", head: http2.ClientPreface + head.String(), body: body.String()},
	} {
		for _, script.tlsVersion = range []uint16{0, tls.VersionTLS12, tls.VersionTLS13} {
			for _, script.isReset = range []bool{false, true} {
				t.Run(fmt.Sprintf("%s tls=%x reset=%v", name, script.tlsVersion, script.isReset), script.testEveryOffset)
			}
		}
	}
}

func (s uploadScript) testEveryOffset(t *testing.T) {
	t.Parallel()
	appCalls := make(chan struct{}, 16)
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		appCalls <- struct{}{}
		if r.Header.Get("Upgrade") == "" {
			routertest.EchoBody(w, r)
		} else if conn, reader, err := http.NewResponseController(w).Hijack(); err == nil {
			defer conn.Close()
			fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
			_, _ = io.Copy(io.Discard, reader)
		}
	})
	for offset, isComplete := 0, false; !isComplete; offset++ {
		isComplete = s.disconnectAt(t, f, offset, appCalls)
	}
	require.GreaterOrEqual(t, f.AppCalls.Load(), int64(len(s.body)))
}
