package forwarder

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/transport/session"
)

func formatUploadHead(contentType string, length int) session.RequestHead {
	text := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: app\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", contentType, length)
	return session.RequestHead{Text: text, Framing: session.BodySized}
}

// coalescingFixture has an app that records the sizes of DATA frames and responds at END_STREAM.
type coalescingFixture struct {
	*fixture
	frameSizes  chan int
	framerMutex sync.Mutex // guards writes to the app's framers
}

func newCoalescingFixture(t *testing.T, timeout time.Duration, handleFrame func(*http2.Framer, http2.Frame)) *coalescingFixture {
	f := &coalescingFixture{fixture: newFixture(t, ProtocolH2C), frameSizes: make(chan int, 100)}
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.h2cCoalescingTimeout = timeout })
	}
	f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
		f.framerMutex.Lock()
		defer f.framerMutex.Unlock()
		if handleFrame != nil {
			handleFrame(framer, frame)
		}
		header := frame.Header()
		if header.Type == http2.FrameData {
			f.frameSizes <- int(header.Length)
		}
		if header.StreamID != 0 && header.Flags.Has(http2.FlagDataEndStream) {
			writeEmptyResponse(framer, header.StreamID)
		}
	})
	return f
}

func (f *coalescingFixture) requireFrameSizes(expectedSizes ...int) {
	f.t.Helper()
	for _, expected := range expectedSizes {
		require.Eventually(f.t, func() bool { return len(f.frameSizes) > 0 }, testTimeout, time.Millisecond)
		require.Equal(f.t, expected, <-f.frameSizes)
	}
}

// startUpload sends fragments of the given sizes, each once the app has received the previous one.
func (f *coalescingFixture) startUpload(head session.RequestHead, sizes ...int) *call {
	upload := f.startCall("app", head)
	for _, size := range sizes {
		upload.writeBody(make([]byte, size))
		f.requireFrameSizes(size)
	}
	return upload
}

// exceedWindow leaves a window of 1 byte after a frame of 1 byte, and then ends the body with 10 more bytes.
func (f *coalescingFixture) exceedWindow() *call {
	upload := f.startUpload(chunkedHead, append(slices.Repeat([]int{1000}, 65), h2cDefaultWindow-65_002, 1)...)
	upload.writeBody(make([]byte, 10))
	upload.endBody("")
	return upload
}

func writeWindowUpdates(framer *http2.Framer, increment uint32) {
	_ = framer.WriteWindowUpdate(0, increment)
	_ = framer.WriteWindowUpdate(1, increment)
}

func TestH2CCoalescesTinyFragmentsOfASizedBody(t *testing.T) {
	f := newCoalescingFixture(t, time.Hour, nil)
	upload := f.startUpload(formatUploadHead("text/plain", 1004), 1)
	for _, size := range []int{1, 1000, 1, 1} {
		upload.writeBody(make([]byte, size))
		f.performCall(getHead) // follows the fragment on the session
	}
	upload.endBody("")
	upload.waitForEnd().requireComplete(t, "")
	f.requireFrameSizes(1001, 1, 1)
	require.Empty(t, f.frameSizes, "the last fragment lacks END_STREAM")
}

func TestH2CCoalescesTinyFragmentsOfABulkUploadOfUnknownLength(t *testing.T) {
	f := newCoalescingFixture(t, time.Hour, nil)
	upload := f.startUpload(chunkedHead, 8000, 8000, 8000, 8000, 8000, 1)
	upload.writeBody(make([]byte, 1))
	f.performCall(getHead) // follows the fragment on the session
	upload.writeBody(make([]byte, 1000))
	upload.endBody("")
	upload.waitForEnd().requireComplete(t, "")
	f.requireFrameSizes(1001)
}

func TestH2CDelaysASecondTinyFrameUntilTheWindowGrows(t *testing.T) {
	framers := make(chan *http2.Framer, 2)
	f := newCoalescingFixture(t, time.Hour, func(framer *http2.Framer, frame http2.Frame) {
		if frame.Header().Type == http2.FrameHeaders {
			framers <- framer
		}
	})
	upload := f.exceedWindow()
	f.performCall(getHead) // follows the body on the session
	framer := <-framers
	f.framerMutex.Lock()
	writeWindowUpdates(framer, 1000)
	f.framerMutex.Unlock()
	upload.waitForEnd().requireComplete(t, "")
	f.requireFrameSizes(10)
}

func TestH2CAppThatUpdatesOnlyAnExhaustedWindowGetsTheWholeBody(t *testing.T) {
	window := uint32(h2cDefaultWindow)
	f := newCoalescingFixture(t, h2cCoalescingTimeout, func(framer *http2.Framer, frame http2.Frame) {
		if frame.Header().Type == http2.FrameData {
			window -= frame.Header().Length
		}
		if window == 0 {
			window = 3
			writeWindowUpdates(framer, window)
		}
	})
	f.exceedWindow().waitForEnd().requireComplete(t, "")
	f.requireFrameSizes(1, 3, 3, 3)
}

func TestH2CAppWithATinyWindowIsNotDelayed(t *testing.T) {
	f := newCoalescingFixture(t, time.Hour, func(framer *http2.Framer, frame http2.Frame) {
		if header := frame.Header(); header.Type == http2.FrameData && header.Length > 0 {
			writeWindowUpdates(framer, header.Length)
		} else if header.Type == http2.FrameHeaders {
			_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("\x08\x03103"), EndHeaders: true}) // :status 103
		}
	})
	upload := f.startUpload(formatUploadHead("text/plain", 7))
	upload.waitUntil(func(r result) bool { return len(r.heads) > 0 })
	upload.writeBody(make([]byte, 7))
	upload.endBody("")
	upload.waitForEnd().requireComplete(t, "")
	f.requireFrameSizes(2, 2, 2, 1)
}

func TestH2CDeliversEachMessageOfAnInteractiveRequest(t *testing.T) {
	for name, test := range map[string]struct {
		head    session.RequestHead
		timeout time.Duration
	}{
		"gRPC":           {formatUploadHead("application/grpc", 15), time.Hour},
		"unknown length": {chunkedHead, time.Hour},
		"known length":   {formatUploadHead("text/plain", 15), h2cCoalescingTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			upload := newCoalescingFixture(t, test.timeout, nil).startUpload(test.head, 5, 5, 5)
			upload.endBody("")
			upload.waitForEnd().requireComplete(t, "")
		})
	}
}
