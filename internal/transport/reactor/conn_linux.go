package reactor

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const connEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP

// Handler receives a connection's events. None follows Close, Abort or OnError.
type Handler interface {
	// OnData returns how many bytes of data it has consumed. The connection keeps
	// the rest, and presents it again with the next input or after ResumeRead.
	// data is valid only during the call. The handler must bound what it leaves.
	OnData(data []byte) (consumed int)
	// OnEOF reports that all input has been presented. Writing remains possible,
	// and the handler must still close the connection.
	OnEOF()
	// OnHangup reports, once, that the peer closed its sending side while reading
	// is paused. After ResumeRead, the remaining input and OnEOF follow.
	OnHangup()
	// OnDrained reports that everything written has reached the kernel.
	OnDrained()
	// OnError reports that the connection failed and has been closed.
	OnError(err error)
}

type connFlags uint16

const (
	flagReadable       connFlags = 1 << iota // the socket may hold input
	flagPaused                               // set by PauseRead
	flagRedeliver                            // retained input is due, even without new input
	flagPeerClosed                           // a FIN or a reset follows the input in the socket
	flagHangupReported                       // OnHangup has been called
	flagEOFReported                          // OnEOF has been called
	flagReadQueued                           // in Loop.readable
	flagFlushQueued                          // in Loop.unflushed
	flagWriteBlocked                         // waiting for EPOLLOUT
	flagShutdownDue                          // CloseWrite waits for the output to drain
	flagDefersError                          // set by DeferErrorUntilRead
	flagHasSent                              // the kernel has accepted a byte
	flagClosed
)

// Conn is a non-blocking stream connection, optionally with TLS. Every method
// may be called after the connection has closed, and then does nothing.
type Conn struct {
	loop    *Loop
	handler Handler
	tls     *tlsTransport
	monitor *acknowledgementMonitor
	input   Buffer // what OnData left
	output  Buffer // bytes for the socket; ciphertext under TLS
	errno   syscall.Errno
	fd      int
	slot    int32
	flags   connFlags

	sentByteCount int64 // accepted by the kernel
}

// Adopt takes ownership of the non-blocking socket fd, even on error. The
// socket may still be connecting.
func (l *Loop) Adopt(fd int, handler Handler) (*Conn, error) {
	return l.attach(&Conn{handler: handler, fd: fd})
}

func (l *Loop) attach(conn *Conn) (*Conn, error) {
	slot, err := l.register(conn.fd, connEvents, conn)
	if err != nil {
		closeSocket(conn.fd)
		return nil, err
	}
	conn.loop, conn.slot = l, slot
	return conn, nil
}

// Loop returns the loop that the connection belongs to.
func (c *Conn) Loop() *Loop { return c.loop }

// FD returns the descriptor, for socket options only, or -1 after the close.
func (c *Conn) FD() int { return c.fd }

// SetHandler directs later events to handler.
func (c *Conn) SetHandler(handler Handler) { c.handler = handler }

// IsClosed reports whether the connection has been closed or moved.
func (c *Conn) IsClosed() bool { return c.has(flagClosed) }

// Abort discards the output and closes the connection with a TCP reset.
func (c *Conn) Abort() {
	if !c.IsClosed() {
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
		c.destroy()
	}
}

// MoveTo transfers the socket, its TLS state, its buffers and its handler to a
// new Conn on target. It may be called from OnData. c must not be used again.
// onMoved runs on target before any callback, and then the retained input is
// presented again. If the transfer fails, onMoved gets nil; if target has
// stopped, that call runs on the present loop.
func (c *Conn) MoveTo(target *Loop, onMoved func(moved *Conn)) {
	pausedFlag := c.flags & (flagPaused | flagHangupReported | flagDefersError)
	c.flags |= flagPaused | flagHangupReported | flagDefersError
	handler := c.handler
	c.handler = NopHandler{}
	c.loop.Defer(func() {
		var moved *Conn
		if !c.IsClosed() {
			c.loop.unregister(c.fd, c.slot)
			moved = c.takeState()
			moved.handler = handler
			moved.flags = moved.flags&^(flagPaused|flagHangupReported|flagDefersError) | pausedFlag | flagRedeliver
		}
		if !target.Post(func() { onMoved(target.receiveMoved(moved)) }) {
			if moved != nil {
				closeSocket(moved.fd)
			}
			onMoved(nil)
		}
	})
}

func (l *Loop) receiveMoved(conn *Conn) *Conn {
	if conn == nil {
		return nil
	}
	if _, err := l.attach(conn); err != nil {
		return nil
	}
	conn.queueRead()
	conn.monitor.startTimer()
	if conn.Buffered() > 0 || conn.has(flagShutdownDue) {
		conn.queueFlush()
	}
	return conn
}

// takeState returns a new Conn with all the state of c, and leaves c closed.
// Queues that still refer to c then skip it.
func (c *Conn) takeState() *Conn {
	successor := *c
	if c.monitor != nil {
		c.monitor.stopTimer()
		c.monitor.conn = &successor
	}
	successor.flags &^= flagReadQueued | flagFlushQueued
	*c = Conn{loop: c.loop, fd: -1, flags: flagClosed | c.flags&flagHasSent}
	return &successor
}

func (c *Conn) has(flags connFlags) bool { return c.flags&flags != 0 }

func (c *Conn) handleEvents(events uint32) {
	if events&unix.EPOLLERR != 0 {
		c.recordError(takeSocketError(c.fd))
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP) != 0 {
		c.flags |= flagPeerClosed | flagReadable
	}
	if events&unix.EPOLLIN != 0 {
		c.flags |= flagReadable
	}
	if events&unix.EPOLLOUT != 0 && c.has(flagWriteBlocked) {
		c.flags &^= flagWriteBlocked
		c.queueFlush()
	}
	if c.has(flagReadable) && !c.has(flagReadQueued) {
		c.processInput()
	}
}

// recordError notes a socket error. It is reported after the input that
// precedes it: a peer may send a whole response and then reset the connection.
func (c *Conn) recordError(errno syscall.Errno) {
	if c.errno == 0 && errno != 0 {
		c.errno = errno
		c.flags |= flagPeerClosed | flagReadable
	}
}

func (c *Conn) fail(err error) {
	handler := c.handler
	c.Abort()
	handler.OnError(err)
}

func (c *Conn) destroy() {
	c.monitor.stopTimer()
	c.loop.releaseSlot(c.slot)
	closeSocket(c.fd)
	c.input.Reset()
	c.output.Reset()
	c.fd, c.tls, c.handler = -1, nil, nil
	c.flags |= flagClosed
}

// NopHandler discards input and ignores events. Embed it to implement part of Handler.
type NopHandler struct{}

// OnData consumes all of data.
func (NopHandler) OnData(data []byte) int { return len(data) }

// OnEOF does nothing.
func (NopHandler) OnEOF() {}

// OnHangup does nothing.
func (NopHandler) OnHangup() {}

// OnDrained does nothing.
func (NopHandler) OnDrained() {}

// OnError does nothing.
func (NopHandler) OnError(error) {}
