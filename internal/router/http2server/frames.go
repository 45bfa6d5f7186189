package http2server

import (
	"encoding/binary"
	"errors"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"
)

// The layout of a frame header (RFC 9113, section 4.1).
const (
	frameHeaderSize = 9
	frameTypeIndex  = 3
	frameFlagsIndex = 4
)

const (
	// maxFramesPerBlock bounds the work of scanning an incomplete field block again.
	maxFramesPerBlock = 256
	// maxOutputForReading is the unsent output above which input waits, since
	// most frames cause output that has no flow control.
	maxOutputForReading = 4 * maxOutputForData

	// A reset frees its stream at once, so maxConcurrentStreams does not bound the work that
	// reset streams cause on hosts. Beyond this rate, a connection takes no new stream.
	resetsPerSecond = maxConcurrentStreams
	resetBurst      = 4 * maxConcurrentStreams

	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

func (c *connection) OnData(data []byte) (consumed int) {
	for consumed < len(data) && c.state != stateClosed {
		if c.conn.Buffered() > maxOutputForReading {
			c.worker.Loop.StopTimer(&c.headTimer)
			c.conn.PauseRead()
			return consumed
		}
		byteCount, err := c.consumeInput(data[consumed:])
		if err != nil {
			code := errProtocol
			errors.As(err, &code)
			c.writeFinalGoAway(http2.ErrCode(code))
			c.close(true)
		} else if byteCount == 0 {
			break
		}
		consumed += byteCount
	}
	if c.state == stateClosed {
		return len(data)
	}
	c.followStreams()
	return consumed
}

// consumeInput handles the preface, one frame or one field block. It returns zero
// if that is incomplete. An error is fatal for the connection.
func (c *connection) consumeInput(data []byte) (int, error) {
	if c.state == stateAwaitingPreface {
		return c.readPreface(data)
	}
	isFieldBlock := len(data) > frameTypeIndex && http2.FrameType(data[frameTypeIndex]) == http2.FrameHeaders
	size, err := measureFrames(data, isFieldBlock)
	if size == 0 {
		if isFieldBlock {
			c.startHeadTimer()
		}
		return 0, err
	}
	if c.state == stateAwaitingSettings && http2.FrameType(data[frameTypeIndex]) != http2.FrameSettings {
		return 0, errProtocol
	}
	c.state = stateOpen
	c.worker.Loop.StopTimer(&c.headTimer)
	frame, err := c.parseFrame(data[:size], isFieldBlock)
	if err == nil {
		err = c.handleFrame(frame)
	}
	if streamError, ok := errors.AsType[http2.StreamError](err); ok {
		err = c.handleStreamError(streamError)
	}
	return size, err
}

func (c *connection) readPreface(data []byte) (int, error) {
	size := min(len(data), len(http2.ClientPreface))
	if !strings.HasPrefix(http2.ClientPreface, string(data[:size])) {
		return 0, errProtocol
	}
	if size < len(http2.ClientPreface) {
		return 0, nil
	}
	c.state = stateAwaitingSettings
	return size, nil
}

// measureFrames returns the size of the first frame, with its CONTINUATION frames if
// isFieldBlock, or zero if data ends earlier. The framer cannot resume a partial read.
func measureFrames(data []byte, isFieldBlock bool) (size int, err error) {
	for frameCount := 1; len(data) >= size+frameHeaderSize; frameCount++ {
		header := data[size:]
		payloadSize := int(binary.BigEndian.Uint32(header) >> 8)
		switch size += frameHeaderSize + payloadSize; {
		case payloadSize > maxFrameSize:
			return 0, http2.ConnectionError(http2.ErrCodeFrameSize)
		case frameCount > 1 && http2.FrameType(header[frameTypeIndex]) != http2.FrameContinuation:
			return 0, errProtocol
		case frameCount > maxFramesPerBlock || size > maxFieldListSize+maxFrameSize:
			return 0, http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		case size <= len(data) && (!isFieldBlock || http2.Flags(header[frameFlagsIndex]).Has(http2.FlagHeadersEndHeaders)):
			return size, nil
		}
	}
	return 0, nil
}

func (c *connection) parseFrame(data []byte, isFieldBlock bool) (http2.Frame, error) {
	c.worker.input.Reset(data)
	c.worker.framer.ReadMetaHeaders = c.decoder
	frame, err := c.worker.framer.ReadFrame()
	if err == nil {
		return frame, nil
	}
	c.worker.resetFramer() // it may still expect a CONTINUATION frame, and other connections share it
	if streamError, ok := errors.AsType[http2.StreamError](err); ok && isFieldBlock {
		// Without a cause, the error preceded decoding, and the HPACK table is out of step.
		if streamError.Cause == nil || streamError.StreamID%2 == 0 {
			return nil, errProtocol
		}
		c.lastStreamID = max(c.lastStreamID, streamError.StreamID)
	}
	return nil, err
}

func (c *connection) handleFrame(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.RSTStreamFrame:
		return c.cancelStream(frame.StreamID)
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return newStreamError(frame.StreamID, http2.ErrCodeProtocol)
		}
	case *http2.PingFrame:
		c.handlePing(frame)
	case *http2.GoAwayFrame:
		c.finishGoAway()
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *connection) handleSettings(frame *http2.SettingsFrame) error {
	const maxSettingCount = 100 // each may visit every stream
	if frame.IsAck() {
		return nil
	}
	if frame.NumSettings() > maxSettingCount {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if err := frame.ForeachSetting(c.applySetting); err != nil {
		return err
	}
	_ = c.getFramer().WriteSettingsAck()
	c.sendQueuedData()
	return nil
}

func (c *connection) applySetting(setting http2.Setting) error {
	err := setting.Valid()
	switch {
	case err != nil:
	case setting.ID == http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(setting.Val)
	case setting.ID == http2.SettingInitialWindowSize:
		err = c.setInitialSendWindow(int64(setting.Val))
	}
	return err
}

func newStreamError(streamID uint32, code http2.ErrCode) error {
	return http2.StreamError{StreamID: streamID, Code: code}
}

// isIdleStream reports whether the client has opened neither streamID nor a later stream.
func (c *connection) isIdleStream(streamID uint32) bool {
	return streamID > c.lastStreamID || streamID%2 == 0
}

func (c *connection) handleStreamError(streamError http2.StreamError) error {
	if !c.isIdleStream(streamError.StreamID) {
		c.writeReset(streamError.StreamID, streamError.Code)
	}
	return c.cancelStream(streamError.StreamID)
}

// cancelStream closes a stream that the client has reset, or has made the router reset.
func (c *connection) cancelStream(streamID uint32) error {
	if c.isIdleStream(streamID) {
		return errProtocol
	}
	if canceled := c.streams[streamID]; canceled != nil {
		if c.resetLimiter == nil {
			c.resetLimiter = rate.NewLimiter(resetsPerSecond, resetBurst)
		}
		if canceled.response == responseOpen && !c.resetLimiter.Allow() {
			c.writeFinalGoAway(http2.ErrCodeNo) // after any other code, some clients abandon their open streams
		}
		canceled.close()
	}
	return nil
}
