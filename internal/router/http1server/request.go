package http1server

import (
	"bytes"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// maxPipelinedOutput is the unsent output above which the next request waits.
const maxPipelinedOutput = 64 << 10

var http2Preface = []byte("PRI * HTTP/2.0\r\n")

func (c *connection) OnData(data []byte) (consumed int) {
	for consumed < len(data) {
		// A count of zero means that c waits, or now belongs to another loop.
		byteCount := c.consumeInput(data[consumed:])
		if byteCount == 0 {
			break
		}
		consumed += byteCount
	}
	return consumed
}

func (c *connection) consumeInput(data []byte) int {
	switch {
	case c.state == stateDetached:
		return 0
	case !c.body.IsDone():
		return c.readBody(data)
	case c.exchange.IsActive() || c.conn.Buffered() > maxPipelinedOutput:
		c.conn.PauseRead()
		return 0
	case c.state == stateIdle && string(data) == "\r\n": // some clients send it after a body
		return len(data)
	}
	return c.readHead(data)
}

func (c *connection) readHead(data []byte) int {
	if !c.hasRequests && !c.peer.IsTLS && bytes.HasPrefix(data, http2Preface) {
		c.switchToHTTP2()
		return 0
	}
	request := &c.worker.Request
	var headLength int
	if c.state != statePartialHead || http1.NeedsParse(data, int(c.partialHeadLength)) {
		var err error
		if headLength, err = request.Parse(data); err != nil {
			c.refuseRequest(nil, rewrite.DescribeParseError(err))
			return len(data)
		}
	}
	if headLength == 0 {
		if c.partialHeadLength = int32(len(data)); c.state != statePartialHead {
			c.state = statePartialHead
			c.startTimer(c.worker.server.config.HeaderTimeout)
		}
		return 0
	}
	if refusal := rewrite.CheckMaxForwards(request); refusal != nil {
		c.refuseRequest(request, *refusal)
		return len(data)
	}
	if c.authority != string(request.Host) {
		c.authority = string(request.Host)
		c.hostName = routing.NormalizeHost(c.authority)
	}
	route := c.worker.Dispatcher.Resolve(c.hostName)
	if target := c.worker.Dispatcher.SelectDispatcher(route.Service, c.peer.PlacementKey); target != c.worker.Dispatcher && !c.hasMoved {
		c.moveTo(target.GetLoop())
		return 0
	}
	return headLength + c.startExchange(request, route, data[headLength:])
}

// startExchange returns how many bytes of input belong to the request's body.
func (c *connection) startExchange(request *http1.Request, route routing.Route, input []byte) int {
	c.worker.Loop.StopTimer(&c.timer)
	if c.hasRequests {
		c.responseOffset = c.conn.CountWrittenBytes()
	}
	c.state, c.hasRequests, c.hasMoved, c.lingerDeadline = stateAwaitingResponse, true, false, 0
	c.body = request.NewBodyDecoder()
	c.request = requestFlags{
		isHTTP10:       request.MinorVersion == 0,
		isHead:         request.IsHead(),
		isLast:         request.Close,
		awaitsContinue: request.ExpectContinue,
	}
	refusalCode := failure.None
	if !c.peer.IsPooling && !c.worker.server.config.ChargeConnection(&c.projectCharge, route.Service) {
		refusalCode, c.request.isLast = failure.QueueFull, true
	}
	pinning := dispatch.Pinning{Revision: c.pins.Get(route), Refusal: refusalCode}
	c.exchange.Begin(c.worker.Dispatcher, dispatch.Request{Head: request, Peer: &c.peer, Route: route, Sessions: &c.sessions, Pinning: pinning}, c)
	consumed := 0
	if request.HasBody() {
		consumed = c.readBody(input)
	}
	if c.exchange.IsActive() {
		c.exchange.Start()
	}
	return consumed
}

// isBodyWithheld reports whether the client may wait for a 100 response, and so send no body after a final one.
func (c *connection) isBodyWithheld() bool {
	return c.request.awaitsContinue && !c.request.hasBodyBegun && !c.body.IsDone()
}

func (c *connection) readBody(data []byte) (consumed int) {
	c.request.hasBodyBegun = c.request.hasBodyBegun || len(data) > 0
	for consumed < len(data) && !c.body.IsDone() {
		payload, byteCount, err := c.body.Decode(data[consumed:])
		consumed += byteCount
		switch {
		case err != nil && c.exchange.IsActive():
			c.exchange.RejectBody(rewrite.DescribeParseError(err))
			return len(data)
		case err != nil:
			c.closeGracefully(true)
			return len(data)
		case len(payload) > 0 && c.exchange.IsActive() && !c.exchange.WriteBody(payload):
			c.pauseUpload()
		}
	}
	c.countUploadedBytes(consumed)
	switch {
	case c.state == stateDiscardingBody:
		c.finishUpload()
		c.awaitNextRequest()
	case c.body.IsDone():
		c.finishUpload()
		c.exchange.EndBody(c.body.Trailers())
	}
	return consumed
}

func (c *connection) awaitNextRequest() {
	c.conn.ResumeRead()
	if c.body.IsDone() {
		c.state = stateIdle
		c.startIdleTimer()
	} else {
		c.state = stateDiscardingBody
		c.startLingerTimer()
	}
}

// moveTo transfers the connection to loop, which parses the request head again.
func (c *connection) moveTo(loop *reactor.Loop) {
	c.detach()
	target := c.worker.server.workers[loop.Index()]
	c.conn.MoveTo(loop, func(moved *reactor.Conn) {
		c.state, c.hasMoved = stateIdle, true
		c.attach(target, moved)
	})
}

// switchToHTTP2 hands the connection over after OnData, when it has retained the preface.
func (c *connection) switchToHTTP2() {
	c.worker.Loop.Defer(func() {
		if c.state != stateDetached {
			c.detach()
			c.worker.server.config.ServeHTTP2(c.conn, c.peer)
		}
	})
}
