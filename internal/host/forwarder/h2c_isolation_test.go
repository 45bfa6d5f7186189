package forwarder

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// serveFrames is an HTTP/2 app that passes every frame to handle.
func (f *fixture) serveFrames(handle func(*http2.Framer, http2.Frame)) {
	go f.acceptConnections(func(conn net.Conn) {
		go func() {
			defer conn.Close()
			preface, _ := io.ReadAll(io.LimitReader(conn, int64(len(http2.ClientPreface))))
			framer := http2.NewFramer(conn, conn)
			for _ = framer.WriteSettings(); string(preface) == http2.ClientPreface; {
				frame, err := framer.ReadFrame()
				if err != nil {
					return
				}
				handle(framer, frame)
			}
		}()
	})
}

func writeEmptyResponse(framer *http2.Framer, streamID uint32) {
	const indexedStatus200 = 0x88 // RFC 7541, appendix A
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: []byte{indexedStatus200}, EndStream: true, EndHeaders: true})
}

func (f *fixture) serveBothProtocols(config *http.HTTP2Config, handler http.HandlerFunc) {
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols), HTTP2: config}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(f.instance.listener) }()
	f.t.Cleanup(func() { _ = server.Close() })
}

func TestH2CResetIsSentBeforeTheLeaseIsReleased(t *testing.T) {
	f, releases := newFixture(t, ProtocolH2C), make(chan struct{})
	// The loop waits inside Release, so the app can read only what was sent before it.
	f.onRelease = func() { <-releases }
	f.publishGrant()
	for range 100 {
		open := f.startCall("app", getHead)
		conn, err := f.instance.listener.Accept()
		require.NoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, len(http2.ClientPreface)))
		require.NoError(t, err)
		f.routerLoop.Call(open.stream.Reset)
		_ = conn.SetReadDeadline(time.Now().Add(testTimeout))
		for framer, isReset := http2.NewFramer(nil, conn), false; !isReset && err == nil; {
			var frame http2.Frame
			frame, err = framer.ReadFrame()
			_, isReset = frame.(*http2.RSTStreamFrame)
		}
		releases <- struct{}{}
		require.NoError(t, errors.Join(err, conn.Close()))
	}
}

func TestUnreadH2CUploadDelaysNoOtherClient(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveBothProtocols(&http.HTTP2Config{MaxReceiveBufferPerConnection: 64 << 10}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/unread" {
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		}
		echoBody(writer, request)
	})
	head := chunkedHead
	head.Text = bytes.Replace(head.Text, []byte("/"), []byte("/unread"), 1)
	unread := f.startCall("app", head)
	f.routerLoop.Call(func() { unread.stream.Write(make([]byte, 2*reactor.ReadSize)) })
	unread.waitUntil(func(r result) bool { return len(r.heads) == 1 })

	other := f.startCall("app", chunkedHead)
	other.uploadZeros(4 << 20)
	other.waitForEnd().requireComplete(t, string(make([]byte, 4<<20)))
	f.routerLoop.Call(unread.stream.Reset)
}

func TestH2CStreamLimitOfTheAppRefusesNoCall(t *testing.T) {
	const callCount = 50
	f := newFixture(t, ProtocolH2C)
	var arrivals sync.WaitGroup
	arrivals.Add(callCount)
	f.serveBothProtocols(&http.HTTP2Config{MaxConcurrentStreams: 10}, func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	})
	var calls []*call
	for range callCount {
		calls = append(calls, f.startCall("app", getHead))
	}
	for _, started := range calls {
		started.waitForEnd().requireComplete(t, "")
	}
}

func TestNoCallIsSentAfterTheAppsGoAway(t *testing.T) {
	f, goAways := newFixture(t, ProtocolH2C), make(chan struct{})
	f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
		if frame.Header().Type == http2.FrameHeaders && frame.Header().StreamID == 1 {
			writeEmptyResponse(framer, 1)
			_ = framer.WriteGoAway(1, http2.ErrCodeNo, nil)
			goAways <- struct{}{}
		}
	})
	for range 200 {
		f.performCall(getHead).requireComplete(t, "")
		<-goAways
	}
}

func TestUpgradeReachesAnH2CAppInHTTP1(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveBothProtocols(nil, func(writer http.ResponseWriter, request *http.Request) {
		if conn, _, err := http.NewResponseController(writer).Hijack(); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\nraw")
			_ = conn.Close()
		} else {
			_, _ = io.WriteString(writer, request.Proto)
		}
	})
	for range 2 {
		f.performCall(getHead).requireComplete(t, "HTTP/2.0")
		f.performCall(upgradeHead).requireComplete(t, "raw")
	}
}

func TestUpgradeToAnAppWithoutHTTP1IsNotItsFailure(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveFrames(func(*http2.Framer, http2.Frame) {})
	response := f.performCall(upgradeHead)
	require.Equal(t, failure.InstanceFailed, response.resetCode)
	require.Contains(t, response.cause, "accepts HTTP/1.1 beside h2c")
	f.requireOutcome(OutcomeCanceled)
}

func TestH2CFailureNamesTheAppsGoAwayCode(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	started := f.startCall("app", getHead)
	conn, err := f.instance.listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.ReadFull(conn, make([]byte, len(http2.ClientPreface)))
	framer := http2.NewFramer(conn, nil)
	require.NoError(t, errors.Join(err, framer.WriteSettings(), framer.WriteGoAway(1, http2.ErrCodeEnhanceYourCalm, nil), conn.(*net.TCPConn).CloseWrite()))
	response := started.waitForEnd()
	require.Equal(t, failure.InstanceFailed, response.resetCode)
	require.Contains(t, response.cause, "GOAWAY with ENHANCE_YOUR_CALM")
}
