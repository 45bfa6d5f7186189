package forwarder

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// trappedListener lets a test take over the app's end of a connection before its server reads the next input.
type trappedListener struct {
	net.Listener
	trap atomic.Pointer[func(*net.TCPConn)]
}

type trappedConn struct {
	*net.TCPConn
	listener *trappedListener
}

func (l *trappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &trappedConn{conn.(*net.TCPConn), l}, nil
}

func (c *trappedConn) Read(buffer []byte) (int, error) {
	if err := waitForInput(c.TCPConn); err != nil {
		return 0, err
	}
	if trap := c.listener.trap.Swap(nil); trap != nil {
		(*trap)(c.TCPConn)
		return 0, net.ErrClosed
	}
	return c.TCPConn.Read(buffer)
}

// digestApp answers each request with the digest of its body and trailers.
type digestApp struct {
	*fixture
	listener *trappedListener
	runCount atomic.Int32
}

// startDigestApp returns once a first request has left an idle connection.
func (f *fixture) startDigestApp(t *testing.T) *digestApp {
	app := &digestApp{fixture: f, listener: &trappedListener{Listener: f.instance.listener}}
	f.instance.listener = app.listener
	f.publishGrant()
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		app.runCount.Add(1)
		body, _ := io.ReadAll(request.Body)
		_, _ = io.WriteString(writer, formatDigest(body, request.Trailer.Get("Checksum")))
	})
	// The second request follows the last control frame of the first, which would otherwise spring a trap.
	for previousCount := int32(-1); f.instance.connectCount.Load() != previousCount; {
		previousCount = f.instance.connectCount.Load()
		f.performCall(getHead).requireComplete(t, formatDigest(nil, ""))
	}
	app.runCount.Store(0)
	return app
}

func formatDigest(body []byte, checksum string) string {
	return fmt.Sprintf("%x %s", sha256.Sum256(body), checksum)
}

func (a *digestApp) setTrap(trap func(*net.TCPConn)) { a.listener.trap.Store(&trap) }

func (f *fixture) countResends() int {
	return int(collector(f.server.workers).sumCounters(func(w *worker) *atomic.Int64 { return &w.resendCount }))
}

func closeUnread(conn *net.TCPConn) { _ = conn.Close() }

func TestUnreadRequestIsResentWhole(t *testing.T) {
	for _, test := range []struct {
		framing  session.BodyFraming
		bodySize int
	}{
		{session.BodyNone, 0}, {session.BodySized, 1}, {session.BodySized, 1 << 20},
		{session.BodyChunked, 0}, {session.BodyChunked, minPolledBodySize}, {session.BodyChunked, 1 << 20},
	} {
		for name, clientConnectionID := range map[string]uint64{"reused": 1, "new": 2} {
			t.Run(fmt.Sprintf("%s connection, framing %d, %d bytes", name, test.framing, test.bodySize), func(t *testing.T) {
				runForEachProtocol(t, func(t *testing.T, f *fixture) {
					app, body := f.startDigestApp(t), make([]byte, test.bodySize)
					_, _ = rand.Read(body)
					app.setTrap(func(conn *net.TCPConn) {
						time.Sleep(4 * minReadPollInterval) // The host polls a large body in the meantime.
						closeUnread(conn)
					})
					head, trailers, checksum := getHead, "", ""
					switch test.framing {
					case session.BodySized:
						head.Framing, head.Text = test.framing, fmt.Appendf(nil, "PUT / HTTP/1.1\r\nHost: app\r\nContent-Length: %d\r\n\r\n", len(body))
					case session.BodyChunked:
						head, trailers, checksum = chunkedHead, "Checksum: 7\r\n", "7"
					}
					f.clientConnectionID = clientConnectionID
					upload := f.startCall("app", head)
					for reader := bytes.NewBuffer(body); reader.Len() > 0; {
						upload.writeBody(reader.Next(10_000))
					}
					if test.framing != session.BodyNone {
						upload.endBody(trailers)
					}
					upload.waitForEnd().requireComplete(t, formatDigest(body, checksum))
					require.EqualValues(t, 1, app.runCount.Load())
					require.Equal(t, 1, f.countResends())
					require.False(t, f.grant.Endpoint.config.History.IsReuseDisabled())
				})
			})
		}
	}
}

