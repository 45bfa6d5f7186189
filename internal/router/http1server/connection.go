package http1server

import (
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/linger"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

const (
	// firstRequestTimeout replaces Config.IdleTimeout until a connection's first byte.
	firstRequestTimeout = time.Minute
	// drainIdleTimeout lets a request that is already on its way get a response.
	drainIdleTimeout = time.Second
	// After a response, unread input is discarded until it pauses for
	// lingerTimeout, and for at most maxLingerDuration. Closing earlier would
	// reset the connection, and the client could lose the response.
	lingerTimeout     = 5 * time.Second
	maxLingerDuration = 30 * time.Second
)

// state is the phase of a connection. The exchange is active from
// stateAwaitingResponse to stateTunnel, and the timer in every other open state.
type state uint8

const (
	stateNew              state = iota // no byte received
	stateIdle                          // between requests
	statePartialHead                   // part of a request head received
	stateAwaitingResponse              // no final response head written
	stateResponding                    // relaying the response body
	stateUploading                     // the response is complete, and the app may still read the request body
	stateTunnel                        // relaying raw bytes after a 101 response
	stateDiscardingBody                // the response ended before the request body did
	stateDetached                      // closed, handed over, or moving to another loop
)

type responseFraming uint8

const (
	framingIdentity responseFraming = iota
	framingChunked
	framingCloseDelimited
)

// connection is one client connection. It implements reactor.Handler and dispatch.Client.
type connection struct {
	worker   *worker
	conn     *reactor.Conn
	timer    reactor.Timer
	peer     rewrite.Peer
	pins     dispatch.Pins
	sessions dispatch.ClientSessions
	exchange dispatch.Exchange
	body     http1.BodyDecoder
	upload   upload

	// projectCharge is held from the first request for a service on.
	projectCharge quota.Charge
	idleTime      time.Duration // when the connection last became idle

	// authority is the last Host field, and hostName its normalized form.
	authority, hostName string
	lingerDeadline      time.Duration
	responseOffset      int64 // where the previous response ends in the TCP stream, or zero
	partialHeadLength   int32
	unconsumedBytes     int32 // response bytes not yet reported to the exchange

	state        state
	framing      responseFraming
	request      requestFlags
	hasRequests  bool
	hasMoved     bool // to this loop, for the request being parsed
	isEOF        bool
	isHalfClosed bool  // a FIN has arrived, possibly behind unread input
	probeLength  uint8 // bytes of the next response head that have been written as probes
	// chunkProbeCount counts the leading zeros of the next chunk size that have been written as probes.
	chunkProbeCount uint8
	resetsOnClose   bool
}

// requestFlags are the properties of the current request that its response depends on.
type requestFlags struct {
	isHTTP10         bool
	isHead           bool
	isLast           bool // the client sends no request after it
	awaitsContinue   bool
	hasBodyBegun     bool
	closesConnection bool
}

// attach puts the connection on a worker's loop. conn is nil if that failed.
func (c *connection) attach(owner *worker, conn *reactor.Conn) {
	if conn == nil {
		c.projectCharge.Release()
		c.sessions.Close()
		owner.server.config.OnClosed()
		return
	}
	c.worker, c.conn = owner, conn
	owner.Connections[c] = struct{}{}
	c.startIdleTimer()
}

func (c *connection) detach() {
	c.state = stateDetached
	c.worker.Loop.StopTimer(&c.timer)
	delete(c.worker.Connections, c)
}

func (c *connection) startTimer(timeout time.Duration) {
	c.worker.Loop.StartTimer(&c.timer, timeout, c)
}

func (c *connection) startIdleTimer() {
	c.idleTime = c.worker.Loop.Now()
	switch server := c.worker.server; {
	case server.IsDraining():
		c.startTimer(drainIdleTimeout)
	case c.state == stateNew:
		c.startTimer(min(firstRequestTimeout, server.config.IdleTimeout))
	default:
		c.startTimer(server.config.IdleTimeout)
	}
}

func (c *connection) startLingerTimer() {
	c.startTimer(c.worker.server.closer.ComputeTimeout(c.conn, &c.lingerDeadline))
}

func (c *connection) OnTimer() {
	switch c.state {
	case stateNew, stateIdle, stateDiscardingBody:
		c.closeGracefully(false)
	case statePartialHead:
		c.refuseRequest(nil, rewrite.NewInvalidRequest(http.StatusRequestTimeout,
			"the request head was not complete within the header timeout of "+c.worker.server.config.HeaderTimeout.String()))
	case stateAwaitingResponse:
		c.writeProbe()
	case stateResponding:
		c.checkHalfClosedClient()
	case stateUploading:
		if c.isBodyWithheld() {
			c.exchange.Cancel()
			c.closeGracefully(false)
		}
	}
}

func (c *connection) OnDrained() {
	if c.unconsumedBytes > 0 {
		c.exchange.Consume(int(c.unconsumedBytes))
		c.unconsumedBytes = 0
	}
	switch c.state {
	case stateIdle:
		c.conn.ResumeRead()
	case stateResponding:
		c.extendHalfCloseTimer()
	case stateUploading:
		c.restartWithheldBodyTimer()
	case stateDiscardingBody:
		c.startLingerTimer()
	}
}

func (c *connection) OnEOF() {
	switch c.isEOF = true; {
	case c.state == stateTunnel:
		c.exchange.EndBody(nil)
	case !c.exchange.IsActive():
		c.closeGracefully(false)
	case !c.body.IsDone():
		c.exchange.RejectBody(rewrite.NewInvalidRequest(http.StatusBadRequest, "the connection ended before the request body did"))
	default:
		c.OnHangup()
	}
}

func (c *connection) OnError(error) { c.abort() }

// closeGracefully closes the connection after its output. If expectsInput, it
// also waits for the client's FIN.
func (c *connection) closeGracefully(expectsInput bool) {
	var onSent func()
	if c.resetsOnClose {
		onSent = func() { c.setResetOnClose(false) }
	}
	c.finishUpload()
	c.sessions.Close()
	c.detach()
	c.worker.server.closer.Close(c.conn, c.projectCharge.TransferOwnership(), expectsInput && !c.isEOF, onSent)
}

// abort resets the connection, unless it is closed already, and releases everything.
// The reset waits for a pipelining client that has yet to receive the previous response.
func (c *connection) abort() {
	c.invalidateChunkProbes()
	if c.responseOffset > 0 && linger.HasUnacknowledgedBytesBefore(c.conn, c.responseOffset) {
		c.exchange.Cancel()
		c.finishUpload()
		c.sessions.Close()
		c.detach()
		c.worker.server.closer.AbortAfterOutput(c.conn, c.projectCharge.TransferOwnership())
		return
	}
	c.conn.Abort()
	c.exchange.Cancel()
	c.releaseCharges()
	c.detach()
	c.worker.server.config.OnClosed()
}

func (c *connection) releaseCharges() {
	c.finishUpload()
	c.sessions.Close()
	c.projectCharge.Release()
}

func (c *connection) writeString(text string) { copy(c.conn.Extend(len(text)), text) }
