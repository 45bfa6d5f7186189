package http2server

import (
	"bytes"
	"strings"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// fieldBlock collects the HPACK encoder's output.
type fieldBlock struct{ reactor.Buffer }

func (b *fieldBlock) Write(data []byte) (int, error) {
	b.Append(data)
	return len(data), nil
}

func (s *stream) sendHead(head *session.ResponseHead, shouldClose bool) {
	c := s.connection
	if head.IsInterim() {
		if c.conn.Buffered() < maxOutputForReading { // interim heads have no flow control
			s.writeHead(head.Text, false)
		}
		return
	}
	if shouldClose || c.pins.IsFull() {
		c.releasePin(s.route.Service)
	}
	if head.BodyLength == 0 {
		s.bodilessHead = bytes.Clone(head.Text)
	} else {
		s.writeHead(head.Text, false)
	}
}

func (s *stream) endResponse(state responseState, trailers []byte) {
	s.response = state
	s.stopWaiting() // The body of a rerouted request can be rejected.
	s.setBacklogSize(int64(s.responseData.Cap()))
	if !s.isEndEarly {
		s.responseTrailers = trailers
	}
	s.forwardBody()
	s.finishResponse()
}

func (s *stream) endResponseEarly(trailers []byte) {
	s.isEndEarly, s.responseTrailers = true, trailers
	s.finishResponse()
}

// finishResponse sends the last frame if the response has ended and no data precedes it.
func (s *stream) finishResponse() {
	if s.response == responseOpen && !s.isEndEarly || s.responseData.Len() > 0 {
		s.startTimer()
		return
	}
	if s.response == responseAborted {
		s.reset(http2.ErrCodeInternal)
		return
	}
	if !s.isEndWritten {
		s.writeEnd()
	}
	if s.response == responseOpen {
		return
	}
	if s.response = responseSent; s.isRequestEnded {
		s.close()
	} else {
		s.startTimer()
	}
}

func (s *stream) writeEnd() {
	s.isEndWritten = true
	hasTrailers := len(s.responseTrailers) > 0
	if s.bodilessHead != nil {
		s.writeHead(s.bodilessHead, !hasTrailers)
	} else if !hasTrailers {
		_ = s.connection.getFramer().WriteData(s.id, true, nil)
	}
	if hasTrailers {
		s.writeFields(s.responseTrailers, true)
	}
}

// refuseRequest answers a request that gets no exchange. head is nil if it could not be parsed.
func (s *stream) refuseRequest(head *http1.Request, refusal *rewrite.Refusal) {
	c := s.connection
	s.sendRefusal(refusal, c.worker.Dispatcher.RecordInvalidRequest(head, &c.peer, refusal), false)
}

func (s *stream) sendRefusal(refusal *rewrite.Refusal, id session.RequestID, shouldClose bool) {
	if refusal.Delivery == failure.DeliveryNone {
		s.releaseSiblings(refusal.Code)
	} else {
		s.releaseSiblings(failure.None)
	}
	head, body := refusal.Format(&id)
	if s.isHeadMethod {
		head.BodyLength, body = 0, nil
	}
	s.sendHead(head, shouldClose)
	s.sendData(body)
	s.endResponse(responseEnded, nil)
}

// writeHead sends the text of a session.ResponseHead.
func (s *stream) writeHead(text []byte, endsStream bool) {
	statusLine, fieldLines, _ := bytes.Cut(text, []byte("\n"))
	_, status, _ := bytes.Cut(statusLine, []byte(" "))
	status, _, _ = bytes.Cut(status, []byte(" "))
	_ = s.connection.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: string(status)})
	s.writeFields(fieldLines, endsStream)
}

// writeFields completes the field block with lines that a host has validated, and sends it.
func (s *stream) writeFields(lines []byte, endsStream bool) {
	c := s.connection
	for line := range bytes.Lines(lines) {
		name, value, _ := strings.Cut(string(line), ":")
		// A request ID never repeats, so indexing it would only evict useful entries.
		_ = c.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: strings.Trim(value, " \t\r\n"), Sensitive: name == "Cirrus-Request-Id"})
	}
	block := c.fieldBlock.Bytes()
	for offset := 0; offset < len(block); offset += maxFrameSize {
		end := min(offset+maxFrameSize, len(block))
		if offset == 0 {
			_ = c.getFramer().WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: block[:end], EndStream: endsStream, EndHeaders: end == len(block)})
		} else {
			_ = c.getFramer().WriteContinuation(s.id, end == len(block), block[offset:end])
		}
	}
	c.fieldBlock.Reset()
}
