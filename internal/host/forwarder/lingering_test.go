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

func newClosingFixture(t *testing.T) *fixture {
	f := newFixture(t, ProtocolHTTP1)
	f.setServerModel(driver.ServerEventLoop)
	f.instance.supportsClose.Store(true)
	return f
}

func (f *fixture) countIdleConnections() int { return int(f.server.workers[0].idleCount.Load()) }

func TestConnectionLingersOnlyUntilAnAnnouncedClose(t *testing.T) {
	for name, test := range map[string]struct {
		head          session.RequestHead
		output        string
		expectedCount int
	}{
		"sized":       {getHead, closingHead + "Content-Length: 1000000\r\n\r\n" + strings.Repeat("a", 1e6), 1},
		"chunked":     {getHead, closingHead + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 1},
		"HEAD":        {headMethodHead, closingHead + "Content-Length: 2\r\n\r\n", 1},
		"204":         {getHead, "HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n", 1},
		"304":         {getHead, "HTTP/1.1 304 Not Modified\r\nConnection: Close\r\n\r\n", 1},
		"unannounced": {getHead, okResponse, 0},
		"stray body":  {headMethodHead, closingHead + "Content-Length: 2\r\n\r\nok", 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, accepted := newClosingFixture(t), make(chan net.Conn, 1)
			f.serveRaw(func(conn net.Conn, _ int) bool {
				accepted <- conn
				return respondWith(test.output, true)(conn, 0)
			})
			startTime := time.Now()
			f.performCall(test.head)
			f.requireOutcome(OutcomeCompleted)
			if count := f.countIdleConnections(); time.Since(startTime) < appCloseTimeout/2 {
				require.Equal(t, test.expectedCount, count)
			}
			_ = (<-accepted).Close()
			require.Eventually(t, func() bool { return f.countIdleConnections() == 0 }, testTimeout, time.Millisecond)
		})
	}
}

func TestLingeringEndsIfTheAppNeverCloses(t *testing.T) {
	t.Parallel()
	f := newClosingFixture(t)
	f.serveRaw(respondWith(closingHead+"Content-Length: 2\r\n\r\nok", true))
	f.performCall(getHead).requireComplete(t, "ok")
	require.Eventually(t, func() bool { return f.countIdleConnections() == 0 }, testTimeout, 10*time.Millisecond)
}

func TestConnectionCloseNeedsSupportAndARequestWithoutABody(t *testing.T) {
	f := newClosingFixture(t)
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) { _, _ = fmt.Fprint(writer, request.Close) })
	f.performCall(getHead).requireComplete(t, "true")
	f.performCall(upgradeHead).requireComplete(t, "false")
	upload := f.startCall("app", chunkedHead)
	upload.endBody("")
	upload.waitForEnd().requireComplete(t, "false")
	f.instance.supportsClose.Store(false)
	f.performCall(getHead).requireComplete(t, "false")
}

func TestEveryHandlerKeepsItsConnectionAfterItsLastByte(t *testing.T) {
	for name, hasBody := range map[string]bool{"request body": true, "other runtime": false} {
		t.Run(name, func(t *testing.T) {
			f := newClosingFixture(t)
			f.instance.supportsClose.Store(hasBody)
			f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				writer.Header().Set("Content-Length", "2")
				_, _ = io.WriteString(writer, "ok")
				_ = http.NewResponseController(writer).Flush()
				<-request.Context().Done()
			})
			if hasBody {
				upload := f.startCall("app", chunkedHead)
				upload.endBody("")
				upload.waitForEnd().requireComplete(t, "ok")
			} else {
				f.performCall(getHead).requireComplete(t, "ok")
			}
			f.waitForLeaseCount(0)
			var violation error
			if f.countIdleConnections() == 0 {
				violation = errors.New("the host closed the connection of a running handler")
			}
			knownbug.Expect(t, "a complete response looks like a disconnect", violation)
		})
	}
}
