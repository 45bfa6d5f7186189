package forwarder

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/netutil"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestConnectionIsReusedOnlyIfTheAppCannotCloseItUnread(t *testing.T) {
	for name, model := range map[string]driver.ServerModel{
		"unknown model": driver.ServerUnknown, "event loop": driver.ServerEventLoop,
		"worker pool": driver.ServerWorkerPool, "preemptive": driver.ServerPreemptive,
	} {
		t.Run(name, func(t *testing.T) {
			const requestCount = 200
			f := newFixture(t, ProtocolHTTP1)
			f.setServerModel(model)
			f.serveRaw(respondWith("HTTP/1.1 200 OK\r\nKeep-Alive: timeout=72\r\nContent-Length: 2\r\n\r\nok", true))
			for range requestCount {
				f.performCall(getHead).requireComplete(t, "ok")
			}
			require.Equal(t, model == driver.ServerPreemptive, f.instance.connectCount.Load() < requestCount)
		})
	}
}

func TestAppThatServesOneConnectionAtATimeAnswersEveryRequest(t *testing.T) {
	const requestCount, requestsPerClient = 200, 50
	f := newFixture(t, ProtocolHTTP1)
	f.setServerModel(driver.ServerEventLoop)
	go f.acceptConnections(func(conn net.Conn) { serveRawConnection(conn, respondWith(okResponse, true)) })
	for index := range uint64(requestCount) {
		f.clientConnectionID = index/requestsPerClient + 1
		f.performCall(getHead).requireComplete(t, "ok")
	}
}

// servePeerAddress answers with a name for the app connection, which may be reused at any idle time.
func (f *fixture) servePeerAddress() {
	f.grant.Endpoint.reuse.RecordSurvival(time.Hour)
	f.grant.Endpoint.provenCapacity.Store(maxIdleConnections) // A slow response evicts nothing.
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = io.WriteString(writer, request.RemoteAddr)
	})
}

func TestClientsShareNoAppConnection(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		const clientCount = 2
		f.servePeerAddress()
		owners := map[string]uint64{}
		for index := range uint64(4 * clientCount) {
			f.clientConnectionID = index%clientCount + 1
			address := string(f.performCall(getHead).body)
			if index < clientCount {
				require.NotContains(t, owners, address)
				owners[address] = f.clientConnectionID
			}
			require.Equal(t, f.clientConnectionID, owners[address])
		}
	})
}

func TestRequestsOfAPoolingProxyShareNoAppConnection(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.servePeerAddress()
		f.clientConnectionID = 0
		f.performCall(getHead)
		f.performCall(getHead)
		require.EqualValues(t, 2, f.instance.connectCount.Load())
	})
}

func TestIdleConnectionsOfDepartedClientsAreBounded(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.servePeerAddress()
		for range 2 * maxPoolSize {
			f.clientConnectionID++
			f.performCall(getHead)
		}
		require.EqualValues(t, 2, f.grant.Endpoint.openCount.Load(), "one more than the concurrent requests")
		require.EqualValues(t, 2*maxPoolSize, f.instance.connectCount.Load(), "a full pool must not give a client another's connection")
	})
}

func TestIdleConnectionsAreBoundedOverAllLoops(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.servePeerAddress()
	for loopIndex := range f.server.workers {
		if loopIndex > 0 {
			f.dialSession()
		}
		for range 4 {
			f.clientConnectionID++
			f.performCall(getHead)
			f.waitForLeaseCount(0)
		}
	}
	f.publishGrant()
	openCount := int(f.grant.Endpoint.openCount.Load())
	require.LessOrEqual(t, openCount, len(f.server.workers)+1)
	var violation error
	if openCount > 2 {
		violation = fmt.Errorf("%d connections are open after sequential requests", openCount)
	}
	knownbug.Expect(t, "each event loop keeps an idle connection", violation)
}

func TestLoopsShareTheirBoundAfterARefusedConnection(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.grant.Endpoint.reuse.RecordSurvival(time.Hour)
	f.grant.Endpoint.provenCapacity.Store(maxIdleConnections) // A slow response evicts nothing.
	var requestCount atomic.Int32
	f.serveRaw(func(conn net.Conn, _ int) bool {
		return requestCount.Add(1) != 2 && respondWith(okResponse, true)(conn, 0)
	})
	callFromNewClient := func() result {
		f.clientConnectionID++
		f.dialSession()
		defer f.publishGrant() // Each loop runs the closes that were posted to it.
		return f.performCall(getHead)
	}
	f.performCall(getHead).requireComplete(t, "ok")
	require.NotZero(t, callFromNewClient().resetCode)
	for range 4 {
		callFromNewClient().requireComplete(t, "ok")
		require.LessOrEqual(t, f.grant.Endpoint.openCount.Load(), int32(1))
	}
}

func TestIdleConnectionsOfOtherClientsDoNotBlockAnAppWithAConnectionLimit(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.instance.listener = netutil.LimitListener(f.instance.listener, 4)
		f.publishGrant()
		f.grant.Endpoint.reuse.RecordSurvival(time.Hour)
		f.serveHTTP(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok") })
		for range 20 {
			f.clientConnectionID++
			f.performCall(getHead).requireComplete(t, "ok")
		}
	})
}

func TestH2CConnectionIsNotReusedAfterRequestTrailers(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.servePeerAddress()
	upload := f.startCall("app", chunkedHead)
	upload.endBody("Checksum: 1\r\n")
	upload.waitForEnd()
	f.performCall(getHead)
	require.EqualValues(t, 2, f.instance.connectCount.Load())
}
