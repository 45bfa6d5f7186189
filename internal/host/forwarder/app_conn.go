package forwarder

import (
	"net/netip"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// An app with one thread for each connection cannot serve a new connection while
// idle ones occupy its threads. So while a connection beyond the endpoint's
// provenCapacity has no input, idle connections are evicted at these intervals.
const (
	minEvictionInterval = 10 * time.Millisecond
	maxEvictionInterval = 250 * time.Millisecond
	maxEvictionDelay    = time.Second
)

// upstream is a connection to an app, in the app's protocol. It carries one
// exchange at a time, so that no client shares a window or a limit with another.
type upstream interface {
	reactor.Handler
	beginExchange(owner *exchange)
	sendHead(head *session.RequestHead)
	sendData(data []byte)
	sendEnd(trailers []byte)
	resumeResponse()
	// countUnreadBytes returns the bytes of the request that the host has and the app has not taken.
	countUnreadBytes() int
	// endUpload completes an exchange whose response has ended, whatever the app has read.
	endUpload()
	// abort makes the app see a failure before it returns. No report to the exchange follows.
	abort()
}

// appConn is the part of an upstream that is the same in both protocols.
type appConn struct {
	pool          *idlePool
	conn          *reactor.Conn
	upstream      upstream  // embeds this appConn
	exchange      *exchange // nil while the connection is idle
	localAddress  netip.AddrPort
	evictionTimer reactor.Timer
	idleSince     time.Duration // the time of the dial, until the first exchange completes
	// clientConnectionID is that of every exchange on the connection. It is set when the first one completes.
	clientConnectionID uint64
	// unconsumedBytes counts the request body bytes in the output buffer of conn.
	unconsumedBytes int32
	wasKeptAlive    bool
	isStreaming     bool
	isClosed        bool
}

func dialApp(pool *idlePool, protocol Protocol) (*appConn, error) {
	loop, endpoint := pool.worker.loop, pool.endpoint
	fd, err := endpoint.instance.Connect()
	if err != nil {
		return nil, err
	}
	var connection *appConn
	if protocol == ProtocolH2C {
		connection = newH2CConn()
	} else {
		connection = newHTTP1Conn()
	}
	connection.pool, connection.idleSince, connection.localAddress = pool, loop.Now(), sockdiag.ReadLocalAddress(fd)
	if connection.conn, err = loop.Adopt(fd, connection.upstream); err != nil {
		return nil, err
	}
	connection.conn.DeferErrorUntilRead()
	pool.worker.dialCount.Add(1)
	endpoint.dialCount.Add(1)
	switch capacity := endpoint.provenCapacity.Load(); {
	case endpoint.openCount.Add(1) <= max(capacity, 1):
	case capacity > 1: // an app that is not single-threaded is more likely just slow
		loop.StartTimer(&connection.evictionTimer, maxEvictionInterval, connection)
	default:
		loop.StartTimer(&connection.evictionTimer, minEvictionInterval, connection)
	}
	return connection, nil
}

func (c *appConn) OnTimer() {
	loop, endpoint := c.pool.worker.loop, c.pool.endpoint
	capacity, waitTime := endpoint.provenCapacity.Load(), loop.Now()-c.idleSince
	if endpoint.openCount.Load() <= max(capacity, 1) || endpoint.keptAliveCount.Load() == 0 && endpoint.reuse.ComputeWindow(loop.Now()) <= 0 {
		return
	}
	// If kept-alive connections take as long, the cause is a lack of CPU, which new connections would worsen.
	isUnusuallySlow := waitTime >= min(2*time.Duration(endpoint.slowResponseTime.Load()), maxEvictionDelay)
	if endpoint.keptAliveCount.Load() > 0 && (capacity <= 1 || isUnusuallySlow) {
		endpoint.mayLimitConnections.Store(true)
		endpoint.evictIdleConnections()
	}
	loop.StartTimer(&c.evictionTimer, min(waitTime, maxEvictionInterval), c)
}

// prepareForStreaming precedes every request that needs more than one write. Nagle's
// algorithm would delay a small write by 40 ms, and the kernel would buffer 4 MiB of
// an upload that the app does not read. The calls fail only if the socket is not TCP.
func (c *appConn) prepareForStreaming() {
	const sendBufferSize = 128 << 10
	if !c.isStreaming {
		c.isStreaming = true
		_ = syscall.SetsockoptInt(c.conn.FD(), syscall.IPPROTO_TCP, syscall.TCP_NODELAY, 1)
		_ = syscall.SetsockoptInt(c.conn.FD(), syscall.SOL_SOCKET, syscall.SO_SNDBUF, sendBufferSize)
	}
}

// consumeSentBytes credits the router with the body bytes that have reached the kernel.
func (c *appConn) consumeSentBytes() {
	if c.unconsumedBytes > 0 {
		c.exchange.stream.Consume(int(c.unconsumedBytes))
		c.unconsumedBytes = 0
	}
}

// completeExchange pools or closes the connection, and then ends the exchange with a whole response.
func (c *appConn) completeExchange(trailers []byte, isReusable bool) {
	finished := c.exchange
	c.exchange, c.unconsumedBytes = nil, 0
	if isReusable && finished.clientConnectionID != 0 {
		c.clientConnectionID = finished.clientConnectionID
		c.markKeptAlive()
		c.conn.ResumeRead()
		c.pool.putConnection(c)
	} else {
		c.close()
	}
	finished.complete(trailers)
}

func (c *appConn) markKeptAlive() {
	if c.wasKeptAlive {
		return
	}
	c.wasKeptAlive = true
	endpoint := c.pool.endpoint
	if count := endpoint.keptAliveCount.Add(1); count > endpoint.provenCapacity.Load() {
		endpoint.provenCapacity.Store(count)
	}
}

// handleFailure ends a broken connection. Its request may be retried only if none of it was written.
func (c *appConn) handleFailure(err error) {
	if c.exchange != nil && !c.wasKeptAlive && !c.exchange.hasResponse {
		c.pool.endpoint.recordRefusedConnection()
	}
	switch {
	case c.exchange == nil:
		c.pool.discardConnection(c)
	case c.conn.HasSent():
		c.reset()
		c.exchange.failConnection(err)
	case c.wasKeptAlive:
		c.reset()
		c.exchange.reject(OutcomeCanceled, failure.Unavailable, session.RetryHere)
	default:
		c.reset()
		c.exchange.rejectUnconnected(err)
	}
}

// reset discards the output and closes the connection with a TCP reset.
func (c *appConn) reset() {
	c.conn.Abort()
	c.close()
}

// close closes the connection at once, with a TCP reset if the app does not take the remaining output.
func (c *appConn) close() {
	if c.isClosed {
		return
	}
	if c.conn.Flush(); c.conn.Buffered() > 0 {
		c.conn.Abort()
	}
	c.detachSocket().Close()
}

// detachSocket ends the appConn and passes its socket to the caller.
func (c *appConn) detachSocket() *reactor.Conn {
	c.isClosed = true
	c.pool.worker.loop.StopTimer(&c.evictionTimer)
	c.pool.endpoint.openCount.Add(-1)
	if c.wasKeptAlive {
		c.pool.endpoint.keptAliveCount.Add(-1)
	}
	return c.conn
}

// detachTimedOut is detachSocket for an unanswered request. It returns nil if the request is still buffered.
func (c *appConn) detachTimedOut() (conn *reactor.Conn, isH2C bool) {
	if c.conn.Buffered() > 0 {
		return nil, false
	}
	h2c, isH2C := c.upstream.(*h2cConn)
	if isH2C {
		h2c.cancelStream()
	}
	return c.detachSocket(), isH2C
}
