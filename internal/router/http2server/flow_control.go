package http2server

import (
	"math"
	"slices"

	"golang.org/x/net/http2"
)

const (
	minWindowUpdate = 32 << 10
	// maxOutputForData is the unsent output above which response data stays with
	// its stream, where it holds back the host.
	maxOutputForData = 256 << 10
)

// receiveWindow limits what the client may send on a stream or a connection.
type receiveWindow struct {
	available  int32
	unreported int32 // released, and not yet in a WINDOW_UPDATE
}

func (w *receiveWindow) take(byteCount uint32) (isAllowed bool) {
	w.available -= int32(byteCount)
	return w.available >= 0
}

// releaseWindow reports that byteCount received bytes no longer occupy memory.
func (c *connection) releaseWindow(window *receiveWindow, streamID uint32, byteCount int) {
	window.unreported += int32(byteCount)
	if window.unreported > 0 && window.unreported >= min(minWindowUpdate, window.available) && c.state != stateClosed {
		_ = c.getFramer().WriteWindowUpdate(streamID, uint32(window.unreported))
		*window = receiveWindow{available: window.available + window.unreported}
	}
}

func (s *stream) releaseWindows(byteCount int) {
	c := s.connection
	if c.releaseWindow(&c.receiveWindow, 0, byteCount); !s.isRequestEnded {
		c.releaseWindow(&s.receiveWindow, s.id, byteCount)
	}
}

func (s *stream) enlargeReceiveWindow() {
	if !s.isWindowEnlarged && !s.isRequestEnded {
		s.isWindowEnlarged, s.sampleTime = true, s.connection.worker.Loop.Now()
		s.connection.releaseWindow(&s.receiveWindow, s.id, leasedStreamWindow-defaultWindow)
	}
}

func (s *stream) sampleUploadRate(byteCount int) {
	s.sampledBytes += byteCount
	if s.sampledBytes < leasedStreamWindow || s.windowCharge.IsHeld() || s.isRequestEnded || s.response != responseOpen {
		return
	}
	worker := s.connection.worker
	if worker.Loop.Now()-s.sampleTime < fastUploadInterval && s.windowCharge.TryAcquire(worker.server.config.LargeUploads, s.route.Service) {
		s.connection.releaseWindow(&s.receiveWindow, s.id, largeStreamWindow-leasedStreamWindow)
	}
	s.sampledBytes, s.sampleTime = 0, worker.Loop.Now()
}

func (c *connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) error {
	switch target := c.streams[frame.StreamID]; {
	case frame.StreamID == 0:
		if c.sendWindow += int64(frame.Increment); c.sendWindow > math.MaxInt32 {
			return errFlowControl
		}
	case c.isIdleStream(frame.StreamID):
		return errProtocol
	case target != nil && !target.addSendWindow(int64(frame.Increment)):
		return newStreamError(frame.StreamID, http2.ErrCodeFlowControl)
	}
	c.sendQueuedData()
	return nil
}

func (c *connection) setInitialSendWindow(size int64) error {
	for _, open := range c.streams {
		if !open.addSendWindow(size - c.initialSendWindow) {
			return errFlowControl
		}
	}
	c.initialSendWindow = size
	return nil
}

func (s *stream) addSendWindow(change int64) (isValid bool) {
	s.sendWindow += change
	s.joinSendQueue()
	return s.sendWindow <= math.MaxInt32
}

func (s *stream) joinSendQueue() {
	if !s.isInSendQueue && s.responseData.Len() > 0 && s.sendWindow > 0 {
		s.isInSendQueue = true
		s.connection.sendQueue = append(s.connection.sendQueue, s)
	}
}

func (c *connection) canSendData() bool {
	return c.sendWindow > 0 && c.conn.Buffered() < maxOutputForData
}

// sendData sends what flow control allows, and queues the rest.
func (s *stream) sendData(data []byte) {
	if c := s.connection; s.responseData.Len() == 0 && len(c.sendQueue) == 0 {
		for len(data) > 0 && s.sendWindow > 0 && c.canSendData() {
			data = data[s.writeDataFrame(data):]
		}
	}
	if len(data) > 0 {
		s.responseData.Append(data)
		s.joinSendQueue()
	}
}

// sendQueuedData sends one frame for each queued stream in turn.
func (c *connection) sendQueuedData() {
	for len(c.sendQueue) > 0 && c.canSendData() {
		next := c.sendQueue[0]
		c.sendQueue, next.isInSendQueue = slices.Delete(c.sendQueue, 0, 1), false
		if next.sendWindow > 0 { // SETTINGS may have reduced it
			next.responseData.Discard(next.writeDataFrame(next.responseData.Bytes()))
			next.joinSendQueue()
			next.finishResponse()
		}
	}
}

// writeDataFrame returns how many bytes of data fit. Both send windows must be positive.
func (s *stream) writeDataFrame(data []byte) int {
	c := s.connection
	size := min(int64(len(data)), maxFrameSize, s.sendWindow, c.sendWindow)
	s.sendWindow -= size
	c.sendWindow -= size
	c.backlog.sentSize += uint64(size)
	_ = c.getFramer().WriteData(s.id, false, data[:size])
	s.relay.consume(int(size))
	return int(size)
}
