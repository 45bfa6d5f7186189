package forwarder

import (
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestIncompleteOrInvalidResponseResetsTheStream(t *testing.T) {
	const chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n"
	for name, test := range map[string]struct{ output, expectedBody string }{
		"sized":               {"HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\none", "one"},
		"chunked":             {chunked, "one"},
		"close-delimited":     {"HTTP/1.0 200 OK\r\n\r\none", "one"},
		"invalid chunk":       {chunked + "xyz\r\n0\r\n\r\n", "one"},
		"partial head":        {"HTTP/1.1 200 OK\r\nA: ", ""},
		"another protocol":    {"SSH-2.0\r\n", ""},
		"oversized head":      {"HTTP/1.1 200 OK\r\nA: " + strings.Repeat("a", 1<<17) + "\r\nContent-Length: 0\r\n\r\n", ""},
		"unrequested upgrade": {"HTTP/1.1 101 Switching Protocols\r\n\r\nraw", ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ProtocolHTTP1)
			f.instance.isCrashing.Store(name == "close-delimited")
			f.serveRaw(respondWith(test.output, false))
			response := f.performCall(getHead)
			require.Equal(t, failure.InstanceFailed, response.resetCode)
			require.Equal(t, test.expectedBody, string(response.body))
			f.requireOutcome(OutcomeInstanceFailed)
		})
	}
}

func TestResponseHeadLosesHopByHopAndPlatformFields(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(func(conn net.Conn, _ int) bool {
		for _, character := range []byte("HTTP/1.0 200 Fine\nConnection: x-hop\nX-Hop: 1\nCirrus-Error: forged\nA:b\n\nwhole") {
			_, _ = conn.Write([]byte{character})
			time.Sleep(100 * time.Microsecond)
		}
		return false
	})
	response := f.performCall(getHead)
	response.requireComplete(t, "whole")
	require.Regexp(t, "^HTTP/1.1 200 Fine\r\nA: b\r\nDate: .* GMT\r\n$", response.heads[0])
	require.EqualValues(t, session.UnknownLength, response.bodyLength)
}

func TestSurplusBytesNeverReachTheNextRequest(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith(okResponse+"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong", true))
	f.performCall(session.RequestHead{Text: []byte("HEAD / HTTP/1.1\r\nHost: app\r\n\r\n"), IsHeadMethod: true}).requireComplete(t, "")
	f.performCall(getHead).requireComplete(t, "ok")
	f.performCall(getHead).requireComplete(t, "ok")
}

func TestUpgradedConnectionRelaysRawBytesAndHalfClose(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	const head = "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
	f.serveRaw(func(conn net.Conn, _ int) bool {
		_, _ = io.WriteString(conn, head+"\r\nhello ")
		_, _ = io.Copy(conn, io.MultiReader(conn))
		_, _ = io.WriteString(conn, " bye")
		return false
	})
	tunnel := f.startCall("app", upgradeHead)
	tunnel.waitForBody("hello ")
	tunnel.writeBody([]byte("echo"))
	tunnel.endBody("")
	response := tunnel.waitForEnd()
	response.requireComplete(t, "hello echo bye")
	require.Equal(t, []string{head}, response.heads)
}

func TestRefusalDuringAnUploadSurvivesTheAppsReset(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith("HTTP/1.1 413 Content Too Large\r\nContent-Length: 2\r\n\r\nno", false))
	for range 50 {
		upload := f.startCall("queued", chunkedHead)
		upload.writeBody(make([]byte, 64<<10))
		(<-f.waiters).Deliver(f.grant)
		upload.writeBody(make([]byte, 64<<10))
		upload.waitForEnd().requireComplete(t, "no")
	}
}

func TestRequestOnADroppedReusedConnectionRunsOnce(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	var runCount atomic.Int32
	f.serveRaw(func(conn net.Conn, requestIndex int) bool {
		runCount.Add(1)
		return requestIndex == 0 && respondWith(okResponse, true)(conn, 0)
	})
	f.performCall(getHead).requireComplete(t, "ok")
	require.Equal(t, failure.InstanceFailed, f.performCall(getHead).resetCode)
	require.EqualValues(t, 2, runCount.Load())
	require.EqualValues(t, 1, f.instance.connectCount.Load())
}

func TestRequestsAroundTheAppsKeepAliveTimeoutAllSucceed(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, ProtocolHTTP1), rand.New(rand.NewPCG(1, 2))
	f.serveRaw(func(conn net.Conn, _ int) bool {
		_, _ = io.WriteString(conn, okResponse)
		return conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)) == nil
	})
	for range 100 {
		f.performCall(getHead).requireComplete(t, "ok")
		time.Sleep(45*time.Millisecond + time.Duration(random.IntN(10_000))*time.Microsecond)
	}
}

func TestIdleConnectionDoesNotBlockASingleThreadedApp(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	go func() {
		for {
			conn, err := f.instance.listener.Accept()
			if err != nil {
				return
			}
			serveRawConnection(conn, respondWith(okResponse, true))
		}
	}()
	for range 3 {
		for _, started := range []*call{f.startCall("app", getHead), f.startCall("app", getHead), f.startCall("app", getHead)} {
			started.waitForEnd().requireComplete(t, "ok")
		}
		f.dialSession()
	}
}

func TestInvalidResponseHeadNamesItsCause(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", true))
	require.Contains(t, f.performCall(getHead).cause, "the app's response is invalid: Transfer-Encoding is repeated")
}
