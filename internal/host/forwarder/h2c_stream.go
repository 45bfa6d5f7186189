package forwarder

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

var (
	errFrameOrder = errors.New("the app's frames are not in the order head, DATA, trailers with END_STREAM")
	errBodyLength = errors.New("the length of the response body differs from its content-length")
)

// h2cStream is the state of a connection's current exchange.
type h2cStream struct {
	requestBody      reactor.Buffer // waits for the app's windows; bounded by the session's flow control
	requestTrailers  []byte
	responseTrailers []byte
	// heldHead or heldByte is the last part of a response of known length. It waits for
	// END_STREAM, so that the release precedes what an HTTP/1 client takes for the end.
	heldHead *session.ResponseHead
	heldByte []byte

	grpcDeadline    time.Duration // on the loop's clock; zero if the request has none
	sendWindow      int64
	remainingLength int64  // of the response body, or session.UnknownLength
	streamCredit    uint32 // received bytes that no WINDOW_UPDATE has returned

	phase             responsePhase
	isHeadMethod      bool
	isGRPC            bool
	hasRequestEnded   bool // the router has sent all of the request
	isRequestClosed   bool // END_STREAM has been written, or the app has reset the stream
	discardsBody      bool // the method or the status allows no response body
	isResponseBlocked bool
	isEndReported     bool
	// mayEndConnection means that frames of the request can reach the app after it has
	// forgotten the stream. Go's server takes such trailers for a connection error.
	mayEndConnection bool
	isAcknowledging  bool

	previousFrameSize     int64 // of the request's latest DATA frame; zero before the first
	dataFrameCount        int64 // of the request
	hasRequestLength      bool
	hasCoalescingTimedOut bool
}

// sendHead splits the head that the router has validated and formatted. With the
// router's own fields, it may exceed the limits of http1.Request.Parse.
func (c *h2cConn) sendHead(head *session.RequestHead) {
	c.phase, c.isHeadMethod, c.isRequestClosed = phaseHead, head.IsHeadMethod, head.Framing == session.BodyNone
	c.hasRequestLength = head.Framing == session.BodySized
	method, rest, _ := strings.Cut(string(head.Text), " ")
	target, rest, _ := strings.Cut(rest, " HTTP/1.1\r\nHost: ")
	authority, fieldLines, _ := strings.Cut(rest, "\r\n")
	c.encodeField(":method", method)
	c.encodeField(":scheme", "http")
	c.encodeField(":authority", authority)
	c.encodeField(":path", target)
	for line := range strings.SplitSeq(fieldLines, "\r\n") {
		name, value, isField := strings.Cut(line, ": ")
		name = strings.ToLower(name)
		if kind := http1.ClassifyField(name); isField && (!kind.IsHopByHop() || kind == http1.FieldTE) {
			c.encodeField(name, value)
		}
		c.isGRPC = c.isGRPC || name == "content-type" && strings.HasPrefix(value, "application/grpc")
		if name == "grpc-timeout" {
			c.grpcDeadline = computeGRPCDeadline(c.exchange.startTime, value)
		}
	}
	c.writeFieldBlock(c.isRequestClosed)
}

func (c *h2cConn) encodeField(name, value string) {
	// A request ID never repeats, so indexing it would only evict useful entries.
	_ = c.encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: name == "cirrus-request-id"})
}

func (c *h2cConn) encodeFields(fields []http1.Field) {
	for _, field := range fields {
		if !field.Kind.IsHopByHop() && field.Kind != http1.FieldHost {
			c.encodeField(strings.ToLower(string(field.Name)), string(field.Value))
		}
	}
}

func (c *h2cConn) writeFieldBlock(endsStream bool) {
	block := c.fieldBlock.Bytes()
	for offset := 0; offset < len(block); offset += h2cMaxFrameSize {
		end := min(offset+h2cMaxFrameSize, len(block))
		if offset == 0 {
			_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.streamID, BlockFragment: block[:end], EndStream: endsStream, EndHeaders: end == len(block)})
		} else {
			_ = c.framer.WriteContinuation(c.streamID, end == len(block), block[offset:end])
		}
	}
	c.fieldBlock.Reset()
}

