package forwarder

import (
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// echoBody returns each piece of the request body at once, and then its Checksum trailer.
func echoBody(writer http.ResponseWriter, request *http.Request) {
	controller := http.NewResponseController(writer)
	_ = controller.EnableFullDuplex()
	buffer := make([]byte, 32<<10)
	for err := error(nil); err == nil; _ = controller.Flush() {
		var byteCount int
		byteCount, err = request.Body.Read(buffer)
		_, _ = writer.Write(buffer[:byteCount])
	}
	writer.Header().Set(http.TrailerPrefix+"Echo", request.Trailer.Get("Checksum"))
}

func TestBodiesStreamInBothDirectionsWithTrailers(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.serveHTTP(echoBody)
		echo := f.startCall("app", chunkedHead)
		echo.writeBody([]byte("1"))
		echo.waitForBody("1")
		bulk := make([]byte, 16<<20)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(bulk)
		for piece := range slices.Chunk(bulk, reactor.ReadSize) {
			echo.writeBody(piece)
		}
		echo.endBody("Checksum: abc\r\n")
		response := echo.waitForEnd()
		response.requireComplete(t, "1"+string(bulk))
		require.Equal(t, "Echo: abc\r\n", response.trailers)
	})
}

func TestLeaseIsReleasedBeforeTheLastByteArrives(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.serveHTTP(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "2")
			_, _ = io.WriteString(writer, "ok")
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(time.Millisecond) // HTTP/2 sends END_STREAM only after this
		})
		for range 200 {
			f.startCall("app", getHead).waitForBody("ok")
			require.Zero(t, f.leaseCount.Load())
		}
	})
}

func TestInformationalResponsesPrecedeTheFinalOne(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			writer.WriteHeader(http.StatusEarlyHints)
			_, _ = writer.Write(body)
		})
		text := "PUT / HTTP/1.1\r\nHost: app\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n"
		upload := f.startCall("app", session.RequestHead{Text: []byte(text), Framing: session.BodySized})
		upload.waitUntil(func(r result) bool { return len(r.heads) == 1 })
		upload.writeBody([]byte("body"))
		upload.endBody("")
		response := upload.waitForEnd()
		response.requireComplete(t, "body")
		require.Equal(t, []string{"HTTP/1.1 100 Continue\r\n", "HTTP/1.1 103 Early Hints\r\n"}, response.heads[:2])
	})
}

func TestRequestSentBeforeTheRestoreIsDeliveredAfterIt(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.serveHTTP(echoBody)
		waking := f.startCall("queued", chunkedHead)
		waking.writeBody([]byte("early"))
		waking.endBody("Checksum: abc\r\n")
		waiter := <-f.waiters
		waiter.Deliver(Decision{Leased: f.grant.Leased})
		waking.waitUntil(func(r result) bool { return len(r.leases) == 1 && r.leases[0].IsRestoring })
		waiter.Deliver(f.grant)
		response := waking.waitForEnd()
		response.requireComplete(t, "early")
		require.Equal(t, "Echo: abc\r\n", response.trailers)
	})
}

func TestRejectionCarriesItsHints(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	queued := f.startCall("queued", getHead)
	expected := session.Rejection{Code: failure.NoCapacity, Retry: session.RetryElsewhere, Holders: []string{"host-2"}}
	(<-f.waiters).Deliver(Decision{Rejection: expected})
	require.Equal(t, expected, queued.waitForEnd().rejection)
	f.requireOutcome(OutcomeRejected)
}

func TestAbortWhileQueuedIgnoresALateGrant(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	queued := f.startCall("queued", getHead)
	waiter := <-f.waiters
	f.routerLoop.Call(queued.stream.Reset)
	f.requireOutcome(OutcomeCanceled)
	waiter.Deliver(f.grant)
	f.server.Close()
	require.Zero(t, f.instance.connectCount.Load())
}

func TestEveryEndOfAnOpenStreamReachesTheApp(t *testing.T) {
	for _, outcome := range []Outcome{OutcomeCanceled, OutcomeSessionLost, OutcomeDeadlineExceeded} {
		for stage, body := range map[string]string{"before headers": "", "mid-body": "event"} {
			t.Run(outcome.String()+" "+stage, func(t *testing.T) {
				t.Parallel()
				runForEachProtocol(t, func(t *testing.T, f *fixture) { checkStreamEnd(t, f, outcome, body) })
			})
		}
	}
}

