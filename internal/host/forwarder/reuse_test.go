package forwarder

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/transport/session"
)

const closingHead = "HTTP/1.1 200 OK\r\nConnection: close\r\n"

var headMethodHead = session.RequestHead{Text: []byte("HEAD / HTTP/1.1\r\nHost: app\r\n\r\n"), IsHeadMethod: true}

// disableStarvationCheck keeps a stall of the machine from closing idle connections.
func (f *fixture) disableStarvationCheck() {
	f.instance.isBusy.Store(true)
	f.grant.Endpoint.maxKeptCount.Store(maxKeptConnections)
	f.visitWorkers(func(w *worker) { w.starvationTimeout = time.Hour })
}

// extendCloseDelay lets a test count the connections that no client can reuse.
func (f *fixture) extendCloseDelay() { f.visitWorkers(func(w *worker) { w.closeDelay = time.Hour }) }

func (f *fixture) closeClient() {
	f.routerLoop.Call(func() { f.client.ReportClientClosed(f.clientConnectionID) })
	f.waitForPong()
}

// servePeerAddress answers with a name for the app connection.
func (f *fixture) servePeerAddress() {
	f.disableStarvationCheck()
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = io.WriteString(writer, request.RemoteAddr)
	})
}

func (f *fixture) waitForOpenCount(expected int32) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.grant.Endpoint.openCount.Load() == expected }, testTimeout, time.Millisecond)
}

func TestEachClientKeepsAnAppConnectionOfItsOwn(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		const clientCount, roundCount = 3 * maxUnownedConnections, 6
		f.servePeerAddress()
		owners := map[string]uint64{}
		for index := range uint64(roundCount * clientCount) {
			f.clientConnectionID = index%clientCount + 1
			previousCount := f.instance.connectCount.Load()
			address := string(f.performCall(getHead).body)
			if f.instance.connectCount.Load() > previousCount {
				owners[address] = f.clientConnectionID
			}
			require.Equal(t, f.clientConnectionID, owners[address])
		}
		require.EqualValues(t, clientCount, f.instance.connectCount.Load())
	})
}

func TestEachRequestGetsANewConnection(t *testing.T) {
	for name, configure := range map[string]func(*fixture, *worker){
		"pooling proxy":    func(f *fixture, _ *worker) { f.clientConnectionID = 0 },
		"per-request":      func(f *fixture, _ *worker) { f.grant.Endpoint.config.IsPerRequest = true },
		"failed self-test": func(_ *fixture, w *worker) { w.hasReadProof = false },
		"forking server":   func(f *fixture, _ *worker) { f.instance.isForkingServer.Store(true) },
		"no watch":         func(f *fixture, _ *worker) { f.instance.IsHidden.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runForEachProtocol(t, func(t *testing.T, f *fixture) {
				for _, worker := range f.server.workers {
					worker.loop.Call(func() { configure(f, worker) })
				}
				f.servePeerAddress()
				for range 3 {
					require.NotEmpty(t, f.performCall(getHead).body)
				}
				require.EqualValues(t, 3, f.instance.connectCount.Load())
			})
		})
	}
}

func TestIdleConnectionsOfDepartedClientsAreBounded(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		const clientCount = 2 * maxUnownedConnections
		f.servePeerAddress()
		f.extendCloseDelay()
		for range clientCount {
			f.clientConnectionID++
			f.performCall(getHead)
			f.closeClient()
		}
		require.EqualValues(t, maxUnownedConnections, f.grant.Endpoint.openCount.Load())
		require.EqualValues(t, clientCount, f.instance.connectCount.Load(), "a full pool must not give a client another's connection")
	})
}

