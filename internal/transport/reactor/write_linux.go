package reactor

import (
	"time"

	"golang.org/x/sys/unix"
)

// closeStallTimeout bounds how long Close waits for a peer that reads nothing.
const closeStallTimeout = 10 * time.Minute

// Write queues a copy of data, which is sent at the end of the iteration. It
// accepts any amount: use Buffered and OnDrained for backpressure.
func (c *Conn) Write(data []byte) {
	if len(data) > 0 && !c.IsClosed() {
		copy(c.Extend(len(data)), data)
	}
}

// Extend is Write for byteCount bytes that the caller fills in before it calls another method.
func (c *Conn) Extend(byteCount int) []byte {
	if c.IsClosed() {
		return make([]byte, byteCount)
	}
	c.queueFlush()
	if c.tls != nil {
		return c.tls.plaintext.Extend(byteCount)
	}
	return c.output.Extend(byteCount)
}

// Buffered returns the number of written bytes that have not reached the kernel.
func (c *Conn) Buffered() int {
	if c.tls != nil {
		return c.output.Len() + c.tls.plaintext.Len()
	}
	return c.output.Len()
}

// CountWrittenBytes returns the offset in the TCP stream at which the output so far ends. Under TLS, it ends the current record.
func (c *Conn) CountWrittenBytes() int64 {
	c.encrypt(false)
	return c.sentByteCount + int64(c.output.Len())
}

// HasSent reports whether the kernel has accepted any byte. If not, the peer cannot have received one.
func (c *Conn) HasSent() bool { return c.has(flagHasSent) }

// ClearSent makes HasSent consider only later bytes.
func (c *Conn) ClearSent() { c.flags &^= flagHasSent }

// CloseWrite closes the sending side once the output has drained.
func (c *Conn) CloseWrite() {
	if c.IsClosed() {
		return
	}
	c.encrypt(true)
	c.flags |= flagShutdownDue
	c.queueFlush()
}

// Close sends the remaining output and closes the connection. As with any
// socket, unread input turns the close into a reset, which can discard output.
func (c *Conn) Close() {
	if c.IsClosed() {
		return
	}
	c.encrypt(true)
	if c.Flush(); c.output.Len() == 0 {
		c.destroy()
		return
	}
	closing := &closingConn{conn: c.takeState()}
	closing.conn.handler = closing
	closing.conn.ResumeRead()
	closing.conn.monitor.startTimer()
	c.loop.registrations[closing.conn.slot].source = closing.conn
	closing.OnTimer()
}

// Flush passes the output to the kernel now, as far as it fits.
func (c *Conn) Flush() {
	c.encrypt(false)
	if c.output.Len() > 0 && c.errno == 0 && !c.has(flagWriteBlocked) {
		byteCount, errno := transfer(unix.SYS_SENDTO, c.fd, c.output.Bytes(), unix.MSG_NOSIGNAL)
		if errno != 0 && errno != unix.EAGAIN {
			c.recordError(errno)
			c.queueRead()
		} else if byteCount < c.output.Len() {
			c.flags |= flagWriteBlocked
		}
		if byteCount > 0 {
			c.flags |= flagHasSent
			c.sentByteCount += int64(byteCount)
			c.monitor.startTimer()
			c.output.Discard(byteCount)
		}
	}
	if c.errno != 0 {
		c.output.Reset()
	}
}

func (c *Conn) queueFlush() {
	if !c.has(flagFlushQueued) {
		c.flags |= flagFlushQueued
		c.loop.unflushed.push(c)
	}
}

func (*Loop) flushQueued(conn *Conn) {
	if conn.flags &^= flagFlushQueued; conn.IsClosed() {
		return
	}
	if conn.Flush(); conn.output.Len() > 0 || conn.errno != 0 {
		return
	}
	if conn.has(flagShutdownDue) {
		conn.flags &^= flagShutdownDue
		_ = unix.Shutdown(conn.fd, unix.SHUT_WR) // a failure is also reported as an event
	}
	conn.handler.OnDrained()
}

// closingConn handles a connection between Close and the end of its output.
type closingConn struct {
	NopHandler
	conn             *Conn
	timer            Timer
	previousBuffered int
}

func (c *closingConn) OnTimer() {
	if c.conn.Buffered() == c.previousBuffered {
		c.conn.Abort()
		return
	}
	c.previousBuffered = c.conn.Buffered()
	c.conn.loop.StartTimer(&c.timer, closeStallTimeout, c)
}

func (c *closingConn) OnDrained() {
	c.conn.loop.StopTimer(&c.timer)
	c.conn.destroy()
}

func (c *closingConn) OnError(error) { c.conn.loop.StopTimer(&c.timer) }
