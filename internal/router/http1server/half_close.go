package http1server

import "time"

// A FIN during a request comes both from a client that has gone, whose lease
// must be released, and from one that half-closed and still reads. Only a write
// tells them apart: a closed socket answers with a reset.

const (
	// probeText starts every response, so its bytes can be written early, one at
	// a time. One probe is not enough: a TLS client or a proxy may read it between
	// announcing its close and closing its socket.
	probeText = "HTTP/1.1 "
	// probeInterval is multiplied by 4 with each probe.
	probeInterval = 2 * time.Millisecond

	// In a chunked response, the probes are leading zeros of the next chunk size.
	maxChunkProbeCount = 4
	// In any other response only the app's data can probe. A client counts as gone after nextDataTimeout without any.
	nextDataTimeout = 5 * time.Second
)

func (c *connection) OnHangup() {
	wasHalfClosed := c.isHalfClosed
	switch c.isHalfClosed = true; {
	case c.state == stateAwaitingResponse && c.probeLength == 0:
		c.writeProbe()
	case c.state != stateResponding || wasHalfClosed:
	case c.framing == framingChunked:
		c.setResetOnClose(true) // see invalidateChunkProbes
		c.writeChunkProbe()
	default:
		c.extendHalfCloseTimer()
	}
}

func (c *connection) writeProbe() {
	if int(c.probeLength) < len(probeText) {
		c.writeString(probeText[c.probeLength:][:1])
		c.probeLength++
		c.startTimer(probeInterval << (2 * c.probeLength))
	}
}

func (c *connection) writeChunkProbe() {
	c.writeString("0")
	c.chunkProbeCount++
	c.extendHalfCloseTimer()
}

func (c *connection) isProbingChunk() bool {
	return c.chunkProbeCount > 0 && c.chunkProbeCount < maxChunkProbeCount
}

// invalidateChunkProbes precedes an abort. A lenient client would take zeros at the end of its input for the last chunk.
func (c *connection) invalidateChunkProbes() {
	if c.chunkProbeCount > 0 && !c.conn.IsClosed() {
		c.writeString("1")
		c.conn.Flush()
	}
}

func (c *connection) extendHalfCloseTimer() {
	switch {
	case c.isProbingChunk():
		c.startTimer(probeInterval << (2 * c.chunkProbeCount))
	case c.isHalfClosed:
		c.startTimer(nextDataTimeout)
	}
}

func (c *connection) checkHalfClosedClient() {
	switch {
	case c.isProbingChunk():
		c.writeChunkProbe()
	case c.conn.Buffered() > 0:
		c.extendHalfCloseTimer()
	default:
		c.abort()
	}
}
