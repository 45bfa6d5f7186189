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

	// During a response only the app's data can probe. A client counts as gone if
	// none follows its FIN within firstDataTimeout, or later within nextDataTimeout.
	firstDataTimeout = 50 * time.Millisecond
	nextDataTimeout  = 5 * time.Second
)

func (c *connection) OnHangup() {
	wasHalfClosed := c.isHalfClosed
	switch c.isHalfClosed = true; {
	case c.state == stateAwaitingResponse && c.probeLength == 0:
		c.writeProbe()
	case c.state == stateResponding && !wasHalfClosed:
		c.startTimer(firstDataTimeout)
	}
}

func (c *connection) writeProbe() {
	if int(c.probeLength) < len(probeText) {
		c.writeString(probeText[c.probeLength:][:1])
		c.probeLength++
		c.startTimer(probeInterval << (2 * c.probeLength))
	}
}

func (c *connection) extendHalfCloseTimer() {
	if c.isHalfClosed {
		c.startTimer(nextDataTimeout)
	}
}

func (c *connection) abortIfIdle() {
	if c.conn.Buffered() > 0 {
		c.extendHalfCloseTimer()
	} else {
		c.abort()
	}
}
