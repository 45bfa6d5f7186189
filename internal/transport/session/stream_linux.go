package session

import (
	"encoding/binary"
	"log/slog"

	"cirrus.example/cirrus/internal/model/failure"
)

// A stream's window doubles while its receiver keeps up. A sender may exceed
// the window by one Write, normally reactor.ReadSize, so that maxWindow and
// that excess together fit a 512 KiB buffer.
const (
	initialWindow = 96 << 10
	maxWindow     = 384 << 10
	// maxUnconsumedSize is where a receiver resets a stream whose sender ignores the window. The
	// largest legitimate Write is the rest of an answered HTTP/2 upload, 3 MiB.
	maxUnconsumedSize = 4 << 20
)

// stream is the part of a stream that both sides share.
type stream struct {
	link    *link
	handler BodyHandler // nil once the stream has ended
	id      uint32

	sendCredit      int32 // negative after a Write beyond the window
	receiveWindow   int32
	unconsumedBytes int32 // passed to OnData and not yet to Consume
	unreportedBytes int32 // consumed and not yet credited to the peer

	isAwaitingLease bool // counted by the Client's silenceMonitor
	isHeld          bool // between HOLD and CONFIRM
	acceptsHead     bool // a Server awaits the request head
	acceptsData     bool // between the head and the END that this side receives
	isBlocked       bool // Write returned false, and OnWritable is due
	isCongested     bool // in link.congested
	hasFailed       bool // RESET has been sent, and OnReset is due
}

// Write sends all of data. If it returns false, the caller must stop reading
// its source until OnWritable. It does nothing once the stream has ended.
func (s *stream) Write(data []byte) (mayContinue bool) {
	if s.handler == nil {
		return false
	}
	s.sendCredit -= int32(len(data))
	for len(data) > 0 {
		size := min(len(data), maxPayloadSize)
		s.writeFrame(frameData, nil, data[:size])
		data = data[size:]
	}
	s.isBlocked = s.isBlocked || !s.checkWritable()
	return !s.isBlocked
}

// Consume reports that byteCount bytes of received data no longer occupy memory.
func (s *stream) Consume(byteCount int) {
	s.unconsumedBytes -= int32(byteCount)
	s.unreportedBytes += int32(byteCount)
	if s.unreportedBytes < s.receiveWindow/3 || !s.acceptsData {
		return
	}
	credit := s.unreportedBytes
	s.unreportedBytes = 0
	if s.unconsumedBytes == 0 && s.receiveWindow < maxWindow {
		credit += s.receiveWindow
		s.receiveWindow *= 2
	}
	s.writeFrame(frameWindow, binary.AppendUvarint(s.link.scratch, uint64(credit)), nil)
}

func (s *stream) writeFrame(kind frameType, prefix, suffix []byte) {
	switch {
	case s.handler == nil || s.hasFailed:
	case len(prefix)+len(suffix) > maxPayloadSize: // the peer would end the whole session
		s.fail("frame payload is too large", len(prefix)+len(suffix))
	default:
		s.link.writeFrame(kind, s.id, prefix, suffix)
	}
}

// fail resets the stream on both sides, and leaves the session's other streams open.
func (s *stream) fail(cause string, byteCount int) {
	slog.Warn("resetting a session stream", "cause", cause, "bytes", byteCount)
	s.writeReset(failure.HostLost)
	s.hasFailed = true
	s.link.loop.Defer(func() {
		if handler := s.finishStream(); handler != nil {
			handler.OnReset(failure.HostLost)
		}
	})
}

func (s *stream) writeReset(code failure.Code) {
	s.writeFrame(frameReset, binary.AppendUvarint(s.link.scratch, uint64(code)), nil)
}

func (s *stream) reset(code failure.Code) {
	s.writeReset(code)
	s.finishStream()
}

// finishStream ends the stream and returns its handler, for the last callback.
func (s *stream) finishStream() BodyHandler {
	handler := s.handler
	if handler != nil {
		s.handler = nil
		delete(s.link.streams, s.id)
	}
	if s.isAwaitingLease {
		s.link.owner.(*Client).silence.unwatch(s)
	}
	return handler
}

func (s *stream) receiveData(data []byte) (ok bool) {
	if !s.acceptsData {
		return false
	}
	s.unconsumedBytes += int32(len(data))
	if s.unconsumedBytes > maxUnconsumedSize {
		s.fail("peer has exceeded the flow-control window", int(s.unconsumedBytes))
	} else {
		s.handler.OnData(data)
	}
	return true
}

// checkWritable also subscribes the stream to the end of the link's congestion.
func (s *stream) checkWritable() bool {
	if s.sendCredit <= 0 {
		return false
	}
	if !s.isCongested && s.link.isCongested() {
		s.isCongested = true
		s.link.congested = append(s.link.congested, s)
	}
	return !s.isCongested
}

func (s *stream) resumeWriting() {
	if s.handler != nil && s.isBlocked && s.checkWritable() {
		s.isBlocked = false
		s.handler.OnWritable()
	}
}
