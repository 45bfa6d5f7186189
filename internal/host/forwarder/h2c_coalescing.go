package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// h2cMinFramePairSize is the payload that two consecutive DATA frames should have together. By
	// default, Tomcat counts a pair below about 100 bytes toward a GOAWAY with ENHANCE_YOUR_CALM.
	h2cMinFramePairSize = 256
	// h2cCoalescingTimeout bounds the delay of a frame, since the app or the client may be waiting for it.
	h2cCoalescingTimeout = 200 * time.Millisecond
)

// coalescingTimer is active while a DATA frame is delayed.
type coalescingTimer struct {
	reactor.Timer
	connection *h2cConn
}

// OnTimer ends coalescing for the request, so that no request waits for the timeout twice.
func (t *coalescingTimer) OnTimer() {
	if c := t.connection; !c.isClosed {
		c.hasCoalescingTimedOut = true
		c.writeRequestBody()
	}
}

// shouldDelayFrame reports whether a DATA frame of size bytes would be the second tiny one in a row, and can be expected to grow.
func (c *h2cConn) shouldDelayFrame(size int64) bool {
	switch {
	case c.previousFrameSize == 0 || c.previousFrameSize+size >= h2cMinFramePairSize:
		return false
	case c.isGRPC || c.hasCoalescingTimedOut || c.initialSendWindow < h2cMinFramePairSize:
		return false
	}
	return size < int64(c.requestBody.Len()) || !c.hasRequestEnded && (c.hasRequestLength || c.isBulkUpload())
}

// isBulkUpload tells an upload of unknown length, whose tiny fragments come from flow control, from a stream
// of small messages. It also matches a stream of mostly large messages, whose tiny ones may then be delayed.
func (c *h2cConn) isBulkUpload() bool {
	const minBodySize, minMeanFrameSize = 32 << 10, 4 << 10
	return c.exchange.requestBodyBytes >= max(minBodySize, c.dataFrameCount*minMeanFrameSize)
}

func (c *h2cConn) startCoalescingTimer() {
	if timer := &c.coalescingTimer; !timer.IsActive() {
		timer.connection = c
		c.pool.worker.loop.StartTimer(&timer.Timer, c.pool.worker.h2cCoalescingTimeout, timer)
	}
}

func (c *h2cConn) stopCoalescingTimer() { c.pool.worker.loop.StopTimer(&c.coalescingTimer.Timer) }
