package session

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// ClientConfig describes the session that Dial opens.
type ClientConfig struct {
	Address  string      // the host's session listener
	TLS      *tls.Config // must verify the host's name
	Hello    Hello
	Timeouts Timeouts
}

// ClientHandler receives the events of a Client.
type ClientHandler interface {
	// OnConnected precedes the first frame sent. If it calls Close, the open streams get OnRejected.
	OnConnected(host Hello)
	// OnSilent reports that a stream has no lease yet, and that the host has
	// answered nothing, not even a ping, for Timeouts.Silence. It ends nothing.
	OnSilent()
	// OnResponsive reports the first input after OnSilent.
	OnResponsive()
	// OnDrain reports that new streams should go elsewhere. Open ones continue.
	OnDrain()
	// OnClosed is the last call. It precedes the last callbacks of the open
	// streams, so that their retries do not choose this session.
	OnClosed(err error)
}

// Client is a router's end of a session.
type Client struct {
	link
	handler      ClientHandler
	cancelDial   context.CancelFunc
	lastStreamID uint32
	silence      silenceMonitor

	// Decoding reuses these, so that a frame allocates nothing.
	leased    Leased
	rejection Rejection
	head      ResponseHead
}

// Dial starts to connect and returns at once. Frames written meanwhile wait in
// memory; if the connection fails, their streams get OnRejected.
func Dial(loop *reactor.Loop, config ClientConfig, handler ClientHandler) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{handler: handler, cancelDial: cancel}
	client.initialize(loop, client, config.Timeouts)
	client.silence.client = client
	go func() {
		defer cancel()
		handshake, err := connect(ctx, config, loop.Index())
		if !loop.Post(func() { client.completeDial(handshake, err) }) && err == nil {
			_ = handshake.Conn.NetConn().Close()
		}
	}()
	return client
}

func connect(ctx context.Context, config ClientConfig, loopIndex int) (*Handshake, error) {
	dialer := net.Dialer{Timeout: config.Timeouts.applyDefaults().Unreachable}
	conn, err := dialer.DialContext(ctx, "tcp", config.Address)
	if err != nil {
		return nil, err
	}
	return performHandshake(ctx, reactor.NewTLSClient(conn, config.TLS), config.Hello, loopIndex)
}

func (c *Client) completeDial(handshake *Handshake, err error) {
	if err != nil {
		c.closeWithError(err)
		return
	}
	if !c.isClosed {
		c.handler.OnConnected(handshake.Peer)
	}
	if c.isClosed {
		_ = handshake.Conn.NetConn().Close()
		return
	}
	if err := c.adopt(handshake); err != nil {
		c.closeWithError(err)
		return
	}
	c.conn.Write(c.unsent.Bytes())
	c.unsent.Reset()
	c.lastInputTime = c.loop.Now()
	c.liveness.start()
	c.handleInput()
}

// IsConnected reports whether frames may have been sent. Until then, Close
// guarantees that no request was delivered.
func (c *Client) IsConnected() bool { return c.conn != nil }

// IsSilent reports whether the session is between OnSilent and OnResponsive.
func (c *Client) IsSilent() bool { return c.silence.state == silenceReported }

// Open starts a stream with an ACQUIRE frame.
func (c *Client) Open(acquire *Acquire, handler ClientStreamHandler) *ClientStream {
	opened := &stream{link: &c.link, handler: handler}
	if c.isClosed {
		c.loop.Defer(func() { rejectUnsent(opened) })
		return (*ClientStream)(opened)
	}
	for c.lastStreamID++; c.lastStreamID == 0 || c.streams[c.lastStreamID] != nil; {
		c.lastStreamID++
	}
	c.addStream(opened, c.lastStreamID, handler)
	opened.writeFrame(frameAcquire, acquire.encode(c.scratch), nil)
	c.silence.watch(opened, acquire.MayDeferLeased)
	return (*ClientStream)(opened)
}

// ReportClientClosed tells the host that no further Acquire has clientConnectionID.
func (c *Client) ReportClientClosed(clientConnectionID uint64) {
	c.writeFrame(frameClientClosed, 0, binary.AppendUvarint(c.scratch, clientConnectionID), nil)
}

func (c *Client) handleFrame(received frame, target *stream) (ok bool) {
	if received.kind == frameDrain {
		c.handler.OnDrain()
		return true
	}
	if received.kind == frameLoad && len(received.payload) == 1 {
		c.loop.ReportPeerUtilization(int(received.payload[0]))
		return true
	}
	if target == nil {
		return true
	}
	handler := target.handler.(ClientStreamHandler)
	switch {
	case received.kind == frameEnd && target.acceptsData:
		target.finishStream().OnEnd(received.payload)
	case received.kind == frameEarlyEnd && target.acceptsData:
		handler.OnEarlyEnd(received.payload)
	case received.kind == frameCause:
		handler.OnCause(string(received.payload))
	case target.acceptsData:
		return false
	case received.kind == frameLeased && c.leased.decode(received.payload):
		if !c.leased.IsPending() {
			c.silence.unwatch(target)
			if target.isHeld {
				target.isHeld = false
				target.writeFrame(frameConfirm, nil, nil)
			}
		}
		handler.OnLeased(&c.leased)
	case received.kind == frameHold && target.isAwaitingLease:
		target.isHeld = true
		handler.OnHold()
	case received.kind == frameRejected && c.rejection.decode(received.payload):
		target.finishStream()
		handler.OnRejected(&c.rejection)
	case received.kind == frameHead && !target.isAwaitingLease && c.head.decode(received.payload):
		target.acceptsData = !c.head.IsInterim()
		handler.OnHead(&c.head)
	default:
		return false
	}
	return true
}

func (c *Client) handleInput() { c.silence.recordInput() }

func (c *Client) handleClose(err error, streams map[uint32]*stream) {
	c.cancelDial()
	c.handler.OnClosed(err)
	for _, open := range streams {
		if c.IsConnected() {
			open.finishStream().OnReset(failure.HostLost)
		} else {
			rejectUnsent(open)
		}
	}
}

func rejectUnsent(unsent *stream) {
	if handler, ok := unsent.finishStream().(ClientStreamHandler); ok {
		handler.OnRejected(&Rejection{Code: failure.Unavailable, Retry: RetryElsewhere})
	}
}

// ClientStream is a router's end of a stream. Its methods do nothing once it has ended.
type ClientStream stream

// WriteHead sends the request head, before or after OnLeased. From then on the
// request may have been delivered, unless OnRejected follows.
func (s *ClientStream) WriteHead(head *RequestHead) {
	(*stream)(s).writeFrame(frameHead, head.encodePrefix(s.link.scratch), head.Text)
}

// Write sends all of data. If it returns false, the caller must stop reading its source until OnWritable.
func (s *ClientStream) Write(data []byte) (mayContinue bool) { return (*stream)(s).Write(data) }

// End completes the request body, or half-closes an upgraded connection.
func (s *ClientStream) End(trailers []byte) { (*stream)(s).writeFrame(frameEnd, nil, trailers) }

// Consume reports that byteCount bytes from OnData no longer occupy memory.
func (s *ClientStream) Consume(byteCount int) { (*stream)(s).Consume(byteCount) }

// Reset cancels the stream and releases its lease. No callback follows.
func (s *ClientStream) Reset() { (*stream)(s).reset(failure.None) }
