package ingress_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/router/routertest"
)

// frameClient sends frames that net/http's client would not. A failed write shows as a failed read.
type frameClient struct {
	*http2.Framer
	t *testing.T
}

func newFrameClient(t *testing.T, f *routertest.Fixture) frameClient {
	_, framer := dialHTTP2(t, f, "h2c")
	framer.AllowIllegalWrites, framer.ReadMetaHeaders = true, hpack.NewDecoder(4096, nil)
	return frameClient{framer, t}
}

// sendFields takes names and values in turn.
func (c frameClient) sendFields(streamID uint32, endsStream bool, fields ...string) {
	var block bytes.Buffer
	for field := range slices.Chunk(fields, 2) {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true})
}

func (c frameClient) sendHead(streamID uint32, endsStream bool, fields ...string) {
	c.sendFields(streamID, endsStream, append([]string{":method", "POST", ":scheme", "http", ":authority", "app.localhost", ":path", "/"}, fields...)...)
}

func (c frameClient) sendData(streamID uint32, endsStream bool, size int) {
	for ; size > 16<<10; size -= 16 << 10 {
		_ = c.WriteData(streamID, false, make([]byte, 16<<10))
	}
	_ = c.WriteData(streamID, endsStream, make([]byte, size))
}

// readEvent describes the next frame other than SETTINGS and WINDOW_UPDATE.
func (c frameClient) readEvent() string {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			return "HEADERS " + frame.PseudoValue("status")
		case *http2.DataFrame:
			return "DATA " + string(frame.Data())
		case *http2.RSTStreamFrame:
			return "RST_STREAM " + frame.ErrCode.String()
		case *http2.GoAwayFrame:
			return "GOAWAY " + frame.ErrCode.String()
		case *http2.PingFrame:
			return "PING"
		}
	}
}

func (c frameClient) requireNoEvent() {
	_ = c.WritePing(false, [8]byte{})
	require.Equal(c.t, "PING", c.readEvent())
}

