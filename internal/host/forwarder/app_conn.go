package forwarder

import (
	"errors"
	"net/netip"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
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
	pool         *idlePool
	conn         *reactor.Conn
	upstream     upstream  // embeds this appConn
	exchange     *exchange // nil while the connection is idle
	localAddress netip.AddrPort
	readWatch    driver.ReadWatch // optional
	// timer checks a new connection for starvation, and closes an idle one.
	timer    reactor.Timer
	dialTime time.Duration
	idleTime time.Duration // the end of the last exchange
	// dialNumber is Endpoint.dialCount after the dial.
	dialNumber int64
	sessionID  uint64 // Owner.SessionID of the last exchange
	// bodyTime is the end of the last response whose request body the app's server may have buffered, or zero.
	bodyTime time.Duration
	service  string // set with isKept
	// clientConnectionID is the client connection that may reuse the idle connection. Zero means none.
	clientConnectionID uint64
	// unconsumedBytes counts the request body bytes in the output buffer of conn.
	unconsumedBytes int32
	isKept          bool // has been in the pool
	isUnowned       bool // is in its closeDelay
	isDraining      bool // is in idlePool.draining
	isOverdue       bool // is new, and has had no input for starvationTimeout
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
	connection.pool, connection.dialTime, connection.localAddress = pool, loop.Now(), sockdiag.ReadLocalAddress(fd)
	if connection.conn, err = loop.Adopt(fd, connection.upstream); err != nil {
		return nil, err
	}
	connection.conn.DeferErrorUntilRead()
	pool.worker.dialCount.Add(1)
	connection.dialNumber = endpoint.dialCount.Add(1)
	connection.startStarvationTimer(endpoint.openCount.Add(1))
	return connection, nil
}

func (c *appConn) OnTimer() {
	if c.exchange != nil {
		c.checkForStarvation()
		return
	}
	if c.isRetired() {
		c.pool.endpoint.lastRetirementTime.Store(int64(c.pool.worker.loop.Now()))
	}
	c.pool.discardConnection(c)
}

// mayHoldBody reports whether a close could discard a request body that a handler has yet to read.
func (c *appConn) mayHoldBody() bool {
	return c.bodyTime != 0 && c.pool.worker.loop.Now()-c.bodyTime < answeredUploadTimeout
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

// consumeSentBytes credits the router with the body bytes that have reached the kernel, unless the exchange keeps a copy.
func (c *appConn) consumeSentBytes() {
	if c.unconsumedBytes > 0 && c.exchange.early == nil {
		c.exchange.stream.Consume(int(c.unconsumedBytes))
		c.unconsumedBytes = 0
	}
}

// completeExchange pools the connection, unless it is closed, and then ends the exchange with a whole response.
func (c *appConn) completeExchange(trailers []byte, isReusable bool) {
	finished := c.exchange
	c.detachExchange(isReusable)
	finished.complete(trailers)
}

// detachExchange pools the connection, unless it is closed.
func (c *appConn) detachExchange(isReusable bool) {
	finished := c.exchange
	c.exchange, c.unconsumedBytes, c.clientConnectionID, finished.connection = nil, 0, 0, nil
	if isReusable {
		c.clientConnectionID, c.sessionID = finished.clientConnectionID, finished.router.owner.SessionID
	}
	if !c.isClosed {
		c.pool.putConnection(c, finished.service)
	}
}

// handleFailure ends a broken connection.
func (c *appConn) handleFailure(err error) {
	switch {
	case c.exchange == nil:
		c.pool.discardConnection(c)
	case c.exchange.canResend() && !errors.Is(err, syscall.ECONNREFUSED):
		c.exchange.resendIfUnread(err)
	case c.conn.HasSent():
		loss := c.describeLoss()
		c.reset()
		c.exchange.failConnection(err, loss)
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
	c.pool.worker.loop.StopTimer(&c.timer)
	c.pool.endpoint.openCount.Add(-1)
	if c.readWatch != nil {
		c.readWatch.Close()
	}
	if c.isKept && !c.isDraining {
		c.pool.endpoint.keptCount.Add(-1)
	}
	if c.isKept {
		c.pool.worker.keptQuota.Release(c.service, 1)
	}
	return c.conn
}

// detachTimedOut is detachSocket for an unanswered request. It returns nil if the
// request is still buffered, or if the connection mayHoldBody.
func (c *appConn) detachTimedOut() (conn *reactor.Conn, isH2C bool) {
	if c.conn.Buffered() > 0 || c.mayHoldBody() {
		return nil, false
	}
	h2c, isH2C := c.upstream.(*h2cConn)
	if isH2C {
		h2c.cancelStream()
	}
	return c.detachSocket(), isH2C
}
