package forwarder

import (
	"errors"
	"net/http"
	"syscall"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

var (
	errUnrequestedUpgrade = errors.New("status 101 answers a request without Upgrade")
	errUnrequestedOutput  = errors.New("the app sent bytes before the request")
	errCrashed            = errors.New("the app exited during a close-delimited response")
	errClosedByApp        = errors.New("the app closed the connection")
)

type responsePhase uint8

const (
	phaseUnrequested responsePhase = iota // the request head has not been written
	phaseHead                             // before the final response head
	phaseBody
	phaseUpload // the response is complete, and the app may still read the request body
)

// http1Conn is an HTTP/1.1 upstream.
type http1Conn struct {
	appConn
	http1Relay
}

// http1Relay is the state of a connection's current exchange.
type http1Relay struct {
	body             http1.BodyDecoder
	webSocket        *webSocketScanner // nil unless the app has accepted a WebSocket
	partialHeadBytes int32
	phase            responsePhase
	framing          session.BodyFraming
	isHeadMethod     bool
	hasRequestEnded  bool
	isSuccessful     bool // the status is 2xx
	isAcknowledging  bool
	forbidsReuse     bool
	mustClose        bool
	hasAppClosed     bool
	isWriteClosed    bool
}

func newHTTP1Conn() *appConn {
	c := &http1Conn{}
	c.upstream = c
	return &c.appConn
}

func (c *http1Conn) beginExchange(owner *exchange) {
	c.exchange, owner.crashWatch = owner, c.pool.endpoint.instance.WatchForCrash(c.localAddress)
	c.conn.ClearSent()
}

func (c *http1Conn) sendHead(head *session.RequestHead) {
	c.phase, c.framing, c.isHeadMethod = phaseHead, head.Framing, head.IsHeadMethod
	c.hasRequestEnded = head.Framing == session.BodyNone
	c.conn.Write(head.Text)
}

func (c *http1Conn) sendData(data []byte) {
	c.unconsumedBytes += int32(len(data))
	if c.framing != session.BodyChunked {
		c.conn.Write(data)
	} else if len(data) > 0 {
		c.conn.Write(http1.AppendChunkSize(c.pool.worker.scratch[:0], len(data)))
		c.conn.Write(data)
		c.conn.Write([]byte("\r\n"))
	}
}

func (c *http1Conn) sendEnd(trailers []byte) {
	c.hasRequestEnded = true
	switch c.framing {
	case session.BodyChunked:
		c.conn.Write(http1.AppendLastChunk(c.pool.worker.scratch[:0], trailers))
	case session.BodyUpgrade:
		c.conn.CloseWrite()
	}
	c.finishIfUploaded()
}

func (c *http1Conn) resumeResponse() { c.conn.ResumeRead() }

func (c *http1Conn) abort() { c.reset() }

func (c *http1Conn) OnDrained() {
	c.consumeSentBytes()
	c.finishIfUploaded()
}

func (c *http1Conn) OnData(data []byte) (consumed int) {
	c.endStarvationCheck()
	switch c.phase {
	case phaseUnrequested:
		c.handleFailure(errUnrequestedOutput)
		return len(data)
	case phaseUpload:
		return len(data)
	}
	c.exchange.discardCopy()
	for c.phase == phaseHead {
		headLength, err := c.forwardHead(data[consumed:])
		if err != nil {
			c.exchange.failResponse(err)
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
			c.exchange.failResponse(err)
			return len(data)
		}
		c.webSocket.scanFrames(payload)
		if consumed += length; len(payload) > 0 && !c.exchange.stream.Write(payload) {
			c.conn.PauseRead()
		}
	}
	if c.body.IsDone() {
		c.mustClose = c.mustClose || consumed < len(data)
		c.endResponse()
	} else {
		c.acknowledgeInput()
	}
	return len(data)
}

func (c *http1Conn) acknowledgeInput() {
	if !c.isAcknowledging {
		c.isAcknowledging = true
		disableDelayedAcknowledgement(c.conn)
	}
}

// disableDelayedAcknowledgement is for an unfinished response. An app that uses
// Nagle's algorithm would otherwise send the rest 40 ms late.
func disableDelayedAcknowledgement(conn *reactor.Conn) {
	_ = syscall.SetsockoptInt(conn.FD(), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1) // fails if the socket is not TCP
}

// forwardHead returns the length of the head at the start of data, or zero if it is incomplete.
func (c *http1Conn) forwardHead(data []byte) (length int, err error) {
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
	head := c.exchange.formatResponseHead(worker.scratch[:0], response, c.isHeadMethod)
	worker.scratch = head.Text
	if !response.IsInterim() {
		c.beginBody(response)
	}
	if err := c.exchange.forwardHead(&head); err != nil {
		return 0, err
	}
	return length, nil
}

func (c *http1Conn) beginBody(response *http1.Response) {
	if response.Status == http.StatusServiceUnavailable && response.Close && !c.isKept {
		c.pool.endpoint.recordFailedRequest(c.describeLoss()) // That is how a server such as uvicorn refuses a connection.
	}
	c.phase, c.body = phaseBody, response.NewBodyDecoder(c.isHeadMethod)
	c.isSuccessful = response.Status < http.StatusMultipleChoices
	// A response body where none is allowed would corrupt the next response,
	// and a request body that the app has left unread would corrupt the next request.
	maySendStrayBody := c.isHeadMethod || c.body.IsDone() && (response.Chunked || response.ContentLength > 0)
	mayHaveUnreadBody := c.framing != session.BodyNone && !c.isSuccessful
	// A server such as uvicorn closes the connection after it has answered an exception.
	mayCloseUnannounced := response.Status >= http.StatusInternalServerError
	c.forbidsReuse = response.Close || maySendStrayBody || mayHaveUnreadBody || mayCloseUnannounced
	c.mustClose = c.body.IsCloseDelimited() || c.framing == session.BodyUpgrade
	switch {
	case !c.body.IsCloseDelimited():
		c.exchange.closeCrashWatch()
	case response.Status == http.StatusSwitchingProtocols && response.HasOnlyUpgradeProtocol(http1.UpgradeWebSocket):
		c.webSocket = new(webSocketScanner)
		c.exchange.crashWatch.Close() // The client sees a worker's crash from the missing close frame.
	default:
		c.exchange.crashWatch.BeginBody()
	}
}

func (c *http1Conn) isUploading() bool {
	hasBody := c.framing == session.BodySized || c.framing == session.BodyChunked
	return hasBody && (!c.hasRequestEnded || c.countUnreadBytes() > 0)
}

// countUnreadBytes includes both sockets' buffers, which the instance would lose if it were stopped as idle.
func (c *http1Conn) countUnreadBytes() int {
	unsentBytes, _ := unix.IoctlGetUint32(c.conn.FD(), unix.SIOCOUTQNSD) // a broken connection has no queues
	queuedBytes, err := c.pool.endpoint.instance.CountUnreadBytes(c.localAddress)
	if err != nil && c.hasRequestEnded && !c.hasAppClosed {
		// Only the app's close can show that it has finished, and it closes once it has read the FIN.
		queuedBytes = 1
		if !c.isWriteClosed {
			c.isWriteClosed = true
			c.conn.CloseWrite()
		}
	}
	return c.conn.Buffered() + int(unsentBytes) + queuedBytes
}

func (c *http1Conn) endUpload() { c.finishExchange(nil) }

func (c *http1Conn) endResponse() {
	if !c.isUploading() {
		c.finishExchange(c.body.Trailers())
		return
	}
	c.phase, c.forbidsReuse = phaseUpload, true
	c.exchange.endResponseEarly(c.body.Trailers())
	c.conn.ResumeRead()
}

func (c *http1Conn) finishIfUploaded() {
	if c.phase == phaseUpload && !c.isUploading() {
		c.finishExchange(nil)
	}
}

func (c *http1Conn) finishExchange(trailers []byte) {
	isIdle := c.hasRequestEnded && !c.hasAppClosed && !c.isWriteClosed && !c.conn.HasPendingInput() && c.conn.Buffered() == 0
	if c.mustClose || !isIdle || c.conn.IsClosed() {
		c.close()
	}
	isReusable := !c.forbidsReuse
	c.http1Relay = http1Relay{}
	c.completeExchange(trailers, isReusable)
}

func (c *http1Conn) OnHangup() {}

func (c *http1Conn) OnEOF() {
	c.hasAppClosed = true
	switch {
	case c.phase == phaseUpload && c.isSuccessful:
		// The app may have closed only its sending side. If not, the next write fails.
		c.finishIfUploaded()
	case c.phase == phaseUpload || c.webSocket.isComplete():
		c.finishExchange(nil)
	case c.body.IsCloseDelimited():
		c.endCloseDelimitedBody()
	default:
		c.handleFailure(errClosedByApp)
	}
}

// endCloseDelimitedBody checks for a crash, because the kernel closes a dead
// process's sockets with the same FIN that ends a whole body.
func (c *http1Conn) endCloseDelimitedBody() {
	c.conn.SetHandler(reactor.NopHandler{})
	c.exchange.checkForCrash(func(hasCrashed bool) {
		switch {
		case hasCrashed:
			c.exchange.failInstance(errCrashed)
		case c.isSuccessful && !c.conn.IsClosed():
			c.conn.SetHandler(c)
			c.consumeSentBytes()
			c.endResponse()
		default:
			c.finishExchange(nil)
		}
	})
}

func (c *http1Conn) OnError(err error) {
	switch {
	case c.phase == phaseUpload || c.webSocket.isComplete():
		c.finishExchange(nil)
	case c.body.IsCloseDelimited() && errors.Is(err, syscall.EPIPE):
		c.endCloseDelimitedBody() // the app's FIN came first, and the reset only answers a later write
	default:
		c.handleFailure(err)
	}
}