func TestRequestIsNotResentWithoutProof(t *testing.T) {
	readByte := func(conn *net.TCPConn) { _, _ = conn.Read(make([]byte, 1)) }
	for name, closeConnection := range map[string]func(*testing.T, *net.TCPConn){
		"one byte read": func(_ *testing.T, conn *net.TCPConn) { readByte(conn) },
		"read after a half-close": func(_ *testing.T, conn *net.TCPConn) {
			_ = conn.CloseWrite()
			time.Sleep(10 * time.Millisecond) // The host resets the connection in the meantime.
			readByte(conn)
		},
		"counters cleared by a zero linger time": func(_ *testing.T, conn *net.TCPConn) {
			_, _ = conn.Read(make([]byte, 1<<10))
			_ = conn.SetLinger(0)
		},
		"socket held by another descriptor": func(t *testing.T, conn *net.TCPConn) {
			duplicate, _ := conn.File()
			t.Cleanup(func() { _ = duplicate.Close() })
			_ = conn.CloseWrite()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachProtocol(t, func(t *testing.T, f *fixture) {
				t.Parallel()
				app := f.startDigestApp(t)
				app.setTrap(func(conn *net.TCPConn) {
					closeConnection(t, conn)
					_ = conn.Close()
				})
				connectCount := f.instance.connectCount.Load()
				require.Equal(t, failure.InstanceFailed, f.performCall(getHead).resetCode)
				require.Equal(t, connectCount, f.instance.connectCount.Load())
				require.Zero(t, app.runCount.Load())

				for range 3 {
					f.performCall(getHead).requireComplete(t, formatDigest(nil, ""))
				}
				require.Equal(t, connectCount+3, f.instance.connectCount.Load(), "each later request gets a new connection")
			})
		})
	}
}

func TestUnreadRequestGoesToNoOtherInstance(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		app := f.startDigestApp(t)
		app.setTrap(func(conn *net.TCPConn) { _, _ = app.listener.Close(), conn.Close() })
		response := f.performCall(getHead)
		require.Zero(t, response.rejection)
		require.Equal(t, failure.InstanceFailed, response.resetCode)
	})
}

func TestResendsAreBounded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ProtocolHTTP1)
	var once sync.Once
	go f.acceptConnections(func(conn net.Conn) {
		once.Do(func() {
			_ = waitForInput(conn.(*net.TCPConn))
			_, _ = conn.Read(make([]byte, 1<<10))
			_, _ = io.WriteString(conn, okResponse)
		})
		_, _ = waitForInput(conn.(*net.TCPConn)), conn.Close()
	})
	f.performCall(getHead).requireComplete(t, "ok")
	require.Equal(t, failure.InstanceFailed, f.performCall(getHead).resetCode)
	require.Equal(t, maxResendCount, f.countResends())
}

func TestClientCanCancelDuringTheWaitForTheProof(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	app, halfClosed, canceled := f.startDigestApp(t), make(chan struct{}), make(chan struct{})
	app.setTrap(func(conn *net.TCPConn) {
		_ = conn.CloseWrite()
		close(halfClosed)
		<-canceled
		closeUnread(conn)
	})
	request := f.startCall("app", getHead)
	<-halfClosed
	f.waitForOpenCount(0)
	f.routerLoop.Call(request.stream.Reset)
	f.waitForLeaseCount(0)
	close(canceled)
	f.performCall(getHead).requireComplete(t, formatDigest(nil, ""))
	require.EqualValues(t, 1, app.runCount.Load())
}
