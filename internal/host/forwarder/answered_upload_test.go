package forwarder

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/driver"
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
		f.instance.hidesSockets.Store(hidesSockets)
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

// serveUploadsWithoutClosing answers each upload at its end, and only reports a GOAWAY.
func (f *fixture) serveUploadsWithoutClosing(onGoAway func()) {
	f.grant.Endpoint.reuse.SetServerModel(driver.ServerUnknown)
	f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
		const indexedStatus204 = 0x89 // RFC 7541, appendix A
		switch frame := frame.(type) {
		case *http2.DataFrame:
			if frame.StreamEnded() {
				_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{indexedStatus204}, EndStream: true, EndHeaders: true})
			}
		case *http2.GoAwayFrame:
			onGoAway()
		}
	})
}

func TestConnectionsOfOtherServicesLeaveRoomForABufferedBody(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.instance.serverModel.Store(uint32(driver.ServerUnknown))
	f.serveUploadsWithoutClosing(func() {})
	const capacity = 40
	lingeringQuota := quota.NewPool(capacity)
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.lingeringQuota = lingeringQuota })
	}
	sendUploads := func(service string, count int) (lingeringCount int) {
		for range count {
			upload := f.startCall(service, chunkedHead)
			upload.writeBody([]byte("a"))
			upload.endBody("")
			upload.waitForEnd()
		}
		for _, worker := range f.server.workers {
			worker.loop.Call(func() {
				for lingering := range worker.getPool(f.grant.Endpoint).lingering {
					if lingering.service == service {
						lingeringCount++
					}
				}
			})
		}
		return lingeringCount
	}
	require.Less(t, sendUploads("busy", capacity), capacity)
	f.server.idleCount.Add(maxIdleConnections) // as if the pools of further services were full
	require.Equal(t, 5, sendUploads("app", 5))
}

func TestH2CAppClosesTheConnectionOfABodyThatItMayHaveBuffered(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	goAwayReceived := make(chan struct{})
	f.serveUploadsWithoutClosing(func() { close(goAwayReceived) })
	upload := f.startCall("app", chunkedHead)
	upload.writeBody(make([]byte, 1000))
	upload.endBody("")
	upload.waitForEnd()
	f.requireOutcome(OutcomeCompleted)
	require.Eventually(t, func() bool { return isSignaled(goAwayReceived) }, testTimeout, time.Millisecond, "the app got no GOAWAY")
	require.EqualValues(t, 1, f.server.workers[0].idleCount.Load(), "lingering connections")

	f.grant.Endpoint.Close()
	isClosed := func() bool { return f.server.workers[0].idleCount.Load() == 0 }
	require.Eventually(t, isClosed, answeredUploadTimeout/2, time.Millisecond, "the connection outlasts the instance's shutdown")
}