func TestInvalidHTTP2Input(t *testing.T) {
	const malformed, fatal = "RST_STREAM PROTOCOL_ERROR", "GOAWAY PROTOCOL_ERROR"
	f := routertest.Start(t, routertest.WriteOK)
	f.Hosts[0].QueueService("app")
	for name, test := range map[string]struct {
		expectedEvent string
		send          func(frameClient)
	}{
		"line break in a value": {malformed, func(c frameClient) { c.sendHead(1, true, "a", "b\r\nc: d") }},
		"transfer-encoding":     {malformed, func(c frameClient) { c.sendHead(1, false, "transfer-encoding", "chunked") }},
		"absolute path":         {malformed, func(c frameClient) { c.sendFields(1, true, ":method", "GET", ":scheme", "http", ":path", "http://a/") }},
		"space in the path":     {"HEADERS 400", func(c frameClient) { c.sendFields(1, true, ":method", "GET", ":scheme", "http", ":path", "/ HTTP/1.1") }},
		"CONNECT":               {"HEADERS 501", func(c frameClient) { c.sendFields(1, false, ":method", "CONNECT", ":authority", "app.localhost:80") }},
		"two lengths":           {"HEADERS 400", func(c frameClient) { c.sendHead(1, false, "content-length", "1", "content-length", "2") }},
		"missing body":          {malformed, func(c frameClient) { c.sendHead(1, true, "content-length", "1") }},
		"short body":            {malformed, func(c frameClient) { c.sendHead(1, false, "content-length", "2"); c.sendData(1, true, 1) }},
		"long body":             {malformed, func(c frameClient) { c.sendHead(1, false, "content-length", "0"); c.sendData(1, false, 1) }},
		"early trailers":        {malformed, func(c frameClient) { c.sendHead(1, false, "content-length", "1"); c.sendFields(1, true, "a", "b") }},
		"data after the end":    {"RST_STREAM STREAM_CLOSED", func(c frameClient) { c.sendHead(1, true); c.sendData(1, true, 1) }},
		"data beyond a window":  {"RST_STREAM FLOW_CONTROL_ERROR", func(c frameClient) { c.sendHead(1, false); c.sendData(1, true, 400<<10) }},
		"window overflow":       {"GOAWAY FLOW_CONTROL_ERROR", func(c frameClient) { _ = c.WriteWindowUpdate(0, math.MaxInt32) }},
		"oversized frame":       {"GOAWAY FRAME_SIZE_ERROR", func(c frameClient) { _ = c.WriteData(1, true, make([]byte, 17<<10)) }},
		"data without a stream": {fatal, func(c frameClient) { c.sendData(1, true, 1) }},
		"even stream ID":        {fatal, func(c frameClient) { c.sendHead(2, true) }},
		"decreasing stream ID":  {fatal, func(c frameClient) { c.sendHead(3, true); c.sendHead(1, true) }},
		"too many streams": {"RST_STREAM REFUSED_STREAM", func(c frameClient) {
			for index := range uint32(251) {
				c.sendHead(1+2*index, true)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			client := newFrameClient(t, f)
			test.send(client)
			require.Equal(t, test.expectedEvent, client.readEvent())
		})
	}
}

// The connections of a loop share one framer.
func TestUnfinishedPushPromiseAffectsNoOtherConnection(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	valid, invalid := newFrameClient(t, f), newFrameClient(t, f)
	valid.requireNoEvent()
	_ = invalid.WritePushPromise(http2.PushPromiseParam{StreamID: 1, PromiseID: 2})
	require.Equal(t, "GOAWAY PROTOCOL_ERROR", invalid.readEvent())
	valid.requireNoEvent()
}

func TestHTTP2HeadIsConvertedForTheApp(t *testing.T) {
	client := newFrameClient(t, routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.Host, r.Header["Cookie"], r.Header["Content-Length"])
	}))
	client.sendHead(1, true, "cookie", "a=1", "host", "other.localhost", "cookie", "b=2")
	require.Equal(t, "HEADERS 200", client.readEvent())
	require.Equal(t, "DATA app.localhost[a=1; b=2] [0]", client.readEvent())
}

func TestHTTP2ResponseFollowsWindowChanges(t *testing.T) {
	client := newFrameClient(t, routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "abcdef") }))
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 2})
	client.sendHead(1, true)
	require.Equal(t, "HEADERS 200", client.readEvent())
	require.Equal(t, "DATA ab", client.readEvent())
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	_ = client.WriteWindowUpdate(1, 2)
	client.requireNoEvent()
	_ = client.WriteWindowUpdate(1, 1)
	require.Equal(t, "DATA c", client.readEvent())
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
	require.Equal(t, "DATA def", client.readEvent())
}

func TestLargeHTTP2ResponseHeadSpansFrames(t *testing.T) {
	value := strings.Repeat("~", 40_000)
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Large", value) })
	require.Equal(t, value, f.NewClient("h2").Fetch(http.MethodGet, "app", nil).Header.Get("Large"))
}

func TestUnfinishedHTTP2UploadIsResetAndTheIdleConnectionCloses(t *testing.T) {
	client := newFrameClient(t, routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Options.IdleTimeout = time.Second }))
	client.sendFields(1, false, ":method", "HEAD", ":scheme", "http", ":authority", "unknown", ":path", "/")
	for _, expectedEvent := range []string{"HEADERS 404", "RST_STREAM NO_ERROR", "GOAWAY NO_ERROR"} {
		require.Equal(t, expectedEvent, client.readEvent())
	}
}

