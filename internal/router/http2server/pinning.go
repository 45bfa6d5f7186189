package http2server

import (
	"bytes"
	"cmp"
	"slices"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/transport/http1"
)

// The lease of a connection's first stream to a service pins its revision. Its
// siblings wait for that, since two unpinned requests could get different
// revisions. They also share its refusal: trying in turn, each could wait for a
// whole wake timeout.

// dispatchRequest starts the exchange for head, which is parsed from text, or makes
// the stream wait for a pin. If refusalCode is set, the exchange answers with it.
func (s *stream) dispatchRequest(head *http1.Request, text []byte, refusalCode failure.Code) {
	c := s.connection
	request := dispatch.Request{Head: head, Peer: &c.peer, Route: s.route, Revision: c.pins.Get(s.route), Refusal: refusalCode}
	s.arrivalTime = cmp.Or(s.arrivalTime, c.worker.Loop.Now())
	request.PinWaitDuration = max(0, c.worker.Loop.Now()-s.arrivalTime)
	switch {
	case request.Revision != 0 || refusalCode != failure.None:
	case !slices.Contains(c.pinningServices, s.route.Service):
		request.IsAwaited, s.isFirst = true, true
		c.pinningServices = append(c.pinningServices, s.route.Service)
	case c.worker.Dispatcher.GetBuffer().Reserve(s.route.Service, int64(len(text))):
		s.waitingHead = bytes.Clone(text)
		c.waitingStreams = append(c.waitingStreams, s)
		return
	default:
		request.Refusal = failure.QueueFull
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

func (s *stream) stopWaiting() {
	if c := s.connection; s.waitingHead != nil {
		c.worker.Dispatcher.GetBuffer().Release(s.route.Service, int64(len(s.waitingHead)))
		c.waitingStreams, s.waitingHead = removeStream(c.waitingStreams, s), nil
	}
}

func (s *stream) handleLease(leased *dispatch.Exchange) {
	s.enlargeReceiveWindow()
	s.connection.pins.Add(leased)
	s.releaseSiblings(failure.None)
}

// releaseSiblings does nothing unless s is the first stream of its service.
func (s *stream) releaseSiblings(refusalCode failure.Code) {
	if !s.isFirst {
		return
	}
	s.isFirst = false
	if c := s.connection; len(c.waitingStreams) == 0 {
		c.finishPinning(s.route.Service, refusalCode)
	} else { // an exchange must not start within a callback of another
		c.mailbox.post(func() { c.finishPinning(s.route.Service, refusalCode) })
	}
}

// finishPinning dispatches the streams that wait for service, until one becomes its next first stream.
func (c *connection) finishPinning(service string, refusalCode failure.Code) {
	c.pinningServices = slices.DeleteFunc(c.pinningServices, func(candidate string) bool { return candidate == service })
	for _, waiting := range slices.Clone(c.waitingStreams) {
		if text := waiting.waitingHead; waiting.route.Service == service && !slices.Contains(c.pinningServices, service) {
			waiting.stopWaiting()
			waiting.dispatchRequest(parseValidHead(text), text, refusalCode)
		}
	}
}