func (c *h2cConn) sendData(data []byte) {
	c.requestBody.Append(data)
	c.writeRequestBody()
}

func (c *h2cConn) sendEnd(trailers []byte) {
	c.requestTrailers, c.hasRequestEnded = bytes.Clone(trailers), true
	c.writeRequestBody()
}

// writeRequestBody writes as much as the app's windows allow, and then the end of the request.
func (c *h2cConn) writeRequestBody() {
	if c.isRequestClosed {
		return
	}
	for c.requestBody.Len() > 0 {
		size := min(int64(c.requestBody.Len()), c.sendWindow, c.connectionSendWindow, h2cMaxFrameSize)
		if size <= 0 {
			return
		}
		if c.shouldDelayFrame(size) {
			c.startCoalescingTimer()
			return
		}
		c.stopCoalescingTimer()
		c.previousFrameSize = size
		c.dataFrameCount++
		// Servers accept a tiny frame that has END_STREAM.
		c.isRequestClosed = c.hasRequestEnded && len(c.requestTrailers) == 0 && size == int64(c.requestBody.Len())
		_ = c.framer.WriteData(c.streamID, c.isRequestClosed, c.requestBody.Bytes()[:size])
		c.requestBody.Discard(int(size))
		c.sendWindow, c.connectionSendWindow = c.sendWindow-size, c.connectionSendWindow-size
		c.unconsumedBytes += int32(size)
	}
	if !c.hasRequestEnded || c.isRequestClosed {
		return
	}
	c.isRequestClosed = true
	trailers, _ := http1.ParseFields(nil, c.requestTrailers) // the router has validated them
	if c.encodeFields(trailers); c.fieldBlock.Len() > 0 {
		c.mayEndConnection = true
		c.writeFieldBlock(true)
	} else {
		_ = c.framer.WriteData(c.streamID, true, nil)
	}
}

func (c *h2cConn) resumeResponse() {
	c.isResponseBlocked = false
	if c.phase == phaseBody {
		c.returnCredit(c.streamID, &c.streamCredit)
	}
}

// advanceStream acts on all frames of one read. A server that does not need the
// rest of the request sends its RST_STREAM together with the end of the response.
func (c *h2cConn) advanceStream() {
	c.writeRequestBody()
	switch {
	case c.phase != phaseUpload:
		if !c.isResponseBlocked {
			c.resumeResponse()
		}
		if !c.isAcknowledging {
			c.isAcknowledging = true
			disableDelayedAcknowledgement(c.conn)
		}
	case c.isRequestClosed && c.unconsumedBytes == 0:
		c.finishExchange()
	case !c.isEndReported:
		c.exchange.endResponseEarly(c.responseTrailers)
		c.isEndReported, c.responseTrailers = true, nil
	}
}

func (c *h2cConn) handleStreamFrame(frame http2.Frame) (err error) {
	switch frame := frame.(type) {
	case *http2.WindowUpdateFrame:
		c.sendWindow += int64(frame.Increment)
	case *http2.RSTStreamFrame:
		if c.phase != phaseUpload {
			return streamResetError(frame.ErrCode)
		}
		c.isRequestClosed, c.mayEndConnection = true, true // RFC 9113, section 8.1
	case *http2.MetaHeadersFrame:
		if err = c.handleFields(frame); err == nil && frame.StreamEnded() {
			err = c.endResponse()
		}
	case *http2.DataFrame:
		c.streamCredit += frame.Length
		if err = c.forwardData(frame.Data()); err == nil && frame.StreamEnded() {
			err = c.endResponse()
		}
	}
	return err
}