func TestHTTP2ClientThatReadsNothingCannotKeepSending(t *testing.T) {
	var pings bytes.Buffer
	for framer := http2.NewFramer(&pings, nil); pings.Len() < 64<<10; {
		require.NoError(t, framer.WritePing(false, [8]byte{}))
	}
	conn, _ := dialHTTP2(t, routertest.Start(t, routertest.WriteOK), "h2c")
	var err error
	for sentBytes := 0; err == nil && sentBytes < 128<<20; sentBytes += pings.Len() {
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		_, err = conn.Write(pings.Bytes())
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestRapidHTTP2ResetsEndTheConnectionButNotItsOpenStream(t *testing.T) {
	client := newFrameClient(t, routertest.Start(t, routertest.EchoBody))
	client.sendHead(1, false)
	for streamID := uint32(3); streamID < 20_000; streamID += 2 {
		client.sendHead(streamID, false)
		_ = client.WriteRSTStream(streamID, http2.ErrCodeCancel)
	}
	require.Equal(t, "GOAWAY NO_ERROR", client.readEvent())
	client.sendData(1, true, 0)
	for event := client.readEvent(); event != "HEADERS 200"; event = client.readEvent() {
		require.Equal(t, "RST_STREAM REFUSED_STREAM", event)
	}
}

func TestCanceledAndRefusedUploadsReturnTheConnectionWindow(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	f.Hosts[0].QueueService("app")
	client := newFrameClient(t, f)
	client.requireNoEvent() // skips the initial WINDOW_UPDATE
	const uploadSize, maxUnreportedSize = 60 << 10, 32 << 10
	unreturnedSize := 0
	for streamID := uint32(1); streamID < 100; streamID += 4 {
		unreturnedSize += 3 * uploadSize
		client.sendHead(streamID, false)
		client.sendData(streamID, false, uploadSize)
		_ = client.WriteRSTStream(streamID, http2.ErrCodeCancel)
		client.sendData(streamID, false, uploadSize) // on a closed stream
		client.sendHead(streamID+2, false, "expect", "invalid")
		client.sendData(streamID+2, true, uploadSize)
	}
	_ = client.WritePing(false, [8]byte{})
	for isAnswered := false; !isAnswered; {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		if update, ok := frame.(*http2.WindowUpdateFrame); ok && update.StreamID == 0 {
			unreturnedSize -= int(update.Increment)
		} else if reset, ok := frame.(*http2.RSTStreamFrame); ok {
			require.NotEqual(t, http2.ErrCodeFlowControl, reset.ErrCode)
		}
		isAnswered = frame.Header().Type == http2.FramePing
	}
	require.InDelta(t, maxUnreportedSize/2, unreturnedSize, maxUnreportedSize/2)
}

func TestQueuedUploadsDoNotBlockALeasedOne(t *testing.T) {
	const queuedCount = 100
	f := routertest.Start(t, routertest.EchoBody)
	client, body := f.NewClient("h2c"), make([]byte, 1<<20)
	client.Fetch(http.MethodGet, "queued", nil)
	f.Hosts[0].QueueService("queued")
	for range queuedCount {
		go func() {
			routertest.ReadResult(client.Do(client.NewRequest(http.MethodPut, "queued", bytes.NewReader(body))))
		}()
	}
	f.WaitForMetric("buffer_requests", queuedCount)
	ctx, cancel := context.WithTimeout(t.Context(), routertest.WaitTimeout)
	defer cancel()
	echoed := routertest.ReadResult(client.Do(client.NewRequest(http.MethodPut, "app", bytes.NewReader(body)).WithContext(ctx)))
	require.NoError(t, echoed.Err)
	require.Equal(t, len(body), len(echoed.Text))
	require.EqualValues(t, 1, f.ReadMetric("connections"))
}

func TestDataThatCrossesAResetIsDiscarded(t *testing.T) {
	client := newFrameClient(t, routertest.Start(t, routertest.WriteOK))
	client.sendFields(1, false, ":method", "HEAD", ":scheme", "http", ":authority", "unknown", ":path", "/")
	require.Equal(t, "HEADERS 404", client.readEvent())
	require.Equal(t, "RST_STREAM NO_ERROR", client.readEvent())
	client.sendData(1, false, 1)
	client.requireNoEvent()
}

func TestEndedResponseWithoutAWindowIsResetAfterTheUnreadResponseTimeout(t *testing.T) {
	t.Parallel()
	client := newFrameClient(t, routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) {
		f.Options.UnreadResponseTimeout, f.Options.IdleTimeout = time.Second, time.Second
	}))
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	client.sendHead(1, true)
	for _, expectedEvent := range []string{"HEADERS 200", "DATA o", "RST_STREAM CANCEL", "GOAWAY NO_ERROR"} {
		require.Equal(t, expectedEvent, client.readEvent())
	}
}

