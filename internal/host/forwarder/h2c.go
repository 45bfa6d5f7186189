package forwarder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// Sizes that RFC 9113 gives as defaults. The window also bounds how far a
// response can exceed the window of its session stream.
const (
	h2cFrameHeaderSize = 9
	h2cMaxFrameSize    = 16 << 10
	h2cHeaderTableSize = 4096
	h2cDefaultWindow   = 65535
	// h2cMinWindowUpdate keeps small responses from needing WINDOW_UPDATE frames.
	h2cMinWindowUpdate = h2cDefaultWindow / 4
	// h2cMaxOutput is above what flow control lets a request buffer, so only replies to control frames exceed it.
	h2cMaxOutput = 8 << 20
)

var (
	errFieldBlockTooLarge = fmt.Errorf("a field block exceeds the maximum of %d bytes", http1.MaxHeadSize)
	errUnreadReplies      = errors.New("the app sends control frames and does not read the replies")
)

// h2cConn is an HTTP/2 upstream with at most one open stream.
type h2cConn struct {
	appConn
	h2cStream
	framer     *http2.Framer
	input      bytes.Reader // complete frames, for framer
	encoder    *hpack.Encoder
	fieldBlock reactor.Buffer // the output of encoder

	coalescingTimer coalescingTimer

	streamID             uint32 // of the latest stream; zero before the preface
	initialSendWindow    int64
	connectionSendWindow int64
	// connectionCredit counts the received bytes that no WINDOW_UPDATE has returned.
	connectionCredit uint32
	goAwayCode       http2.ErrCode // of a GOAWAY that does not by itself fail the exchange
	hasGoAway        bool
}

type writerFunc func(data []byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}

func newH2CConn() *appConn {
	c := &h2cConn{initialSendWindow: h2cDefaultWindow, connectionSendWindow: h2cDefaultWindow}
	c.upstream, c.encoder = c, hpack.NewEncoder(writerFunc(c.fieldBlock.Append))
	c.framer = http2.NewFramer(writerFunc(func(data []byte) { c.conn.Write(data) }), &c.input)
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(h2cHeaderTableSize, nil), http1.MaxHeadSize
	c.framer.SetMaxReadFrameSize(h2cMaxFrameSize)
	c.framer.SetReuseFrames()
	return &c.appConn
}

func (c *h2cConn) beginExchange(owner *exchange) {
	if c.streamID == 0 {
		c.streamID = 1
		c.conn.Write([]byte(http2.ClientPreface))
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}) // writes to conn cannot fail
	} else {
		c.streamID += 2
	}
	c.exchange, c.sendWindow = owner, c.initialSendWindow
	c.conn.ClearSent()
}

func (c *h2cConn) abort() {
	if c.mayHoldBody() && c.tryCancelOnlyStream() {
		return
	}
	if !c.conn.HasSent() {
		c.reset()
	}
	c.cancelStream()
	c.close()
}

// tryCancelOnlyStream keeps the connection for the body of an earlier request. It fails if the kernel does not take the reset.
func (c *h2cConn) tryCancelOnlyStream() (isCanceled bool) {
	c.cancelStream()
	if c.conn.Flush(); c.conn.Buffered() > 0 || c.conn.IsClosed() {
		return false
	}
	c.clearStream()
	c.detachExchange(false)
	return true
}

// sendGoAway asks the app to close the connection once its handlers have finished with their streams.
// It is not sent routinely: if a handler abandons a body, Node then never notices a close, or finishes its shutdown.
func (c *h2cConn) sendGoAway() { _ = c.framer.WriteGoAway(0, http2.ErrCodeNo, nil) }

func (c *h2cConn) cancelStream() {
	c.requestBody.Reset()
	_ = c.framer.WriteRSTStream(c.streamID, http2.ErrCodeCancel)
}

func (c *h2cConn) OnData(data []byte) (consumed int) {
	if c.exchange != nil {
		c.endStarvationCheck()
	}
	consumed = measureFrames(data)
	var err error
	for c.input.Reset(data[:consumed]); err == nil && c.input.Len() > 0; {
		var frame http2.Frame
		if frame, err = c.framer.ReadFrame(); err == nil {
			err = c.handleFrame(frame)
		} else {
			err = errors.Join(err, c.framer.ErrorDetail())
		}
	}
	c.input.Reset(nil)
	switch {
	case err != nil:
		c.OnError(err)
	case len(data)-consumed > 2*http1.MaxHeadSize:
		c.OnError(errFieldBlockTooLarge)
	case c.conn.Buffered() > h2cMaxOutput:
		c.OnError(errUnreadReplies)
	case c.exchange == nil && c.hasGoAway && c.mayHoldBody():
		c.pool.disownConnection(&c.appConn)
	case c.exchange == nil && c.hasGoAway:
		c.pool.discardConnection(&c.appConn)
	case c.exchange != nil:
		c.advanceStream()
	}
	return consumed
}