func (c *h2cConn) handleFields(frame *http2.MetaHeadersFrame) error {
	switch {
	case frame.Truncated:
		return errFieldBlockTooLarge
	case c.phase == phaseHead:
		return c.forwardHead(frame)
	case c.phase != phaseBody || !frame.StreamEnded():
		return errFrameOrder
	}
	for _, field := range frame.RegularFields() {
		if http1.ClassifyField(field.Name) == http1.FieldOther {
			c.responseTrailers = http1.AppendField(c.responseTrailers, http.CanonicalHeaderKey(field.Name), field.Value)
		}
	}
	return nil
}

// forwardHead converts the head to HTTP/1.1 text, so that both protocols get the
// same checks. The framer has rejected CR and LF in every field.
func (c *h2cConn) forwardHead(frame *http2.MetaHeadersFrame) error {
	worker, fields := c.pool.worker, frame.RegularFields()
	status, _ := strconv.Atoi(frame.PseudoValue("status")) // the parser rejects zero
	if status == http.StatusSwitchingProtocols {
		return errUnrequestedUpgrade
	}
	text := http1.AppendStatusLine(worker.h2cHead[:0], status, http.StatusText(status))
	for _, field := range fields {
		text = http1.AppendField(text, http.CanonicalHeaderKey(field.Name), field.Value)
	}
	worker.h2cHead = append(text, "\r\n"...)
	if _, err := worker.response.Parse(worker.h2cHead); err != nil {
		return err
	}
	announcedLength := worker.response.ContentLength
	if slices.ContainsFunc(fields, func(field hpack.HeaderField) bool { return field.Name == "trailer" }) {
		// HTTP/1.1 has trailers only after a chunked body, so the host checks the length in place of the client.
		worker.response.ContentLength = session.UnknownLength
		worker.response.Fields = slices.DeleteFunc(worker.response.Fields, func(field http1.Field) bool { return field.Kind == http1.FieldContentLength })
	}
	head := c.exchange.formatResponseHead(worker.scratch[:0], &worker.response, c.isHeadMethod)
	worker.scratch = head.Text
	if head.IsInterim() {
		return c.exchange.forwardHead(&head)
	}
	if frame.StreamEnded() && head.BodyLength == session.UnknownLength {
		head.Text, head.BodyLength = append(head.Text, "Content-Length: 0\r\n"...), 0
	}
	c.phase, c.remainingLength, c.discardsBody = phaseBody, announcedLength, !worker.response.AllowsBody(c.isHeadMethod)
	if c.discardsBody {
		c.remainingLength = 0
	} else if frame.StreamEnded() && announcedLength > 0 {
		return errBodyLength
	}
	if head.BodyLength == 0 && c.isRequestClosed && !frame.StreamEnded() {
		c.heldHead = &session.ResponseHead{Text: bytes.Clone(head.Text), Status: status}
		return nil
	}
	return c.exchange.forwardHead(&head)
}

func (c *h2cConn) forwardData(data []byte) error {
	switch {
	case c.phase != phaseBody:
		return errFrameOrder
	case c.streamCredit > h2cDefaultWindow:
		return http2.ConnectionError(http2.ErrCodeFlowControl)
	case len(data) == 0 || c.discardsBody:
		return nil
	case c.remainingLength == session.UnknownLength:
	case int64(len(data)) > c.remainingLength:
		return errBodyLength
	default:
		c.remainingLength -= int64(len(data))
	}
	if last := len(data) - 1; c.remainingLength == 0 && c.isRequestClosed {
		data, c.heldByte = data[:last], bytes.Clone(data[last:])
	}
	c.isResponseBlocked = !c.exchange.stream.Write(data)
	return nil
}

func (c *h2cConn) endResponse() error {
	switch {
	case c.phase != phaseBody:
		return errFrameOrder
	case c.remainingLength > 0:
		return errBodyLength
	case c.heldHead != nil:
		if err := c.exchange.forwardHead(c.heldHead); err != nil {
			return err
		}
	}
	c.exchange.stream.Write(c.heldByte)
	c.phase = phaseUpload
	return nil
}
