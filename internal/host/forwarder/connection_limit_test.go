package forwarder

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/netutil"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// callFromNewClient alternates between the loops.
func (f *fixture) callFromNewClient() result {
	f.clientConnectionID++
	f.dialSession()
	return f.performCall(getHead)
}

func answerOK(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok") }

// refusingListener closes the connections above a limit.
type refusingListener struct {
	net.Listener
	limit     int32
	openCount atomic.Int32
}

type countedConn struct {
	net.Conn
	release func()
}

func (c countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

func (l *refusingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		} else if l.openCount.Load() < l.limit {
			l.openCount.Add(1)
			return countedConn{conn, sync.OnceFunc(func() { l.openCount.Add(-1) })}, nil
		}
		_ = conn.Close()
	}
}

func TestKeptConnectionsFailNoRequestOfAnAppThatClosesConnectionsAboveALimit(t *testing.T) {
	for _, limit := range []int32{1, 2, 8} {
		runForEachProtocol(t, func(t *testing.T, f *fixture) {
			f.instance.listener = &refusingListener{Listener: f.instance.listener, limit: limit}
			f.publishGrant()
			f.serveHTTP(answerOK)
			for range 20 {
				f.callFromNewClient().requireComplete(t, "ok")
			}
			require.NotZero(t, f.countResends())
		})
	}
}

func TestIdleConnectionsOfOtherClientsDoNotBlockAnAppWithAConnectionLimit(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.instance.listener = netutil.LimitListener(f.instance.listener, 4)
		f.publishGrant()
		f.serveHTTP(answerOK)
		for range 20 {
			f.callFromNewClient().requireComplete(t, "ok")
		}
	})
}

func TestRefusalThatFailsARequestIsNotRepeated(t *testing.T) {
	for name, refusal := range map[string]string{
		"close after reading": "",
		"503":                 "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			const limit = 8
			f := newFixture(t, ProtocolHTTP1)
			f.disableStarvationCheck()
			f.serveRaw(func(conn net.Conn, _ int) bool {
				if f.grant.Endpoint.openCount.Load() > limit {
					return respondWith(refusal, false)(conn, 0)
				}
				return respondWith(okResponse, true)(conn, 0)
			})
			failureCount := 0
			for range 4 * limit {
				if string(f.callFromNewClient().body) != "ok" {
					failureCount++
				}
			}
			require.Equal(t, 1, failureCount)
		})
	}
}

func TestOrdinary503LowersNoLimit(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.disableStarvationCheck()
	f.extendCloseDelay()
	f.serveRaw(respondWith("HTTP/1.1 503 Service Unavailable\r\nContent-Length: 0\r\n\r\n", true))
	for range 3 {
		f.performCall(getHead)
	}
	require.EqualValues(t, 3, f.grant.Endpoint.openCount.Load())
}

func TestAppThatServesOneConnectionAtATimeAnswersEveryRequest(t *testing.T) {
	const requestCount, requestsPerClient = 200, 50
	for name, isBusy := range map[string]bool{"asleep": false, "busy in another thread": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, ProtocolHTTP1)
			f.instance.isBusy.Store(isBusy)
			go f.acceptConnections(func(conn net.Conn) { serveRawConnection(conn, respondWith(okResponse, true)) })
			for index := range uint64(requestCount) {
				f.clientConnectionID = index/requestsPerClient + 1
				f.performCall(getHead).requireComplete(t, "ok")
			}
		})
	}
}

// serveBehindProxy has threadCount threads, each of which serves one connection to its end.
// A TCP proxy in the instance reads each request at once, although its server does not.
func (f *fixture) serveBehindProxy(threadCount int) {
	threads := make(chan struct{}, threadCount)
	go f.acceptConnections(func(conn net.Conn) {
		go func() {
			releaseThread := func() {}
			serveRawConnection(conn, func(conn net.Conn, requestIndex int) bool {
				if requestIndex == 0 {
					threads <- struct{}{}
					releaseThread = func() { <-threads }
				}
				return respondWith(okResponse, true)(conn, 0)
			})
			releaseThread()
		}()
	})
}

func TestKeptConnectionsDoNotBlockAThreadPoolBehindAProxy(t *testing.T) {
	for _, threadCount := range []int{1, 4} {
		t.Run(fmt.Sprint(threadCount), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, ProtocolHTTP1)
			f.serveBehindProxy(threadCount)
			for range 4 * threadCount {
				f.callFromNewClient().requireComplete(t, "ok")
			}
			require.Eventually(t, func() bool { // A stall of the machine hides the effect of one close.
				f.callFromNewClient()
				return f.grant.Endpoint.config.History.GetLimit(reactor.ReadClock()) <= int32(threadCount)
			}, testTimeout, time.Millisecond, "later requests wait too")
		})
	}
}

func TestKeptConnectionsDoNotBlockABusyAppThatHasLostAThread(t *testing.T) {
	t.Parallel()
	const threadCount = 4
	f := newFixture(t, ProtocolHTTP1)
	f.instance.isBusy.Store(true)
	f.grant.Endpoint.maxKeptCount.Store(threadCount)
	f.instance.listener = netutil.LimitListener(f.instance.listener, threadCount-1)
	f.publishGrant()
	f.serveHTTP(answerOK)
	for range threadCount {
		f.callFromNewClient().requireComplete(t, "ok")
	}
}

func TestSlowResponseKeepsItsConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ProtocolHTTP1)
	f.instance.isBusy.Store(true)
	f.extendCloseDelay()
	f.serveRaw(func(conn net.Conn, _ int) bool {
		time.Sleep(3 * starvationTimeout)
		return respondWith(okResponse, true)(conn, 0)
	})
	f.performCall(getHead).requireComplete(t, "ok")
	require.EqualValues(t, 1, f.grant.Endpoint.openCount.Load(), "a handler would see a disconnect after its last byte")
}

func TestBusyClientDoesNotStarveAnotherAtASingleThreadedApp(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	go f.acceptConnections(func(conn net.Conn) { serveRawConnection(conn, respondWith(okResponse, true)) })
	f.performCall(getHead).requireComplete(t, "ok")
	f.clientConnectionID = 2
	other := f.startCall("app", getHead)
	f.clientConnectionID = 1
	for range 100_000 {
		f.performCall(getHead).requireComplete(t, "ok")
		if other.waitUntil(func(result) bool { return true }).hasEnded {
			return
		}
	}
	t.Fatal("the other client got no response")
}