// measureFrames returns the length of the frames at the start of data that the framer
// can read: complete ones, without a field block that awaits a CONTINUATION.
func measureFrames(data []byte) (length int) {
	for offset := 0; len(data)-offset >= h2cFrameHeaderSize; {
		header := data[offset:]
		payloadSize, kind, flags := int(header[0])<<16|int(header[1])<<8|int(header[2]), http2.FrameType(header[3]), http2.Flags(header[4])
		if payloadSize > h2cMaxFrameSize {
			return offset + h2cFrameHeaderSize // the framer reports the error
		}
		if offset += h2cFrameHeaderSize + payloadSize; offset > len(data) {
			break
		}
		if kind != http2.FrameHeaders && kind != http2.FrameContinuation || flags.Has(http2.FlagHeadersEndHeaders) {
			length = offset
		}
	}
	return length
}

func (c *h2cConn) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			return errors.Join(frame.ForeachSetting(c.applySetting), c.framer.WriteSettingsAck())
		}
	case *http2.PingFrame:
		if !frame.IsAck() {
			return c.framer.WritePing(true, frame.Data)
		}
	case *http2.GoAwayFrame:
		c.hasGoAway = true
		if c.exchange != nil && frame.LastStreamID < c.streamID {
			return fmt.Errorf("the app sent GOAWAY with %v before it processed the request", frame.ErrCode)
		}
		c.goAwayCode = cmp.Or(c.goAwayCode, frame.ErrCode)
	case *http2.PushPromiseFrame:
		return errors.New("the app sent PUSH_PROMISE although push is disabled")
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.connectionSendWindow += int64(frame.Increment)
		}
	case *http2.DataFrame:
		c.connectionCredit += frame.Length
		c.returnCredit(0, &c.connectionCredit)
	}
	if c.phase == phaseUnrequested || frame.Header().StreamID != c.streamID {
		return nil
	}
	c.exchange.discardCopy()
	return c.handleStreamFrame(frame)
}

func (c *h2cConn) applySetting(setting http2.Setting) error {
	switch setting.ID {
	case http2.SettingInitialWindowSize:
		c.sendWindow += int64(setting.Val) - c.initialSendWindow
		c.initialSendWindow = int64(setting.Val)
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSizeLimit(setting.Val)
	}
	return setting.Valid()
}

func (c *h2cConn) returnCredit(streamID uint32, credit *uint32) {
	if *credit >= h2cMinWindowUpdate {
		_ = c.framer.WriteWindowUpdate(streamID, *credit)
		*credit = 0
	}
}

func (c *h2cConn) OnDrained() {
	c.consumeSentBytes()
	if c.phase == phaseUpload {
		c.advanceStream()
	}
}

func (c *h2cConn) OnHangup() {}

func (c *h2cConn) OnEOF() { c.OnError(errClosedByApp) }

func (c *h2cConn) OnError(err error) {
	if c.phase == phaseUpload {
		c.close()
		c.finishExchange()
	} else if reset, isReset := errors.AsType[streamResetError](err); isReset {
		c.failResetStream(reset)
	} else if c.goAwayCode != http2.ErrCodeNo {
		c.handleFailure(fmt.Errorf("the app sent GOAWAY with %v: %w", c.goAwayCode, err))
	} else {
		c.handleFailure(err)
	}
}

func (c *h2cConn) countUnreadBytes() int { return c.requestBody.Len() + c.conn.Buffered() }

func (c *h2cConn) endUpload() {
	if !c.isRequestClosed {
		c.cancelStream()
	}
	c.mayEndConnection = true
	c.finishExchange()
}

// mayHaveBufferedBody reports whether the app's handler may still read a request body that its server
// has received, and would discard at a close. The end of a gRPC call ends the handler's input.
func (c *h2cConn) mayHaveBufferedBody() bool {
	return c.hasRequestEnded && (c.isEndReported || c.exchange.requestBodyBytes > 0 && !c.isGRPC)
}

func (c *h2cConn) finishExchange() {
	if c.mayHaveBufferedBody() {
		c.bodyTime = c.pool.worker.loop.Now()
	}
	isReusable := !c.hasGoAway && !c.mayEndConnection && c.streamID < math.MaxInt32 && c.unconsumedBytes == 0
	if !isReusable && !c.mayHoldBody() {
		c.close()
	}
	trailers := c.responseTrailers
	c.clearStream()
	c.completeExchange(trailers, isReusable)
}

func (c *h2cConn) clearStream() {
	c.requestBody.Reset()
	c.stopCoalescingTimer()
	c.h2cStream = h2cStream{}
}
