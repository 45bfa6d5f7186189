package session

import (
	"context"
	"crypto/tls"
	"iter"
	"net"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// ServerHandler receives the events of a Server.
type ServerHandler interface {
	// NewStreamHandler returns the handler of a new stream. Its OnAcquire follows at once.
	NewStreamHandler(stream *ServerStream) ServerStreamHandler
	// OnClientClosed reports the end of a client connection that has been an Acquire.ClientConnectionID.
	OnClientClosed(clientConnectionID uint64)
	// OnClosed is the last call. It follows OnReset of every open stream.
	OnClosed(err error)
}

// Server is a host's end of a session.
type Server struct {
	link
	handler            ServerHandler
	nextLoadReportTime time.Duration

	// Decoding reuses these, so that a frame allocates nothing.
	acquire Acquire
	head    RequestHead
}

// Accept performs the handshake on a connection from a router. It blocks, so it
// must not run on a loop. It closes conn on error.
func Accept(ctx context.Context, conn net.Conn, config *tls.Config, local Hello) (*Handshake, error) {
	return performHandshake(ctx, reactor.NewTLSServer(conn, config), local, 0)
}

// Serve starts the session of handshake on loop. It closes the connection on error.
func Serve(loop *reactor.Loop, handshake *Handshake, timeouts Timeouts, handler ServerHandler) (*Server, error) {
	server := &Server{handler: handler}
	server.initialize(loop, server, timeouts)
	if err := server.adopt(handshake); err != nil {
		return nil, err
	}
	return server, nil
}

// ListHandlers yields the handler of each open stream.
func (s *Server) ListHandlers() iter.Seq[BodyHandler] {
	return func(yield func(BodyHandler) bool) {
		for _, open := range s.streams {
			if !yield(open.handler) {
				return
			}
		}
	}
}

// Drain asks the router to send new streams elsewhere.
func (s *Server) Drain() { s.writeFrame(frameDrain, 0, nil, nil) }

// CloseWrite ends the session after the router has received every frame written so far.
func (s *Server) CloseWrite() {
	s.isWriteClosed = true
	s.conn.CloseWrite()
}

func (s *Server) handleFrame(received frame, target *stream) (ok bool) {
	switch {
	case received.kind == frameAcquire:
		if target != nil || received.streamID == 0 || !s.acquire.decode(received.payload) {
			return false
		}
		opened := new(stream)
		handler := s.handler.NewStreamHandler((*ServerStream)(opened))
		s.addStream(opened, received.streamID, handler)
		opened.acceptsHead = true
		handler.OnAcquire(&s.acquire)
	case received.kind == frameClientClosed:
		reader := payloadReader{rest: received.payload}
		clientConnectionID := reader.readUint()
		if reader.isMalformed {
			return false
		}
		s.handler.OnClientClosed(clientConnectionID)
	case target == nil:
	case received.kind == frameHead && target.acceptsHead && s.head.decode(received.payload):
		target.acceptsHead, target.acceptsData = false, s.head.Framing != BodyNone
		target.handler.(ServerStreamHandler).OnHead(&s.head)
	case received.kind == frameConfirm && target.isHeld:
		target.isHeld = false
		target.handler.(ServerStreamHandler).OnConfirm()
	case received.kind == frameEnd && target.acceptsData:
		target.acceptsData = false
		target.handler.OnEnd(received.payload)
	default:
		return false
	}
	return true
}

// handleInput tells a router that sends work to a busy loop to spread it over more sessions.
func (s *Server) handleInput() {
	const minReportedPercent = 30
	if percent := s.loop.GetImbalancedUtilization(); percent >= minReportedPercent && s.loop.Now() >= s.nextLoadReportTime {
		s.nextLoadReportTime = s.loop.Now() + reactor.BalanceInterval
		s.writeFrame(frameLoad, 0, append(s.scratch, byte(percent)), nil)
	}
}

func (s *Server) handleClose(err error, streams map[uint32]*stream) {
	for _, open := range streams {
		open.finishStream().OnReset(failure.HostLost)
		s.loop.RecordProgress()
	}
	s.handler.OnClosed(err)
}

// ServerStream is a host's end of a stream. Its methods do nothing once it has ended.
type ServerStream stream

// WriteLeased reports the lease. One without IsRestoring must precede WriteHead.
func (s *ServerStream) WriteLeased(leased *Leased) {
	(*stream)(s).writeFrame(frameLeased, leased.encode(s.link.scratch), nil)
}

// Hold promises that no byte reaches an instance before OnConfirm, which answers the final WriteLeased.
func (s *ServerStream) Hold() {
	s.isHeld = true
	(*stream)(s).writeFrame(frameHold, nil, nil)
}

// WriteHead sends an informational or the final response head.
func (s *ServerStream) WriteHead(head *ResponseHead) {
	(*stream)(s).writeFrame(frameHead, head.encodePrefix(s.link.scratch), head.Text)
}

// Write sends all of data. If it returns false, the caller must stop reading its source until OnWritable.
func (s *ServerStream) Write(data []byte) (mayContinue bool) { return (*stream)(s).Write(data) }

// Consume reports that byteCount bytes from OnData no longer occupy memory.
func (s *ServerStream) Consume(byteCount int) { (*stream)(s).Consume(byteCount) }

// End completes the response and ends the stream.
func (s *ServerStream) End(trailers []byte) {
	(*stream)(s).writeFrame(frameEnd, nil, trailers)
	(*stream)(s).finishStream()
}

// EndEarly completes the response and keeps the stream open for the request body. End must follow.
func (s *ServerStream) EndEarly(trailers []byte) {
	(*stream)(s).writeFrame(frameEarlyEnd, nil, trailers)
}

// WriteCause explains the Reset that follows.
func (s *ServerStream) WriteCause(cause string) {
	const maxCauseSize = 256
	(*stream)(s).writeFrame(frameCause, nil, []byte(cause[:min(len(cause), maxCauseSize)]))
}

// Reject ends a stream of which no byte has reached an instance.
func (s *ServerStream) Reject(rejection *Rejection) {
	(*stream)(s).writeFrame(frameRejected, rejection.encode(s.link.scratch), nil)
	(*stream)(s).finishStream()
}

// Reset ends a stream that failed after its request may have been delivered.
func (s *ServerStream) Reset(code failure.Code) { (*stream)(s).reset(code) }
