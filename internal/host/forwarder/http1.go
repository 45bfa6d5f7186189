package forwarder

import (
	"errors"
	"io"
	"net/http"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// An app with one thread for each connection cannot serve a new connection while
// idle ones occupy its threads. So while a connection beyond the endpoint's
// provenCapacity has no answer, idle connections are shed at these intervals.
const (
	minShedInterval = 10 * time.Millisecond
	maxShedInterval = 250 * time.Millisecond
	maxShedDelay    = time.Second
)

var (
	errUnrequestedUpgrade = errors.New("status 101 answers a request without Upgrade")
	errUnrequestedOutput  = errors.New("app sent bytes before the request")
	errCrashed            = errors.New("app exited during a close-delimited response")
)

type responsePhase uint8

const (
	phaseUnrequested responsePhase = iota // the request head has not been written
	phaseHead                             // before the final response head
	phaseBody
)

// appConn is an HTTP/1.1 connection to an instance. It is either the upstream
// of one exchange or in its pool.
type appConn struct {
	pool         *idlePool
	conn         *reactor.Conn
	shedTimer    reactor.Timer
	idleSince    time.Duration // the time of the dial, until the first exchange completes
	wasKeptAlive bool
	isClosed     bool
	http1Relay
}

// http1Relay is the state of a connection's current exchange.
type http1Relay struct {
	exchange         *exchange // nil while the connection is idle
	body             http1.BodyDecoder
	unconsumedBytes  int32 // request bytes in the connection's output buffer
	partialHeadBytes int32
	phase            responsePhase
	framing          session.BodyFraming
	isHeadMethod     bool
	hasRequestEnded  bool
	isAcknowledging  bool
	mustClose        bool
}

func dialApp(pool *idlePool) (*appConn, error) {
	loop, endpoint := pool.worker.loop, pool.endpoint
	fd, err := endpoint.instance.Connect()
	if err != nil {
		return nil, err
	}
	connection := &appConn{pool: pool, idleSince: loop.Now()}
	if connection.conn, err = loop.Adopt(fd, connection); err != nil {
		return nil, err
	}
	connection.conn.DeferErrorUntilRead()
	pool.worker.dialCount.Add(1)
	switch capacity := endpoint.provenCapacity.Load(); {
	case endpoint.openCount.Add(1) <= max(capacity, 1):
	case capacity > 1: // an app that is not single-threaded is more likely just slow
		loop.StartTimer(&connection.shedTimer, maxShedInterval, connection)
	default:
		loop.StartTimer(&connection.shedTimer, minShedInterval, connection)
	}
	return connection, nil
}

func (c *appConn) OnTimer() {
	loop, endpoint := c.pool.worker.loop, c.pool.endpoint
	if endpoint.openCount.Load() > max(endpoint.provenCapacity.Load(), 1) {
		// If kept-alive connections take as long, the cause is a lack of CPU, which new connections would worsen.
		if endpoint.provenCapacity.Load() <= 1 || loop.Now()-c.idleSince >= min(2*time.Duration(endpoint.slowResponseTime.Load()), maxShedDelay) {
			endpoint.shedIdleConnections()
		}
		loop.StartTimer(&c.shedTimer, min(loop.Now()-c.idleSince, maxShedInterval), c)
	}
}

func (c *appConn) begin(owner *exchange) {
	c.http1Relay = http1Relay{exchange: owner}
	c.conn.ClearSent()
}

func (c *appConn) sendHead(head *session.RequestHead) {
	c.phase, c.framing, c.isHeadMethod = phaseHead, head.Framing, head.IsHeadMethod
	c.hasRequestEnded = head.Framing == session.BodyNone
	c.conn.Write(head.Text)
}

func (c *appConn) sendData(data []byte) {
	c.unconsumedBytes += int32(len(data))
	if c.framing != session.BodyChunked {
		c.conn.Write(data)
	} else if len(data) > 0 {
		c.conn.Write(http1.AppendChunkSize(c.pool.worker.scratch[:0], len(data)))
		c.conn.Write(data)
		c.conn.Write([]byte("\r\n"))
	}
}

func (c *appConn) sendEnd(trailers []byte) {
	c.hasRequestEnded = true
	switch c.framing {
	case session.BodyChunked:
		c.conn.Write(http1.AppendLastChunk(c.pool.worker.scratch[:0], trailers))
	case session.BodyUpgrade:
		c.conn.CloseWrite()
	}
}

func (c *appConn) resumeResponse() { c.conn.ResumeRead() }

func (c *appConn) OnDrained() {
	if c.unconsumedBytes > 0 {
		c.exchange.stream.Consume(int(c.unconsumedBytes))
		c.unconsumedBytes = 0
	}
}

func (c *appConn) OnData(data []byte) (consumed int) {
	c.pool.worker.loop.StopTimer(&c.shedTimer)
	if c.phase == phaseUnrequested {
		c.OnError(errUnrequestedOutput)
		return len(data)
	}
	for c.phase == phaseHead {
		headLength, err := c.forwardHead(data[consumed:])
		if err != nil {
			c.exchange.failInstance(err)
			return len(data)
		}
		if headLength == 0 {
			c.acknowledgeInput()
			return consumed
		}
		consumed += headLength
	}
	for consumed < len(data) && !c.body.IsDone() {
		payload, length, err := c.body.Decode(data[consumed:])
		if err != nil {
			c.exchange.failInstance(err)
			return len(data)
		}
		if consumed += length; len(payload) > 0 && !c.exchange.stream.Write(payload) {
			c.conn.PauseRead()
		}
	}
	if c.body.IsDone() {
		c.mustClose = c.mustClose || consumed < len(data)
		c.completeExchange()
	} else {
		c.acknowledgeInput()
	}
	return len(data)
}

// acknowledgeInput ends delayed acknowledgements for an unfinished response. An
// app that uses Nagle's algorithm would otherwise send the rest 40 ms late.
func (c *appConn) acknowledgeInput() {
	if !c.isAcknowledging {
		c.isAcknowledging = true
		_ = syscall.SetsockoptInt(c.conn.FD(), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1) // fails if the socket is not TCP
	}
}

// forwardHead returns the length of the head at the start of data, or zero if it is incomplete.
func (c *appConn) forwardHead(data []byte) (length int, err error) {
	worker := c.pool.worker
	response := &worker.response
	if c.partialHeadBytes == 0 || http1.NeedsParse(data, int(c.partialHeadBytes)) {
		length, err = response.Parse(data)
	}
	if length == 0 {
		c.partialHeadBytes = int32(len(data))
		return 0, err
	}
	c.partialHeadBytes = 0
	if response.Status == http.StatusSwitchingProtocols && c.framing != session.BodyUpgrade {
		return 0, errUnrequestedUpgrade
	}
	head := formatResponseHead(worker.scratch[:0], response, c.isHeadMethod)
	worker.scratch = head.Text
	if !response.IsInterim() {
		if c.wasKeptAlive {
			c.pool.endpoint.recordResponseTime(worker.loop.Now() - c.exchange.startTime)
		}
		c.phase, c.body = phaseBody, response.NewBodyDecoder(c.isHeadMethod)
		// An app that wrongly sends a body where none is allowed would corrupt the next response.
		maySendStrayBody := c.isHeadMethod || c.body.IsDone() && (response.Chunked || response.ContentLength > 0)
		c.mustClose = response.Close || c.body.IsCloseDelimited() || c.framing == session.BodyUpgrade || maySendStrayBody
	}
	if err := c.exchange.forwardHead(&head); err != nil {
		return 0, err
	}
	return length, nil
}

func (c *appConn) completeExchange() {
	finished, trailers := c.exchange, c.body.Trailers()
	isReusable := c.hasRequestEnded && !c.mustClose && !c.conn.HasPendingInput()
	c.http1Relay = http1Relay{}
	switch {
	case c.conn.Buffered() > 0:
		c.abort()
	case isReusable:
		c.markKeptAlive()
		c.conn.ResumeRead()
		c.pool.putConnection(c)
	default:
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

func (c *appConn) OnHangup() {}

func (c *appConn) OnEOF() {
	if !c.body.IsCloseDelimited() {
		c.OnError(io.ErrUnexpectedEOF)
		return
	}
	c.conn.SetHandler(reactor.NopHandler{})
	// The kernel closes a dead process's sockets with the same FIN that ends a whole body.
	current, instance := c.exchange, c.pool.endpoint.instance
	go func() {
		if instance.IsCrashing() {
			current.postToLoop(func() { current.failInstance(errCrashed) })
		} else {
			current.postToLoop(c.completeExchange)
		}
	}()
}

func (c *appConn) OnError(err error) {
	switch {
	case c.exchange == nil:
		c.pool.discardConnection(c)
	case c.body.IsCloseDelimited() && errors.Is(err, syscall.EPIPE):
		c.OnEOF() // the app's FIN came first, and the reset only answers a later write
	case c.conn.HasSent():
		c.abort()
		c.exchange.failConnection(err)
	case c.wasKeptAlive:
		c.exchange.reject(OutcomeCanceled, failure.Unavailable, session.RetryHere)
	default:
		c.exchange.rejectUnconnected(err)
	}
}

func (c *appConn) abort() {
	c.conn.Abort()
	c.close()
}

func (c *appConn) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.conn.Close()
	c.pool.worker.loop.StopTimer(&c.shedTimer)
	c.pool.endpoint.openCount.Add(-1)
	if c.wasKeptAlive {
		c.pool.endpoint.keptAliveCount.Add(-1)
	}
}
