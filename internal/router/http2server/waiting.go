package http2server

import (
	"bytes"
	"slices"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/transport/http1"
)

// dispatchRequest starts the exchange for head, which is parsed from text, or makes
// the stream wait. If refusalCode is set, the exchange answers with it.
func (s *stream) dispatchRequest(head *http1.Request, text []byte, refusalCode failure.Code) {
	s.arrivalTime, s.refusalCode = s.connection.worker.Loop.Now(), refusalCode
	if s.decideToWait() {
		if s.startWaiting(text) {
			return
		}
		s.refusalCode = failure.QueueFull
	}
	s.startExchange(head, text)
}

// decideToWait reports whether s must wait. The wait of a throttled stream is for its
// client's own link, so its wait timeout starts only when that ends.
func (s *stream) decideToWait() bool {
	switch {
	case s.refusalCode != failure.None:
		return false
	case !s.isRerouted && s.isThrottled():
		s.wasThrottled = true
		return true
	case s.wasThrottled:
		s.wasThrottled, s.arrivalTime = false, s.connection.worker.Loop.Now()
	}
	return s.awaitsPin()
}

// startWaiting returns false if the activator buffer has no room for the head and the body that may follow it.
func (s *stream) startWaiting(text []byte) bool {
	c, size := s.connection, int64(len(text))
	switch {
	case s.remainingLength >= 0:
		size += min(s.remainingLength, defaultWindow)
	case !s.isRequestEnded:
		size += defaultWindow
	}
	if !c.worker.Dispatcher.GetBuffer().Reserve(s.route.Service, size) {
		return false
	}
	s.waitingHead, s.reservedSize = bytes.Clone(text), size
	c.waitingStreams = append(c.waitingStreams, s)
	c.updateBacklogTimer()
	return true
}

// shrinkReservation gives up the room for further body bytes once a waiting request is complete.
func (s *stream) shrinkReservation() {
	if s.waitingHead != nil && s.isRequestEnded {
		size := len(s.waitingHead) + s.requestData.Len() + len(s.requestTrailers)
		s.reservedSize = s.connection.worker.Dispatcher.GetBuffer().Shrink(s.route.Service, s.reservedSize, int64(size))
	}
}

func (s *stream) stopWaiting() {
	if c := s.connection; s.waitingHead != nil {
		c.worker.Dispatcher.GetBuffer().Release(s.route.Service, s.reservedSize)
		c.waitingStreams, s.waitingHead = removeStream(c.waitingStreams, s), nil
		c.updateBacklogTimer()
	} else if s.isRerouted {
		c.waitingStreams, s.isRerouted = removeStream(c.waitingStreams, s), false
	}
}

// dispatchWaitingStreams must not run within a callback of an exchange.
func (c *connection) dispatchWaitingStreams() {
	for _, waiting := range slices.Clone(c.waitingStreams) {
		text := waiting.waitingHead
		if text == nil && !waiting.isRerouted || waiting.decideToWait() {
			continue
		}
		if waiting.stopWaiting(); text != nil {
			waiting.startExchange(parseValidHead(text), text)
		} else {
			waiting.relay.resume(waiting.decidePinning())
		}
	}
}

func (s *stream) startExchange(head *http1.Request, text []byte) {
	c := s.connection
	request := dispatch.Request{
		Head: head, Peer: &c.peer, Route: s.route, Sessions: &c.sessions, Pinning: s.decidePinning(),
		PinWaitDuration: max(0, c.worker.Loop.Now()-s.arrivalTime), ReceiveWindow: defaultWindow,
	}
	s.acceptsBody = head.HasBody()
	dispatcher := c.selectDispatcher(s.route.Service)
	s.relay = relay{stream: s, loop: dispatcher.GetLoop(), isRemote: dispatcher != c.worker.Dispatcher}
	if s.relay.isRemote {
		request.Head = parseValidHead(bytes.Clone(text))
	}
	if s.relay.start(dispatcher, request); s.response == responseOpen {
		s.forwardBody()
	}
}

func parseValidHead(text []byte) *http1.Request {
	head := &http1.Request{}
	_, _ = head.Parse(text) // it has been parsed before
	return head
}
