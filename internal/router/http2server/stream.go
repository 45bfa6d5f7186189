package http2server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"cirrus.example/cirrus/internal/failure"
	"cirrus.example/cirrus/internal/http1"
	"cirrus.example/cirrus/internal/reactor"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/gateway"
	"cirrus.example/cirrus/internal/session"
)

const (
	// minReadSize is what an idle stream holds. A busy upload grows to reactor.ReadSize.
	minReadSize = 2 << 10
	// maxQueuedInterimHeads bounds the one kind of output that has no flow control.
	maxQueuedInterimHeads = 8
)

type responseState uint8

const (
	responseOpen responseState = iota
	responseEnded
	responseAborted
)

// responsePart is the output that the loop has queued for the handler goroutine.
type responsePart struct {
	heads       []session.ResponseHead
	data        reactor.Buffer // bounded by the session's flow control
	trailers    []byte
	state       responseState
	sendsGoAway bool
}

// stream connects a handler goroutine to an exchange. It implements dispatch.Client.
type stream struct {
	connection *connection
	dispatcher *dispatch.Dispatcher
	// outputSignal wakes the handler, and writableSignal the request body's goroutine.
	outputSignal, writableSignal chan struct{}

	// status is that of the last head written. It belongs to the handler goroutine.
	status int

	// These belong to the dispatcher's loop.
	exchange   dispatch.Exchange
	first      *firstStream
	hasMaxPins bool

	mutex  sync.Mutex
	queued responsePart
}

func newStream(owner *connection, dispatcher *dispatch.Dispatcher) *stream {
	return &stream{connection: owner, dispatcher: dispatcher, outputSignal: make(chan struct{}, 1), writableSignal: make(chan struct{}, 1)}
}

func (s *stream) post(task func()) {
	if !s.dispatcher.GetLoop().Post(task) {
		s.OnAborted()
	}
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (s *stream) updateQueued(update func(*responsePart)) {
	s.mutex.Lock()
	update(&s.queued)
	s.mutex.Unlock()
	sendSignal(s.outputSignal)
}

func (s *stream) releaseSiblings(refusalCode failure.Code) {
	if s.first != nil {
		s.connection.finishFirstStream(s.first, refusalCode)
		s.first = nil
	}
}

func (s *stream) OnLeased() {
	s.hasMaxPins = s.connection.addPin(&s.exchange)
	s.releaseSiblings(failure.None)
}

func (s *stream) OnWritable() { sendSignal(s.writableSignal) }

func (s *stream) OnResponseHead(head *session.ResponseHead) {
	s.updateQueued(func(part *responsePart) {
		if !head.IsInterim() || len(part.heads) < maxQueuedInterimHeads {
			part.heads = append(part.heads, session.ResponseHead{Text: bytes.Clone(head.Text), Status: head.Status, BodyLength: head.BodyLength})
			part.sendsGoAway = s.exchange.ShouldClose() || s.hasMaxPins
		}
	})
}

func (s *stream) OnResponseData(data []byte) {
	s.updateQueued(func(part *responsePart) { part.data.Append(data) })
}

func (s *stream) OnResponseEnd(trailers []byte) {
	s.updateQueued(func(part *responsePart) { part.state, part.trailers = responseEnded, bytes.Clone(trailers) })
}

func (s *stream) OnAborted() {
	s.updateQueued(func(part *responsePart) { part.state = responseAborted })
}

func (s *stream) OnRefused(refusal *gateway.Refusal) {
	sharedCode := failure.None
	if refusal.Delivery == failure.DeliveryNone {
		sharedCode = refusal.Code
	}
	s.releaseSiblings(sharedCode)
	s.queueRefusal(refusal, s.exchange.GetID())
}

func (s *stream) queueRefusal(refusal *gateway.Refusal, id *session.RequestID) {
	head, body := refusal.Format(id)
	s.OnResponseHead(head)
	s.updateQueued(func(part *responsePart) {
		part.data.Append(body)
		part.state = responseEnded
	})
}

// writeResponse runs on the handler goroutine until the response has ended. It
// resets the stream if the response is incomplete.
func (s *stream) writeResponse(ctx context.Context, w http.ResponseWriter) {
	for state := responseOpen; state != responseEnded; {
		select {
		case <-s.outputSignal:
			state = s.writeQueued(w)
		case <-ctx.Done():
			state = responseAborted
		}
		if state == responseAborted {
			s.post(func() {
				s.exchange.Cancel()
				s.releaseSiblings(failure.None)
			})
			panic(http.ErrAbortHandler)
		}
	}
}

func (s *stream) writeQueued(w http.ResponseWriter) responseState {
	s.mutex.Lock()
	part := s.queued
	s.queued = responsePart{}
	s.mutex.Unlock()
	defer part.data.Reset()

	needsFlush := false
	for index := range part.heads {
		writeHead(w, &part.heads[index], part.sendsGoAway)
		s.status = part.heads[index].Status
		// A head without a body waits for END_STREAM, as a gRPC error requires.
		needsFlush = !part.heads[index].IsInterim() && part.heads[index].BodyLength != 0
	}
	byteCount := part.data.Len()
	if byteCount > 0 {
		if _, err := w.Write(part.data.Bytes()); err != nil {
			return responseAborted
		}
	}
	if part.state == responseEnded {
		addFields(w.Header(), http.TrailerPrefix, part.trailers)
		return responseEnded
	}
	if (needsFlush || byteCount > 0) && http.NewResponseController(w).Flush() != nil {
		return responseAborted
	}
	if byteCount > 0 {
		s.post(func() { s.exchange.Consume(byteCount) })
	}
	return part.state
}

func writeHead(w http.ResponseWriter, head *session.ResponseHead, sendsGoAway bool) {
	header := w.Header()
	addFields(header, "", cutStatusLine(head.Text))
	if header["Content-Type"] == nil {
		header["Content-Type"] = []string{} // keeps net/http from guessing one
	}
	if sendsGoAway && !head.IsInterim() {
		header.Set("Connection", "close")
	}
	w.WriteHeader(head.Status)
	clear(header)
}

// relayRequestBody runs on its own goroutine, so that both directions stream at
// once. The stream's end cancels r.Context and fails the read.
func (s *stream) relayRequestBody(r *http.Request) {
	buffer := make([]byte, minReadSize)
	for {
		byteCount, err := r.Body.Read(buffer)
		data := buffer[:byteCount]
		var trailers []byte
		if errors.Is(err, io.EOF) {
			trailers = formatTrailers(r.Trailer)
		}
		s.post(func() { s.writeBody(data, trailers, err) })
		if err != nil {
			return
		}
		select {
		case <-s.writableSignal:
		case <-r.Context().Done():
			return
		}
		if byteCount == len(buffer) && byteCount < reactor.ReadSize {
			buffer = make([]byte, 2*byteCount)
		}
	}
}

func (s *stream) writeBody(data, trailers []byte, readErr error) {
	if !s.exchange.IsActive() {
		s.OnWritable() // the rest is discarded
		return
	}
	if len(data) == 0 || s.exchange.WriteBody(data) {
		s.OnWritable()
	}
	switch {
	case readErr == nil:
	case !errors.Is(readErr, io.EOF):
		s.exchange.RejectBody(gateway.NewInvalidRequest(http.StatusBadRequest, "the stream ended before the request body did"))
	case len(trailers) > http1.MaxTrailerSize:
		s.exchange.RejectBody(gateway.DescribeParseError(http1.ErrTrailersTooLarge))
	default:
		s.exchange.EndBody(trailers)
	}
}
