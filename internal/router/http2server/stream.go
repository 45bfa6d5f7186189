package http2server

import (
	"slices"
	"time"

	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/router/uploads"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// discardTimeout lets a client read a response before its unfinished upload is
// reset. curl discards a response body that arrives together with the reset.
const discardTimeout = 250 * time.Millisecond

type responseState uint8

const (
	responseOpen    responseState = iota // waiting for a pin, or the exchange is active
	responseEnded                        // END_STREAM follows the queued data
	responseAborted                      // RST_STREAM follows the queued data
	responseSent                         // the rest of the upload is discarded
)

// stream is one request and its response. Except for relay, it belongs to its connection's loop.
type stream struct {
	connection   *connection
	relay        relay
	route        routing.Route
	timer        reactor.Timer
	id           uint32
	arrivalTime  time.Duration
	wasThrottled bool // since arrivalTime

	// waitingHead is the request head while the stream is in connection.waitingStreams.
	waitingHead  []byte
	reservedSize int64             // in the activator buffer, while waitingHead is set
	refusalCode  failure.Code      // the answer of an exchange that has yet to start
	hostWait     dispatch.HostWait // of this stream and those for which it has waited

	requestData     reactor.Buffer // bounded by receiveWindow
	requestTrailers []byte
	receiveWindow   receiveWindow
	windowCharge    uploads.Charge // held while the window is largeStreamWindow
	// The app has read sampledBytes since sampleTime.
	sampledBytes int
	sampleTime   time.Duration
	// remainingLength is what Content-Length still announces, or negative without that field.
	remainingLength int64

	// bodilessHead waits for the response's end, since a gRPC error must be one frame with END_STREAM.
	bodilessHead     []byte
	responseData     reactor.Buffer // bounded by the session's flow control
	responseTrailers []byte
	sendWindow       int64
	backlogSize      int64 // the memory of responseData once the exchange has ended
	unreportedBytes  int   // sent, and not yet reported to an exchange on another loop

	response         responseState
	isEndEarly       bool // the response is complete, and the exchange still takes the request body
	isEndWritten     bool // END_STREAM has been sent
	isRequestEnded   bool // END_STREAM has arrived
	acceptsBody      bool // the exchange awaits more of the request body
	isBodyForwarded  bool // the exchange has all of the request
	isFirst          bool // its lease will pin its service
	isRerouted       bool // it is in connection.waitingStreams, and its exchange waits for Resume
	isHeadMethod     bool
	isInSendQueue    bool
	isWindowEnlarged bool
}

// startTimer bounds a stream whose exchange has ended, since no cap or deadline applies to it any more.
func (s *stream) startTimer() {
	switch worker := s.connection.worker; s.response {
	case responseOpen:
	case responseEnded, responseAborted:
		worker.Loop.StartTimer(&s.timer, worker.server.config.UnreadResponseTimeout, s)
	case responseSent:
		worker.Loop.StartTimer(&s.timer, discardTimeout, s)
	}
}

func (s *stream) OnTimer() {
	if s.response == responseSent {
		s.reset(http2.ErrCodeNo)
	} else {
		s.reset(http2.ErrCodeCancel)
	}
}

func (s *stream) reset(code http2.ErrCode) {
	s.connection.writeReset(s.id, code)
	s.close()
}

// close releases everything that the stream holds. It may close the connection.
func (s *stream) close() {
	c := s.connection
	delete(c.streams, s.id)
	if s.response == responseOpen {
		s.flushAnsweredUpload()
		s.relay.cancel()
	}
	s.response = responseSent
	s.stopWaiting()
	s.releaseSiblings(failure.None)
	if s.isInSendQueue {
		c.sendQueue = removeStream(c.sendQueue, s)
	}
	c.worker.Loop.StopTimer(&s.timer)
	c.releaseWindow(&c.receiveWindow, 0, s.requestData.Len())
	s.requestData.Reset()
	s.windowCharge.Release()
	s.responseData.Reset()
	s.setBacklogSize(0)
	if len(c.waitingStreams) > 0 {
		c.mailbox.post(c.dispatchWaitingStreams)
	}
	c.checkIdle()
}

func removeStream(streams []*stream, removed *stream) []*stream {
	return slices.DeleteFunc(streams, func(candidate *stream) bool { return candidate == removed })
}
