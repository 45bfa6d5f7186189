// Package linger closes a client connection without losing its last response.
// Input that reaches a closed socket causes a reset, which discards the output
// that the client has not read. So the close waits while the client still sends.
package linger

import (
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

// No event reports an acknowledgement, so a closing connection polls at doubling intervals.
const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = time.Second
)

// Closer holds the limits for the connections of one protocol.
type Closer struct {
	// Once the output is in the kernel, input is discarded until it pauses for
	// SilenceTimeout, and for at most MaxDuration.
	SilenceTimeout, MaxDuration time.Duration
	// A client that does not read is checked every OutputTimeout, and gets MaxOutputTimeout. Its response
	// is an open stream until then: a drain waits for it, and it counts against its project's connections.
	OutputTimeout, MaxOutputTimeout time.Duration
	// OnClosed is called once for each connection.
	OnClosed func()
}

// Close takes over conn, on its loop, and closes it once the client has acknowledged its
// output. If expectsInput, it also waits for the client's FIN. onSent, which may be nil,
// runs as soon as the kernel has accepted all output. projectCharge is released at the close.
func (c *Closer) Close(conn *reactor.Conn, projectCharge quota.Charge, expectsInput bool, onSent func()) {
	closing := &connection{closer: c, conn: conn, projectCharge: projectCharge, onSent: onSent, expectsInput: expectsInput, startTime: conn.Loop().Now()}
	conn.SetHandler(closing)
	conn.Flush()
	closing.reportSent()
	if expectsInput {
		conn.CloseWrite()
	}
	conn.ResumeRead()
	closing.closeOrWait()
}

// AbortAfterOutput takes over conn, on its loop, and resets it once the client has acknowledged its output, or at
// the limits of that wait in Close. It sends no FIN, which could make a truncated response look complete.
func (c *Closer) AbortAfterOutput(conn *reactor.Conn, projectCharge quota.Charge) {
	closing := &connection{closer: c, conn: conn, projectCharge: projectCharge, endsWithReset: true, startTime: conn.Loop().Now()}
	conn.SetHandler(closing)
	conn.ResumeRead()
	closing.closeOrWait()
}

// CloseNow frees the descriptor of an idle conn, whose client has acknowledged its responses.
func (c *Closer) CloseNow(conn *reactor.Conn) {
	conn.Close()
	c.OnClosed()
}

// ComputeTimeout returns how long to wait for more input on conn. It sets deadline, which
// starts as zero, only once the output has drained, so that it cannot cut a slow download.
func (c *Closer) ComputeTimeout(conn *reactor.Conn, deadline *time.Duration) time.Duration {
	if conn.Buffered() > 0 {
		return c.OutputTimeout
	}
	now := conn.Loop().Now()
	if *deadline == 0 {
		*deadline = now + c.MaxDuration
	}
	return min(c.SilenceTimeout, *deadline-now)
}

// IsOutputAcknowledged reports whether the client's kernel has received everything written to conn.
func IsOutputAcknowledged(conn *reactor.Conn) bool { return countUnacknowledgedBytes(conn) == 0 }

// HasUnacknowledgedBytesBefore takes an earlier result of conn.CountWrittenBytes. It is false for a closed conn.
func HasUnacknowledgedBytesBefore(conn *reactor.Conn, offset int64) bool {
	return !conn.IsClosed() && conn.CountWrittenBytes()-int64(countUnacknowledgedBytes(conn)) < offset
}

func countUnacknowledgedBytes(conn *reactor.Conn) int {
	kernelBytes, _ := unix.IoctlGetInt(conn.FD(), unix.SIOCOUTQ) // zero on an error
	return conn.Buffered() + kernelBytes
}

// connection is the reactor.Handler of a closing connection.
type connection struct {
	reactor.NopHandler
	closer              *Closer
	conn                *reactor.Conn
	projectCharge       quota.Charge
	onSent              func()
	timer               reactor.Timer
	startTime, deadline time.Duration
	sentTime            time.Duration // when the wait of awaitAcknowledgement began, or zero
	unacknowledgedBytes int           // at the start of timer
	expectsInput        bool
	endsWithReset       bool
}

func (c *connection) closeOrWait() {
	c.reportSent()
	if c.endsWithReset || !c.expectsInput && c.conn.Buffered() == 0 {
		c.awaitAcknowledgement()
		return
	}
	c.unacknowledgedBytes = countUnacknowledgedBytes(c.conn)
	c.conn.Loop().StartTimer(&c.timer, c.closer.ComputeTimeout(c.conn, &c.deadline), c)
}

// awaitAcknowledgement delays OnClosed, and so the exit of a draining router, for at most
// MaxOutputTimeout. The kernel's send queue is lost if the machine stops after that exit.
func (c *connection) awaitAcknowledgement() {
	loop := c.conn.Loop()
	if IsOutputAcknowledged(c.conn) || !c.mayExtendTimeout() {
		c.close()
		return
	}
	if c.sentTime == 0 {
		c.sentTime = loop.Now()
		if !c.endsWithReset {
			c.conn.CloseWrite()
		}
	}
	loop.StartTimer(&c.timer, min(max(loop.Now()-c.sentTime, minPollInterval), maxPollInterval), reactor.TimerFunc(c.closeOrWait))
}

func (c *connection) mayExtendTimeout() bool {
	return c.conn.Loop().Now()-c.startTime < c.closer.MaxOutputTimeout
}

func (c *connection) reportSent() {
	if c.onSent != nil && c.conn.Buffered() == 0 && !c.conn.IsClosed() {
		c.onSent()
		c.onSent = nil
	}
}

func (c *connection) OnData(data []byte) int {
	c.closeOrWait()
	return len(data)
}

func (c *connection) OnEOF() {
	c.expectsInput = false
	c.closeOrWait()
}

func (c *connection) OnDrained() { c.closeOrWait() }

func (c *connection) OnError(error) { c.release() }

// OnTimer closes the connection, unless the kernel is still sending to a slow
// client, whose next input would then cause a reset.
func (c *connection) OnTimer() {
	switch loop := c.conn.Loop(); {
	case c.conn.Buffered() > 0 && (countUnacknowledgedBytes(c.conn) < c.unacknowledgedBytes || c.mayExtendTimeout()):
		c.closeOrWait()
	case c.conn.Buffered() == 0 && !IsOutputAcknowledged(c.conn) && (loop.Now() < c.deadline+c.closer.OutputTimeout || c.mayExtendTimeout()):
		loop.StartTimer(&c.timer, c.closer.SilenceTimeout, c)
	default:
		c.close()
	}
}

// close ends the connection normally if all its output has been sent and endsWithReset is false, and else resets it.
func (c *connection) close() {
	if c.conn.Buffered() == 0 && !c.endsWithReset {
		c.reportSent()
		c.conn.Close()
	}
	c.conn.Abort()
	c.release()
}

func (c *connection) release() {
	c.conn.Loop().StopTimer(&c.timer)
	c.projectCharge.Release()
	c.closer.OnClosed()
}
