package reactor

import "golang.org/x/sys/unix"

// PauseRead stops OnData and OnEOF until ResumeRead. It costs no system call.
func (c *Conn) PauseRead() { c.flags |= flagPaused }

// ResumeRead undoes PauseRead, and presents the retained input again.
func (c *Conn) ResumeRead() {
	c.flags &^= flagPaused
	if c.input.Len() > 0 {
		c.flags |= flagRedeliver
	}
	if c.has(flagReadable | flagRedeliver) {
		c.queueRead()
	}
}

// DeferErrorUntilRead makes a socket error wait, while reading is paused, until
// the input that precedes it has been presented. By default it is reported at once.
func (c *Conn) DeferErrorUntilRead() { c.flags |= flagDefersError }

// StopDeferringErrors undoes DeferErrorUntilRead for later errors.
func (c *Conn) StopDeferringErrors() { c.flags &^= flagDefersError }

// HasPendingInput reports whether input, a close or an error is known to be waiting.
func (c *Conn) HasPendingInput() bool { return c.has(flagReadable|flagPeerClosed) || c.input.Len() > 0 }

func (c *Conn) queueRead() {
	if !c.has(flagReadQueued | flagClosed) {
		c.flags |= flagReadQueued
		c.loop.readable.push(c)
	}
}

func (*Loop) continueReading(conn *Conn) {
	if conn.flags &^= flagReadQueued; !conn.IsClosed() {
		conn.processInput()
	}
}

// processInput reads the socket at most once, and makes at most one callback.
func (c *Conn) processInput() {
	if c.has(flagPaused) || c.has(flagEOFReported) && !c.has(flagRedeliver) {
		c.reportPeerClose()
		return
	}
	// Retained input goes first and alone. With a read, it would grow by ReadSize each time
	// that a handler resumes, consumes a little and pauses again.
	if c.has(flagRedeliver) && c.input.Len() > 0 {
		c.deliverAndContinue(nil)
		return
	}
	data, isEnd := c.readSocket()
	if c.tls != nil {
		var err error
		if data, err = c.decrypt(data); err != nil {
			c.fail(err)
			return
		}
		if c.tls.isPeerClosed {
			c.flags |= flagPeerClosed | flagReadable
			isEnd = true
		}
	}
	switch {
	case len(data) > 0:
		c.deliverAndContinue(data)
	case isEnd && c.errno != 0:
		c.fail(c.errno)
	case isEnd && !c.has(flagEOFReported):
		c.flags |= flagEOFReported | flagPeerClosed
		c.handler.OnEOF()
	case !isEnd && c.has(flagReadable):
		// The read completed no TLS record with content. Events are edge-triggered,
		// so none will report the input or the FIN that is still in the socket.
		c.queueRead()
	}
}

func (c *Conn) deliverAndContinue(data []byte) {
	c.flags &^= flagRedeliver
	c.deliver(data)
	if c.has(flagReadable) {
		c.queueRead()
	}
}

// reportPeerClose serves a connection that is not reading.
func (c *Conn) reportPeerClose() {
	switch {
	case c.errno != 0 && (c.has(flagEOFReported) || !c.has(flagDefersError)):
		c.fail(c.errno)
	case c.has(flagPeerClosed) && !c.has(flagHangupReported|flagEOFReported):
		c.flags |= flagHangupReported
		c.handler.OnHangup()
	}
}

func (c *Conn) readSocket() (data []byte, isEnd bool) {
	if !c.has(flagReadable) {
		return nil, false
	}
	buffer := c.loop.readBuffer
	byteCount, errno := transfer(unix.SYS_RECVFROM, c.fd, buffer, 0)
	if errno == unix.EAGAIN && c.errno == 0 {
		c.flags &^= flagReadable
		return nil, false
	}
	c.recordError(errno)
	// A short read has emptied the socket, and later input raises a new event,
	// which saves the read that would return EAGAIN.
	if byteCount > 0 && byteCount < len(buffer) && !c.has(flagPeerClosed) {
		c.flags &^= flagReadable
	}
	return buffer[:byteCount], byteCount == 0
}

func (c *Conn) deliver(data []byte) {
	if c.input.Len() == 0 {
		if consumed := c.handler.OnData(data); consumed < len(data) && !c.IsClosed() {
			c.input.Append(data[consumed:])
		}
		return
	}
	// The buffer leaves c during the call, so that a Close cannot recycle it.
	input := c.input
	c.input = Buffer{}
	input.Append(data)
	input.Discard(c.handler.OnData(input.Bytes()))
	if c.IsClosed() {
		input.Reset()
	}
	c.input = input
}
