package session

import (
	"encoding/binary"

	"cirrus.example/cirrus/internal/model/failure"
)

// A stream's window doubles while its receiver keeps up. A sender may exceed
// the window by one Write, normally reactor.ReadSize, so that maxWindow and
// that excess together fit a 512 KiB buffer.
const (
	initialWindow = 96 << 10
	maxWindow     = 384 << 10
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
		s.link.writeFrame(frameData, s.id, nil, data[:size])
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
	if s.handler != nil {
		s.link.writeFrame(kind, s.id, prefix, suffix)
	}
}

func (s *stream) reset(code failure.Code) {
	s.writeFrame(frameReset, binary.AppendUvarint(s.link.scratch, uint64(code)), nil)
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
	s.handler.OnData(data)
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