func TestConnectionThatNoClientCanReuseCloses(t *testing.T) {
	for name, makeUnusable := range map[string]func(*fixture){
		"departed client": (*fixture).closeClient,
		"ended session":   func(f *fixture) { f.routerLoop.Call(f.client.Close) },
		"pooling proxy": func(f *fixture) {
			f.closeClient()
			f.clientConnectionID = 0
			f.performCall(getHead)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runForEachProtocol(t, func(t *testing.T, f *fixture) {
				f.servePeerAddress()
				otherAddress, otherSession, otherLoop := f.performCall(getHead).body, f.client, f.routerLoop
				f.callFromNewClient()
				makeUnusable(f)
				f.waitForOpenCount(1)
				f.clientConnectionID, f.client, f.routerLoop = 1, otherSession, otherLoop
				require.Equal(t, otherAddress, f.performCall(getHead).body)
			})
		})
	}
}

func TestKeptConnectionsAreBoundedOverAllLoopsAndEndWithTheInstance(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.servePeerAddress()
	for range f.server.workers {
		for range maxKeptPerInstance {
			f.clientConnectionID++
			require.Equal(t, f.performCall(getHead).body, f.performCall(getHead).body)
		}
		f.waitForOpenCount(maxKeptPerInstance)
		f.dialSession()
	}
	f.grant.Endpoint.Close()
	f.waitForOpenCount(0)
}

func TestIdleConnectionExpires(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.servePeerAddress()
	f.performCall(getHead)
	for _, worker := range f.server.workers {
		worker.loop.Call(func() {
			for _, idle := range worker.getPool(f.grant.Endpoint).connections {
				require.True(t, idle.timer.IsActive())
				idle.OnTimer()
			}
		})
	}
	f.waitForOpenCount(0)
}

func TestConnectionStaysOpenAfterACompleteResponse(t *testing.T) {
	for name, test := range map[string]struct {
		head             session.RequestHead
		output           string
		isOpen, isReused bool
	}{
		"sized":             {getHead, "HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n" + strings.Repeat("a", 1e6), true, true},
		"chunked":           {getHead, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", true, true},
		"204":               {getHead, "HTTP/1.1 204 No Content\r\n\r\n", true, true},
		"304":               {getHead, "HTTP/1.1 304 Not Modified\r\n\r\n", true, true},
		"500":               {getHead, "HTTP/1.1 500 Error\r\nContent-Length: 0\r\n\r\n", true, false},
		"Connection: close": {getHead, closingHead + "Content-Length: 0\r\n\r\n", true, false},
		"HEAD":              {headMethodHead, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", true, false},
		"stray body":        {headMethodHead, okResponse, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f, accepted := newFixture(t, ProtocolHTTP1), make(chan net.Conn, 2)
			f.disableStarvationCheck()
			f.extendCloseDelay()
			f.serveRaw(func(conn net.Conn, _ int) bool {
				accepted <- conn
				return respondWith(test.output, true)(conn, 0)
			})
			f.performCall(test.head)
			f.requireOutcome(OutcomeCompleted)
			require.Equal(t, test.isOpen, f.grant.Endpoint.openCount.Load() == 1)
			f.performCall(test.head)
			first, second := <-accepted, <-accepted
			require.Equal(t, test.isReused, first == second)
			_, _ = first.Close(), second.Close()
			f.waitForOpenCount(0)
		})
	}
}

func TestHostAddsNoConnectionField(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) { _, _ = fmt.Fprint(writer, request.Close) })
	f.performCall(getHead).requireComplete(t, "false")
}

func TestEveryHandlerKeepsItsConnectionAfterItsLastByte(t *testing.T) {
	for name, clientConnectionID := range map[string]uint64{"client": 1, "pooling proxy": 0} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ProtocolHTTP1)
			f.clientConnectionID = clientConnectionID
			f.extendCloseDelay()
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
			require.EqualValues(t, 1, f.grant.Endpoint.openCount.Load())
		})
	}
}

func TestConnectionStaysOpenAfterAnAnsweredUpload(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.extendCloseDelay()
	conn, _ := f.answerBeforeReading(t, 1)
	_, err := io.ReadFull(conn, make([]byte, len("1\r\na\r\n0\r\n\r\n")))
	require.NoError(t, err)
	f.requireOutcome(OutcomeCompleted)
	require.EqualValues(t, 1, f.grant.Endpoint.openCount.Load())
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
