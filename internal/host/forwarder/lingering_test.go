package forwarder

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/test/harness/knownbug"
)

const closingHead = "HTTP/1.1 200 OK\r\nConnection: close\r\n"

var headMethodHead = session.RequestHead{Text: []byte("HEAD / HTTP/1.1\r\nHost: app\r\n\r\n"), IsHeadMethod: true}

// newEventLoopFixture disables handlerLingerTimeout.
func newEventLoopFixture(t *testing.T) *fixture {
	f := newFixture(t, ProtocolHTTP1)
	f.setServerModel(driver.ServerEventLoop)
	f.instance.hasEventLoop.Store(true)
	f.setHandlerLingerTimeout(time.Hour)
	return f
}

func (f *fixture) setHandlerLingerTimeout(timeout time.Duration) {
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.handlerLingerTimeout = timeout })
	}
}

func (f *fixture) countIdleConnections() int { return int(f.server.workers[0].idleCount.Load()) }

func (f *fixture) waitForNoIdleConnections() {
	require.Eventually(f.t, func() bool { return f.countIdleConnections() == 0 }, testTimeout, time.Millisecond)
}

func TestConnectionLingersAfterAResponseOfKnownLength(t *testing.T) {
	for name, test := range map[string]struct {
		head          session.RequestHead
		output        string
		expectedCount int
	}{
		"sized":      {getHead, closingHead + "Content-Length: 1000000\r\n\r\n" + strings.Repeat("a", 1e6), 1},
		"keep-alive": {getHead, okResponse, 1},
		"HEAD":       {headMethodHead, closingHead + "Transfer-Encoding: chunked\r\n\r\n", 1},
		"204":        {getHead, "HTTP/1.1 204 No Content\r\n\r\n", 1},
		"304":        {getHead, "HTTP/1.1 304 Not Modified\r\n\r\n", 1},
		"chunked":    {getHead, closingHead + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 0},
		"stray body": {headMethodHead, closingHead + "Content-Length: 2\r\n\r\nok", 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, accepted := newEventLoopFixture(t), make(chan net.Conn, 1)
			f.serveRaw(func(conn net.Conn, _ int) bool {
				accepted <- conn
				return respondWith(test.output, true)(conn, 0)
			})
			f.performCall(test.head)
			f.requireOutcome(OutcomeCompleted)
			require.Equal(t, test.expectedCount, f.countIdleConnections())
			_ = (<-accepted).Close()
			f.waitForNoIdleConnections()
		})
	}
}

func TestLingeringEndsIfTheAppNeverCloses(t *testing.T) {
	f := newEventLoopFixture(t)
	f.setHandlerLingerTimeout(handlerLingerTimeout)
	f.serveRaw(respondWith(okResponse, true))
	f.performCall(getHead).requireComplete(t, "ok")
	f.waitForNoIdleConnections()
}

func TestLingeringIsBoundedAndEndsWithTheInstance(t *testing.T) {
	f := newEventLoopFixture(t)
	f.serveRaw(respondWith(okResponse, true))
	for range maxLingeringHandlers + 2 {
		f.performCall(getHead).requireComplete(t, "ok")
	}
	require.Equal(t, maxLingeringHandlers, f.countIdleConnections())
	require.EqualValues(t, maxLingeringHandlers+2, f.instance.connectCount.Load())
	f.grant.Endpoint.Close()
	f.waitForNoIdleConnections()
}

func TestHostAddsNoConnectionField(t *testing.T) {
	f := newEventLoopFixture(t)
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) { _, _ = fmt.Fprint(writer, request.Close) })
	f.performCall(getHead).requireComplete(t, "false")
}

func TestLingeringStaysWithinTheAppsConnectionLimit(t *testing.T) {
	f := newEventLoopFixture(t)
	f.serveRaw(func(conn net.Conn, _ int) bool {
		if f.countIdleConnections() > 0 {
			return respondWith("", false)(conn, 0)
		}
		return respondWith(okResponse, true)(conn, 0)
	})
	f.performCall(getHead).requireComplete(t, "ok")
	var violation error
	if string(f.performCall(getHead).body) != "ok" {
		violation = errors.New("the app refused the second request")
	}
	f.waitForNoIdleConnections()
	for range 2 {
		f.performCall(getHead).requireComplete(t, "ok")
	}
	knownbug.Expect(t, "a lingering connection exceeds the app's limit", violation)
}

func TestLingeringContinuesAfterA503(t *testing.T) {
	f := newEventLoopFixture(t)
	f.serveRaw(respondWith("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n", true))
	for range 2 {
		f.performCall(getHead)
	}
	require.Equal(t, 2, f.countIdleConnections())
}

func TestLingeringIsIndependentOfOtherLoops(t *testing.T) {
	f := newEventLoopFixture(t)
	f.serveRaw(respondWith(okResponse, true))
	f.grant.Endpoint.lingeringCount.Add(maxLingeringHandlers)
	f.performCall(getHead).requireComplete(t, "ok")
	require.Equal(t, 1, f.countIdleConnections())
}

func TestEveryHandlerKeepsItsConnectionAfterItsLastByte(t *testing.T) {
	for name, hasEventLoop := range map[string]bool{"event loop": true, "other runtime": false} {
		t.Run(name, func(t *testing.T) {
			f := newEventLoopFixture(t)
			f.instance.hasEventLoop.Store(hasEventLoop)
			f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				writer.Header().Set("Content-Length", "2")
				_, _ = io.WriteString(writer, "ok")
				_ = http.NewResponseController(writer).Flush()
				<-request.Context().Done()
			})
			upload := f.startCall("app", chunkedHead)
			upload.endBody("")
			upload.waitForEnd().requireComplete(t, "ok")
			f.waitForLeaseCount(0)
			var violation error
			if f.countIdleConnections() == 0 {
				violation = errors.New("the host closed the connection of a running handler")
			}
			if hasEventLoop {
				require.NoError(t, violation)
			} else {
				knownbug.Expect(t, "a complete response looks like a disconnect", violation)
			}
		})
	}
}

func TestConnectionLingersAfterAnAnsweredUpload(t *testing.T) {
	f := newEventLoopFixture(t)
	conn, _ := f.answerBeforeReading(t, 1)
	_, err := io.ReadFull(conn, make([]byte, len("1\r\na\r\n0\r\n\r\n")))
	require.NoError(t, err)
	f.requireOutcome(OutcomeCompleted)
	require.Equal(t, 1, f.countIdleConnections())
}