func TestResetOfAnUnreadResponseDoesNotWaitForTheIdleTimeout(t *testing.T) {
	t.Parallel()
	client := newFrameClient(t, routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) {
		f.Options.UnreadResponseTimeout, f.Options.IdleTimeout = time.Second, time.Hour
	}))
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}))
	client.sendHead(1, true)
	for _, expectedEvent := range []string{"HEADERS 200", "DATA o", "RST_STREAM CANCEL"} {
		require.Equal(t, expectedEvent, client.readEvent())
	}
	client.requireNoEvent()
}

// Each host's session is on another loop, so a change of the home moves the connection.
func TestHTTP2StreamsSurviveMovesBetweenLoopsAndCanceledSiblings(t *testing.T) {
	f := routertest.Start(t, routertest.EchoFullDuplex)
	client := f.NewClient("h2")
	response, upload, exchangeMessage := client.OpenEcho()
	var requests sync.WaitGroup
	for index := range 60 {
		f.SetHome(f.Hosts[index/6%2])
		requests.Go(func() {
			body := strings.Repeat(fmt.Sprint(index, ","), index*3000)
			echoed := routertest.ReadResult(client.Do(client.NewRequest(http.MethodPut, fmt.Sprint("app-", index%7), strings.NewReader(body))))
			assert.NoError(t, echoed.Err)
			assert.True(t, body == echoed.Text, "body %d differs", index)
		})
		requests.Go(func() { // The fixture checks that canceled streams leave nothing behind.
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index%10)*200*time.Microsecond)
			defer cancel()
			routertest.ReadResult(client.Do(client.NewRequest(http.MethodPut, fmt.Sprint("app-", index%7), rand.NewChaCha8([32]byte{})).WithContext(ctx)))
		})
		exchangeMessage(strings.Repeat(fmt.Sprint(index), 10_000))
	}
	requests.Wait()
	upload.Close()
	_, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "42", response.Trailer.Get("Echoed"))
	require.EqualValues(t, 1, f.ReadMetric("connections"))
}

// FuzzHTTP2Frames requires that any input ends with a closed connection and nothing held.
func FuzzHTTP2Frames(fuzzer *testing.F) {
	var frames bytes.Buffer
	client := frameClient{Framer: http2.NewFramer(&frames, nil)}
	_ = client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	client.sendHead(1, false, "content-length", "2")
	client.sendHead(3, false)
	client.sendHead(5, false, "expect", "invalid")
	client.sendData(1, true, 2)
	client.sendFields(3, true, "a", "b")
	_ = client.WriteWindowUpdate(5, 1000)
	_ = client.WriteRSTStream(1, http2.ErrCodeCancel)
	_ = client.WriteGoAway(0, http2.ErrCodeNo, nil)
	fuzzer.Add(frames.Bytes())
	f := routertest.Start(fuzzer, routertest.WriteOK)
	fuzzer.Fuzz(func(t *testing.T, input []byte) {
		conn, _ := dialHTTP2(t, f, "h2c")
		_, _ = conn.Write(input)
		_ = conn.(*net.TCPConn).CloseWrite()
		_, err := io.Copy(io.Discard, conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
