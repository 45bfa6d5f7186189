package http1server

import (
	"net/http"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

func (*connection) OnPending(dispatch.HostWait) {}

func (c *connection) OnLeased() {
	c.pins.Add(&c.exchange)
	c.startUpload()
}

func (c *connection) OnRerouted(service string, missingRevision naming.Revision) {
	c.pins.RemoveRevision(service, missingRevision)
	c.exchange.Resume(dispatch.Pinning{Revision: c.pins.Get(routing.Route{Service: service})})
}

func (c *connection) OnWritable() { c.resumeUpload() }

func (c *connection) OnResponseHead(head *session.ResponseHead) {
	c.restartUploadTimer()
	switch {
	case head.Status == http.StatusSwitchingProtocols:
		c.writeHeadText(head.Text)
		c.startTunnel(head)
	case !head.IsInterim():
		c.writeHeadText(head.Text)
		c.writeFramingFields(head.BodyLength)
		c.extendHalfCloseTimer()
	case c.request.isHTTP10:
		return
	default:
		c.writeHeadText(head.Text)
		c.request.awaitsContinue = c.request.awaitsContinue && head.Status != http.StatusContinue
	}
	c.writeString("\r\n")
}

func (c *connection) writeHeadText(text []byte) {
	c.conn.Write(text[c.probeLength:])
	c.probeLength = 0
}

func (c *connection) startTunnel(head *session.ResponseHead) {
	c.state, c.framing, c.body = stateTunnel, framingIdentity, http1.NewCloseDelimitedDecoder()
	c.request.closesConnection = true
	// A WebSocket's missing close frame shows a truncation, and a reset could discard that frame.
	var response http1.Response
	_, err := response.Parse(slices.Concat(head.Text, []byte("\r\n")))
	if err != nil || !response.HasOnlyUpgradeProtocol(http1.UpgradeWebSocket) {
		c.setResetOnClose(true)
	}
	c.conn.ResumeRead()
	if c.isEOF {
		c.exchange.EndBody(nil)
	}
}

func (c *connection) writeFramingFields(bodyLength int64) {
	c.state, c.framing = stateResponding, framingIdentity
	switch {
	case bodyLength != session.UnknownLength:
	case c.request.isHTTP10:
		c.framing = framingCloseDelimited
		c.setResetOnClose(true)
	default:
		c.framing = framingChunked
		c.writeString("Transfer-Encoding: chunked\r\n")
	}
	if c.request.closesConnection = c.shouldCloseAfterResponse(); c.request.closesConnection {
		c.writeString("Connection: close\r\n")
	} else if c.request.isHTTP10 {
		c.writeString("Connection: keep-alive\r\n")
	}
}

func (c *connection) shouldCloseAfterResponse() bool {
	// A client that got no 100 response may or may not send its body.
	isBodyUncertain := c.request.awaitsContinue && !c.body.IsDone()
	return c.request.closesConnection || c.request.isLast || isBodyUncertain || c.framing == framingCloseDelimited ||
		c.exchange.ShouldClose() || c.pins.IsFull() || c.worker.server.IsDraining()
}

// setResetOnClose has the kernel reset the connection if this process dies. Its
// usual FIN would make a truncated close-delimited body or tunnel look complete.
func (c *connection) setResetOnClose(isEnabled bool) {
	c.resetsOnClose = isEnabled
	var linger unix.Linger
	if isEnabled {
		linger.Onoff = 1
	}
	_ = unix.SetsockoptLinger(c.conn.FD(), unix.SOL_SOCKET, unix.SO_LINGER, &linger) // fails only for a closed socket
}

func (c *connection) OnResponseData(data []byte) {
	if len(data) > 0 {
		c.chunkProbeCount = 0
	}
	c.extendHalfCloseTimer()
	c.restartUploadTimer()
	c.unconsumedBytes += int32(len(data))
	if c.framing != framingChunked {
		c.conn.Write(data)
	} else if len(data) > 0 {
		c.conn.Write(http1.AppendChunkSize(c.worker.Scratch, len(data)))
		c.conn.Write(data)
		c.writeString("\r\n")
	}
}

func (c *connection) writeLastChunk(trailers []byte) {
	c.chunkProbeCount = 0
	c.conn.Write(http1.AppendLastChunk(c.worker.Scratch, trailers))
}

func (c *connection) OnEarlyResponseEnd(trailers []byte) {
	switch c.framing {
	case framingChunked:
		c.writeLastChunk(trailers)
		c.framing = framingIdentity
	case framingCloseDelimited:
		c.conn.CloseWrite()
	}
	// A client may close as soon as it has the response, with its body still unread in the socket.
	// Its kernel forgets that socket after tcp_fin_timeout, and answers a keep-alive probe with a reset.
	c.state = stateUploading
	c.conn.DeferErrorUntilRead()
	c.restartWithheldBodyTimer()
}

func (c *connection) restartWithheldBodyTimer() {
	if c.isBodyWithheld() {
		c.startLingerTimer()
	} else {
		c.worker.Loop.StopTimer(&c.timer)
	}
}

func (c *connection) OnResponseEnd(trailers []byte) {
	c.finishUpload()
	c.conn.StopDeferringErrors()
	if c.framing == framingChunked {
		c.writeLastChunk(trailers)
	}
	c.unconsumedBytes = 0
	if c.request.closesConnection || c.isEOF {
		c.closeGracefully(!c.request.isLast || !c.body.IsDone() || c.conn.HasPendingInput())
	} else {
		c.awaitNextRequest()
	}
}

func (c *connection) OnAborted(*rewrite.Refusal) {
	// A client that saw no response byte on a reused connection would send its request again.
	c.conn.Flush()
	c.abort()
}

func (c *connection) OnRefused(refusal *rewrite.Refusal) {
	c.request.closesConnection = c.request.closesConnection || !c.body.IsDone()
	c.writeRefusal(refusal, c.exchange.GetID())
}

// refuseRequest answers a request that gets no exchange. request is nil if it could not be parsed.
func (c *connection) refuseRequest(request *http1.Request, refusal rewrite.Refusal) {
	id := c.worker.Dispatcher.RecordInvalidRequest(request, &c.peer, &refusal)
	c.request = requestFlags{closesConnection: true}
	c.writeRefusal(&refusal, &id)
}

func (c *connection) writeRefusal(refusal *rewrite.Refusal, id *session.RequestID) {
	head, body := refusal.Format(id)
	c.OnResponseHead(head)
	if !c.request.isHead {
		c.conn.Write(body)
	}
	c.OnResponseEnd(nil)
}