func checkStreamEnd(t *testing.T, f *fixture, outcome Outcome, body string) {
	started, canceled := make(chan struct{}), make(chan struct{})
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		if body != "" {
			_, _ = io.WriteString(writer, body)
			_ = http.NewResponseController(writer).Flush()
		}
		close(started)
		<-request.Context().Done()
		close(canceled)
	})
	open, grant := f.startCall("queued", getHead), f.grant
	if outcome == OutcomeDeadlineExceeded {
		grant.Deadline = 2 * time.Second
	}
	(<-f.waiters).Deliver(grant)
	<-started
	open.waitUntil(func(r result) bool { return len(r.leases) == 1 && string(r.body) == body })
	switch outcome {
	case OutcomeCanceled:
		f.routerLoop.Call(open.stream.Reset)
	case OutcomeSessionLost:
		f.routerLoop.Call(f.client.Close)
	default:
		require.Equal(t, failure.DeadlineExceeded, open.waitForEnd().resetCode)
	}
	<-canceled
	f.requireOutcome(outcome)
}

func TestStalledReaderBoundsItsBufferAndDelaysNoOtherStream(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		const pieceCount, pieceSize = 64, 1 << 20
		var writtenCount atomic.Int32
		f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
			for ; request.Method == http.MethodPost && writtenCount.Load() < pieceCount; writtenCount.Add(1) {
				_, _ = writer.Write(make([]byte, pieceSize))
			}
		})
		stalled := f.startCall("stalled", chunkedHead)
		stalled.endBody("")
		stalled.waitUntil(func(r result) bool { return len(r.body) > 0 })
		for range 500 {
			f.performCall(getHead).requireComplete(t, "")
		}
		require.Less(t, int(writtenCount.Load()), pieceCount)
		var bufferedBytes int
		f.routerLoop.Call(func() {
			bufferedBytes, stalled.isStalled = len(stalled.result.body), false
			stalled.stream.Consume(bufferedBytes)
		})
		require.LessOrEqual(t, bufferedBytes, 160<<10)
		stalled.waitForEnd().requireComplete(t, string(make([]byte, pieceCount*pieceSize)))
	})
}

func TestRefusedConnectionIsARejection(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, f *fixture) {
		f.instance.stopListening(t)
		require.Equal(t, session.RetryHere, f.performCall(getHead).rejection.Retry)
		f.requireOutcome(OutcomeUnreachable)
	})
}

func TestRestoreThatFailsAfterTheWriteIsARejection(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.instance.restored = make(chan struct{})
	f.serveRaw(func(net.Conn, int) bool {
		time.AfterFunc(10*time.Millisecond, func() { close(f.instance.exited) })
		return false
	})
	waking := f.startCall("queued", getHead)
	(<-f.waiters).Deliver(f.grant)
	require.Equal(t, failure.RestoreFailed, waking.waitForEnd().rejection.Code)
}

func measureResources(t *testing.T) (descriptorCount int, heapBytes uint64) {
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	runtime.GC()
	runtime.GC() // the second cycle empties the buffer pools
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return len(descriptors), statistics.HeapAlloc
}

func TestAMillionLeasesLostWithTheirSessionsLeakNothing(t *testing.T) {
	const sessionCount, leasesPerSession, connectionsPerSession = 100, 10_000, 50
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith("HTTP/1.1 200 OK\r\n\r\nevent", true))
	initialDescriptors, initialHeap := measureResources(t)
	for range sessionCount {
		for range connectionsPerSession {
			f.startCall("app", getHead).waitForBody("event")
		}
		f.routerLoop.Call(func() {
			handler := &call{}
			for range leasesPerSession - connectionsPerSession {
				f.client.Open(&session.Acquire{Service: "app", MayDeferLeased: true}, handler)
			}
		})
		f.waitForLeaseCount(leasesPerSession)
		f.routerLoop.Call(f.client.Close)
		f.waitForLeaseCount(0)
		f.dialSession()
	}
	require.EqualValues(t, 1_000_000, f.outcomeCounts[OutcomeSessionLost].Load())
	require.Eventually(t, func() bool {
		descriptors, heap := measureResources(t)
		return descriptors <= initialDescriptors+2 && heap < initialHeap+2<<20
	}, testTimeout, 10*time.Millisecond)
}

func TestWakeDurationIncludesARestoreWhoseReportIsLate(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith(okResponse, true))
	f.grant.Leased.WakeDuration = time.Millisecond
	f.grant.Endpoint.BeginOverlap()
	f.publishGrant()
	time.Sleep(10 * time.Millisecond)
	leases := f.performCall(getHead).leases
	require.GreaterOrEqual(t, leases[len(leases)-1].WakeDuration, 11*time.Millisecond)
}

func TestHeadOfAnOpenResponseIsReportedAsItsAnswer(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n", true))
	started := f.startCall("web", getHead)
	require.Eventually(t, func() bool { return f.answerCount.Load() == 1 }, time.Minute, time.Millisecond)
	require.EqualValues(t, 1, f.leaseCount.Load())
	f.routerLoop.Call(func() { started.stream.Reset() })
}
