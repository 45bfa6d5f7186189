package forwarder

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/util/quota"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// answerBeforeReading returns the app's end of an exchange that its client has completed and left.
func (f *fixture) answerBeforeReading(t *testing.T, bodySize int) (net.Conn, *exchange) {
	upload := f.startCall("queued", chunkedHead)
	waiter := <-f.waiters
	f.routerLoop.Call(func() {
		upload.stream.Write(make([]byte, bodySize))
		upload.stream.End(nil)
	})
	f.waitForPong()
	waiter.Deliver(f.grant)
	conn, err := f.instance.listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = io.ReadFull(conn, make([]byte, len(chunkedHead.Text)))
	require.NoError(t, err)
	_, _ = io.WriteString(conn, okResponse)
	require.True(t, upload.waitUntil(func(r result) bool { return r.hasEndedEarly || r.hasEnded }).hasEndedEarly)
	f.routerLoop.Call(upload.stream.Reset)
	f.waitForPong()
	return conn, waiter.(*exchange)
}

func TestLeaseLastsUntilTheAppHasReadAnAnsweredUpload(t *testing.T) {
	for _, hidesSockets := range []bool{false, true} {
		f := newFixture(t, ProtocolHTTP1)
		f.instance.IsHidden.Store(hidesSockets)
		conn, answered := f.answerBeforeReading(t, 0x4000)
		require.Never(t, func() bool { return f.leaseCount.Load() == 0 }, 100*time.Millisecond, 10*time.Millisecond)
		var deadline time.Duration
		answered.router.loop.Call(func() { deadline = answered.deadline })
		require.Equal(t, f.grant.Deadline, deadline, "the client's departure shortened the deadline")
		body, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Len(t, body, 0x4000+len("4000\r\n\r\n0\r\n\r\n"))
		if hidesSockets {
			require.NoError(t, conn.Close())
		}
		f.requireOutcome(OutcomeCompleted)
	}
}

func TestAnsweredUploadEndsIfTheAppStopsReading(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	_, answered := f.answerBeforeReading(t, 1000)
	require.Eventually(t, func() bool {
		answered.router.loop.Call(func() { answered.upload.stallDuration += answeredUploadTimeout })
		return f.leaseCount.Load() == 0
	}, testTimeout, 10*time.Millisecond)
}

func TestUnfinishedAnsweredUploadEndsIfTheAppStopsReading(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	upload := f.startCall("queued", chunkedHead)
	waiter := <-f.waiters
	f.routerLoop.Call(func() { upload.stream.Write(make([]byte, 1000)) })
	f.waitForPong()
	waiter.Deliver(f.grant)
	conn, err := f.instance.listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, len(chunkedHead.Text)))
	require.NoError(t, err)
	_, _ = io.WriteString(conn, okResponse)
	require.True(t, upload.waitUntil(func(r result) bool { return r.hasEndedEarly || r.hasEnded }).hasEndedEarly)

	answered := waiter.(*exchange)
	var violation error
	for range 10 {
		answered.router.loop.Call(func() { answered.upload.stallDuration += answeredUploadTimeout })
		time.Sleep(maxUploadPollInterval / 5)
	}
	if f.leaseCount.Load() > 0 {
		violation = errors.New("the lease outlasts answeredUploadTimeout")
	}
	knownbug.Expect(t, "an answered upload that its client cannot finish keeps its slot", violation)
}

// newRefusingH2CFixture has an app that answers each request's head with 400, and leaves its stream open.
func newRefusingH2CFixture(t *testing.T) *fixture {
	f := newFixture(t, ProtocolH2C)
	f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
		const indexedStatus400 = 0x8c // RFC 7541, appendix A
		if frame.Header().Type == http2.FrameHeaders {
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{indexedStatus400}, EndStream: true, EndHeaders: true})
		}
	})
	return f
}

func TestRefusedUploadOfASilentClientReleasesItsSlot(t *testing.T) {
	t.Parallel()
	f := newRefusingH2CFixture(t)
	paused := f.startCall("app", chunkedHead)
	paused.writeBody([]byte("a")) // within the app's window, so the host waits only for the client
	require.True(t, paused.waitUntil(func(r result) bool { return r.hasEndedEarly || r.hasEnded }).hasEndedEarly)
	time.Sleep(refusedUploadTimeout + 2*maxUploadPollInterval)
	var violation error
	if f.leaseCount.Load() > 0 {
		violation = errors.New("the lease outlasts refusedUploadTimeout")
	}
	knownbug.Expect(t, "a refused upload keeps its slot while its client sends nothing", violation)
	f.routerLoop.Call(paused.stream.Reset)
}

func TestUploadThatAnH2CAppRefusesAndLeavesOpenEnds(t *testing.T) {
	t.Parallel()
	f := newRefusingH2CFixture(t)
	finished, unfinished := f.startCall("app", chunkedHead), f.startCall("app", chunkedHead)
	for _, upload := range []*call{finished, unfinished} {
		upload.writeBody(make([]byte, h2cDefaultWindow+1))
	}
	finished.endBody("")
	finished.waitForEnd().requireComplete(t, "")
	unfinished.waitForEnd().requireComplete(t, "")
}

// serveUploadsWithoutClosing answers each upload at its end, and counts the GOAWAY frames.
func (f *fixture) serveUploadsWithoutClosing() (goAwayCount *atomic.Int32) {
	goAwayCount = new(atomic.Int32)
	f.disableStarvationCheck()
	f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
		switch frame := frame.(type) {
		case *http2.DataFrame:
			if frame.StreamEnded() {
				writeEmptyResponse(framer, frame.StreamID)
			}
		case *http2.GoAwayFrame:
			goAwayCount.Add(1)
		}
	})
	return goAwayCount
}

func (f *fixture) uploadFromNewClient(service string) {
	f.clientConnectionID++
	upload := f.startCall(service, chunkedHead)
	upload.writeBody([]byte("a"))
	upload.endBody("")
	upload.waitForEnd()
	f.waitForLeaseCount(0)
}

func TestConnectionsOfOtherServicesLeaveRoomForABufferedBody(t *testing.T) {
	const capacity = 40
	f, keptQuota := newFixture(t, ProtocolH2C), quota.NewPool(capacity)
	f.serveUploadsWithoutClosing()
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.keptQuota = keptQuota })
	}
	for range capacity {
		f.uploadFromNewClient("busy")
	}
	busyCount := f.grant.Endpoint.openCount.Load()
	require.Less(t, busyCount, int32(capacity))
	for range 5 {
		f.uploadFromNewClient("app")
	}
	require.Equal(t, busyCount+5, f.grant.Endpoint.openCount.Load())
}

func TestH2CConnectionStaysOpenForABodyThatItsServerMayHaveBuffered(t *testing.T) {
	const uploadCount = 2 * maxUnownedConnections
	for _, isPerRequest := range []bool{false, true} {
		t.Run(fmt.Sprint("per-request=", isPerRequest), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, ProtocolH2C)
			f.grant.Endpoint.config.IsPerRequest = isPerRequest
			f.publishGrant()
			goAwayCount := f.serveUploadsWithoutClosing()
			for range uploadCount {
				f.uploadFromNewClient("app")
			}
			require.EqualValues(t, uploadCount, f.grant.Endpoint.openCount.Load())

			startTime := time.Now()
			f.uploadFromNewClient("app")
			f.grant.Endpoint.Close()
			f.waitForOpenCount(0)
			require.Greater(t, time.Since(startTime), maxBodyRetention/2, "the stop left the handler no time to read")
			require.Zero(t, goAwayCount.Load())
		})
	}
}
