package session

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// congestionThreshold is the unsent output above which Write returns false on
// every stream. It limits the backlog that a new response queues behind.
const congestionThreshold = 256 << 10

// ErrClosed is the error of a session that this side closed.
var ErrClosed = errors.New("session was closed locally")

// linkOwner is the Client or Server that a link belongs to.
type linkOwner interface {
	// handleFrame handles a frame whose meaning depends on the side. target is
	// nil if the stream is not open.
	handleFrame(received frame, target *stream) (ok bool)
	handleInput()
	handleClose(err error, streams map[uint32]*stream)
}

// link is the part of a session that both sides share.
type link struct {
	loop    *reactor.Loop
	owner   linkOwner
	conn    *reactor.Conn  // nil while a Client connects
	unsent  reactor.Buffer // frames written while conn is nil
	streams map[uint32]*stream
	// congested lists the streams that wait for the connection to drain.
	congested     []*stream
	pongHandlers  []func() // one for each unanswered ping, oldest first
	scratch       []byte   // for encoding payloads
	lastInputTime time.Duration
	liveness      livenessMonitor
	isClosed      bool
	isWriteClosed bool
}

func (l *link) initialize(loop *reactor.Loop, owner linkOwner, timeouts Timeouts) {
	l.loop, l.owner, l.streams = loop, owner, map[uint32]*stream{}
	l.scratch = make([]byte, 0, 256)
	l.liveness = livenessMonitor{link: l, timeouts: timeouts.applyDefaults()}
}

func (l *link) adopt(handshake *Handshake) (err error) {
	if l.conn, err = l.loop.AdoptTLS(handshake.Conn, (*linkEvents)(l)); err == nil {
		configureSocket(l.conn.FD())
		l.loop.AddLagHandler((*linkEvents)(l))
	}
	return err
}

// Loop returns the loop that the session belongs to.
func (l *link) Loop() *reactor.Loop { return l.loop }

// StreamCount returns the number of open streams.
func (l *link) StreamCount() int { return len(l.streams) }

// Ping calls onPong, if not nil, once the peer has processed every frame written
// before this call. There is no call if the session closes first.
func (l *link) Ping(onPong func()) {
	l.pongHandlers = append(l.pongHandlers, onPong)
	l.writeFrame(framePing, 0, nil, nil)
	l.liveness.start()
}

// Close ends the session. The callbacks for its streams, and then OnClosed,
// follow later in this iteration.
func (l *link) Close() { l.closeWithError(ErrClosed) }

func (l *link) closeWithError(err error) {
	if l.isClosed {
		return
	}
	l.isClosed = true
	l.loop.RemoveLagHandler((*linkEvents)(l))
	l.loop.StopTimer(&l.liveness.timer)
	l.unsent.Reset()
	l.congested = nil
	switch {
	case l.conn == nil:
	case errors.Is(err, ErrClosed), errors.Is(err, io.EOF):
		l.conn.Close()
	default:
		l.conn.Abort()
	}
	l.loop.Defer(func() { l.owner.handleClose(err, l.streams) })
}

func (l *link) addStream(added *stream, streamID uint32, handler BodyHandler) {
	*added = stream{link: l, handler: handler, id: streamID, sendCredit: initialWindow, receiveWindow: initialWindow}
	l.streams[streamID] = added
	l.liveness.start()
}

// writeFrame writes one frame whose payload is prefix followed by suffix.
func (l *link) writeFrame(kind frameType, streamID uint32, prefix, suffix []byte) {
	payloadSize := len(prefix) + len(suffix)
	var output []byte
	switch {
	case l.isClosed, l.isWriteClosed:
		return
	case l.conn == nil:
		output = l.unsent.Extend(frameHeaderSize + payloadSize)
	default:
		output = l.conn.Extend(frameHeaderSize + payloadSize)
	}
	putFrameHeader(output, kind, streamID, payloadSize)
	copy(output[frameHeaderSize:], prefix)
	copy(output[frameHeaderSize+len(prefix):], suffix)
}

func (l *link) isCongested() bool {
	if l.conn == nil {
		return l.unsent.Len() > congestionThreshold
	}
	return l.conn.Buffered() > congestionThreshold
}

// dispatch applies one frame. A frame for a stream that this side has ended is
// dropped, because it may have been sent before the peer knew.
func (l *link) dispatch(received frame) (ok bool) {
	target := l.streams[received.streamID]
	if target != nil && target.hasFailed {
		return true
	}
	reader := payloadReader{rest: received.payload}
	switch received.kind {
	case framePing:
		l.writeFrame(framePong, 0, nil, nil)
	case framePong:
		if len(l.pongHandlers) == 0 {
			return false
		}
		onPong := l.pongHandlers[0]
		if l.pongHandlers = slices.Delete(l.pongHandlers, 0, 1); onPong != nil {
			onPong()
		}
	case frameData:
		if target != nil {
			return target.receiveData(received.payload)
		}
	case frameWindow:
		if credit := reader.readUint(); target != nil {
			target.sendCredit += int32(credit)
			target.resumeWriting()
		}
	case frameReset:
		if code := failure.Code(reader.readUint()); target != nil && !reader.isMalformed {
			target.finishStream().OnReset(code)
		}
	default:
		return l.owner.handleFrame(received, target)
	}
	return !reader.isMalformed
}

// linkEvents implements reactor.Handler without adding those methods to Client and Server.
type linkEvents link

func (e *linkEvents) OnData(data []byte) (consumed int) {
	l := (*link)(e)
	l.liveness.silentTickCount = 0
	if consumed = skipHeartbeats(data); consumed == len(data) {
		return consumed
	}
	l.lastInputTime = l.loop.Now()
	l.owner.handleInput()
	for !l.isClosed {
		received, size, err := parseFrame(data[consumed:])
		if size > 0 && !l.dispatch(received) {
			err = received.newViolation()
		}
		if err != nil {
			l.closeWithError(err)
		}
		if size == 0 {
			break
		}
		consumed += size
		l.loop.RecordProgress()
	}
	return consumed
}

func (e *linkEvents) OnDrained() {
	congested := e.congested
	e.congested = nil
	for _, waiting := range congested {
		waiting.isCongested = false
		waiting.resumeWriting()
	}
}

func (e *linkEvents) OnEOF()            { e.OnError(fmt.Errorf("peer closed the session: %w", io.EOF)) }
func (e *linkEvents) OnHangup()         {}
func (e *linkEvents) OnError(err error) { (*link)(e).closeWithError(err) }
