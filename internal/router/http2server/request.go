package http2server

import (
	"net/http"

	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
)

func (c *connection) handleHeaders(frame *http2.MetaHeadersFrame) error {
	streamID := frame.StreamID
	switch open := c.streams[streamID]; {
	case open != nil:
		return open.handleTrailers(frame)
	case !c.isIdleStream(streamID) && len(frame.PseudoFields()) == 0:
		return nil // trailers that crossed a reset
	case streamID <= c.lastStreamID || streamID%2 == 0:
		return errProtocol
	}
	switch c.lastStreamID = streamID; {
	case c.goAway == goAwayFinal || len(c.streams) >= maxConcurrentStreams:
		return newStreamError(streamID, http2.ErrCodeRefusedStream)
	case frame.Priority.StreamDep == streamID || !frame.Truncated && isMalformed(frame):
		return newStreamError(streamID, http2.ErrCodeProtocol)
	}
	opened := &stream{connection: c, id: streamID, remainingLength: -1, receiveWindow: receiveWindow{available: defaultWindow}, sendWindow: c.initialSendWindow}
	c.streams[streamID] = opened
	c.detectGoAwayDefect(frame.Fields)
	c.worker.Loop.StopTimer(&c.idleTimer)
	return opened.handleRequestHead(frame)
}

func (s *stream) handleRequestHead(frame *http2.MetaHeadersFrame) error {
	worker := s.connection.worker
	s.isRequestEnded, s.isHeadMethod = frame.StreamEnded(), frame.PseudoValue("method") == http.MethodHead
	if frame.Truncated {
		s.refuseRequest(nil, new(rewrite.NewInvalidRequest(http.StatusRequestHeaderFieldsTooLarge, "the request head exceeds SETTINGS_MAX_HEADER_LIST_SIZE")))
		return nil
	}
	var expectsContinue bool
	worker.Scratch, expectsContinue = appendRequestHead(worker.Scratch[:0], frame)
	head := &worker.Request
	if _, err := head.Parse(worker.Scratch); err != nil {
		s.refuseRequest(nil, new(rewrite.DescribeParseError(err)))
		return nil
	}
	if s.remainingLength = head.ContentLength; s.isRequestEnded && s.remainingLength > 0 {
		return newStreamError(s.id, http2.ErrCodeProtocol)
	}
	if head.ContentLength >= 0 && !s.isRequestEnded && announcesTrailers(frame) {
		// HTTP/1.1 has trailers only after a chunked body. remainingLength still checks the length.
		worker.Scratch, _ = appendRequestHead(worker.Scratch[:0], omitContentLength(frame))
		if _, err := head.Parse(worker.Scratch); err != nil {
			s.refuseRequest(nil, new(rewrite.DescribeParseError(err)))
			return nil
		}
	}
	if refusal := rewrite.CheckMaxForwards(head); refusal != nil {
		s.refuseRequest(head, refusal)
		return nil
	}
	s.route = worker.Dispatcher.Resolve(routing.NormalizeHost(string(head.Host)))
	refusalCode := failure.None
	if c := s.connection; c.refusesNewRequests() {
		refusalCode = failure.Unavailable
	} else if !c.peer.IsPooling && !worker.server.config.ChargeConnection(&c.projectCharge, s.route.Service) {
		refusalCode = failure.QueueFull
		c.announceGoAway()
	}
	s.dispatchRequest(head, worker.Scratch, refusalCode)
	if expectsContinue && s.response == responseOpen && !s.isRequestEnded {
		s.writeHead([]byte("HTTP/1.1 100 Continue\r\n"), false)
	}
	return nil
}

func (s *stream) handleTrailers(frame *http2.MetaHeadersFrame) error {
	switch {
	case s.isRequestEnded:
		return newStreamError(s.id, http2.ErrCodeStreamClosed)
	case !frame.StreamEnded() || frame.Truncated || len(frame.PseudoFields()) > 0 || s.remainingLength > 0:
		return newStreamError(s.id, http2.ErrCodeProtocol)
	}
	s.isRequestEnded, s.requestTrailers = true, formatTrailers(frame.Fields)
	s.forwardBody()
	return nil
}

func (c *connection) handleData(frame *http2.DataFrame) error {
	if !c.receiveWindow.take(frame.Length) {
		return errFlowControl
	}
	code := http2.ErrCodeStreamClosed
	switch target, data := c.streams[frame.StreamID], frame.Data(); {
	case target == nil || target.isRequestEnded:
	case !target.receiveWindow.take(frame.Length):
		code = http2.ErrCodeFlowControl
	case !target.takeLength(int64(len(data)), frame.StreamEnded()):
		code = http2.ErrCodeProtocol
	default:
		target.isRequestEnded = frame.StreamEnded()
		target.releaseWindows(int(frame.Length) - len(data)) // padding
		target.requestData.Append(data)
		target.forwardBody()
		return nil
	}
	c.releaseWindow(&c.receiveWindow, 0, int(frame.Length))
	if c.streams[frame.StreamID] == nil && frame.StreamID <= c.maxResetStreamID && !c.isIdleStream(frame.StreamID) {
		return nil // it may have crossed a reset (RFC 9113, section 5.1)
	}
	return newStreamError(frame.StreamID, code)
}

// takeLength reports whether byteCount more bytes agree with Content-Length.
func (s *stream) takeLength(byteCount int64, isLast bool) bool {
	if s.remainingLength < 0 {
		return true
	}
	s.remainingLength -= byteCount
	return s.remainingLength == 0 || s.remainingLength > 0 && !isLast
}

// forwardBody passes the received body to the exchange as far as it accepts it,
// or discards it once the exchange has ended.
func (s *stream) forwardBody() {
	if s.response != responseOpen {
		s.releaseWindows(s.requestData.Len())
		if s.requestData.Reset(); s.isRequestEnded && s.response == responseSent {
			s.close()
		}
		return
	}
	s.shrinkReservation()
	for s.acceptsBody && s.requestData.Len() > 0 {
		size := min(s.requestData.Len(), reactor.ReadSize)
		s.acceptsBody = s.relay.writeBody(s.requestData.Bytes()[:size])
		s.requestData.Discard(size)
		s.releaseWindows(size)
		s.sampleUploadRate(size)
	}
	if s.acceptsBody && s.isRequestEnded {
		s.acceptsBody, s.isBodyForwarded = false, true
		s.relay.endBody(s.requestTrailers)
	}
}

// flushAnsweredUpload forwards the rest of a complete request despite flow control.
// A client that has the whole response may close its connection, and expects no loss.
func (s *stream) flushAnsweredUpload() {
	if s.isEndWritten && s.isRequestEnded && !s.isBodyForwarded {
		s.relay.writeBody(s.requestData.Bytes())
		s.relay.endBody(s.requestTrailers)
	}
}

func (s *stream) resumeBody() {
	s.acceptsBody = true
	s.forwardBody()
}
