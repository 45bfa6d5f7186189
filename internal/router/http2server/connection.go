package http2server

import (
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/quota"
)

type connectionState uint8

const (
	stateAwaitingPreface connectionState = iota
	stateAwaitingSettings
	stateOpen
	stateClosed // no stream remains, and the socket is closed or belongs to package linger
)

// connection is one client connection. It implements reactor.Handler. Except for
// mailbox, sessions and the constant peer, it belongs to the loop of its worker.
type connection struct {
	worker  *worker
	conn    *reactor.Conn
	peer    rewrite.Peer
	mailbox mailbox
	// idleTimer runs while there is no stream, and headTimer while the preface or a field block is incomplete.
	idleTimer, headTimer, goAwayTimer reactor.Timer

	decoder    *hpack.Decoder
	encoder    *hpack.Encoder // writes to fieldBlock
	fieldBlock fieldBlock

	streams          map[uint32]*stream
	lastStreamID     uint32
	maxResetStreamID uint32        // of the resets that the router has sent
	resetLimiter     *rate.Limiter // nil until the client causes a reset

	// projectCharge is held from the first request for a service on.
	projectCharge quota.Charge
	idleTime      time.Duration // when the connection last became idle

	sessions dispatch.ClientSessions
	pins     dispatch.Pins
	// pinningServices each have a first stream without a lease, for which waitingStreams wait.
	pinningServices []string
	waitingStreams  []*stream

	receiveWindow                 receiveWindow
	sendWindow, initialSendWindow int64
	// sendQueue holds the streams that wait for sendWindow or for the socket, in round-robin order.
	sendQueue []*stream
	backlog   backlog

	// The last selectionCount streams all selected selectedLoop.
	selectedLoop   *reactor.Loop
	selectionCount int

	state        connectionState
	goAway       goAwayPhase
	goAwayDefect goAwayDefect
	// deferringStreamID is lastStreamID as it was at the start of goAwayDeferred.
	deferringStreamID uint32
}

// getFramer returns a framer that writes to c. Its writes go to memory, and fail only for invalid arguments.
func (c *connection) getFramer() *http2.Framer {
	c.worker.output = c.conn
	return c.worker.framer
}

// attach registers the connection with its worker, and starts its timers there.
func (c *connection) attach() {
	c.worker.Connections[c] = struct{}{}
	c.mailbox.setLoop(c.worker.Loop)
	if c.state == stateAwaitingPreface {
		c.startHeadTimer()
	}
	for _, open := range c.streams {
		open.startTimer()
	}
	c.updateBacklogTimer()
	if c.goAway == goAwayAnnounced {
		c.startGoAwayTimer()
	}
	if c.worker.server.IsDraining() {
		c.announceGoAway()
	}
	c.checkIdle()
}

func (c *connection) detach() {
	delete(c.worker.Connections, c)
	c.mailbox.setLoop(nil)
	c.worker.Loop.StopTimer(&c.idleTimer)
	c.worker.Loop.StopTimer(&c.headTimer)
	c.worker.Loop.StopTimer(&c.goAwayTimer)
	c.worker.Loop.StopTimer(&c.backlog.timer)
	for _, open := range c.streams {
		c.worker.Loop.StopTimer(&open.timer)
	}
}

// startHeadTimer limits the whole connection: no other frame may interrupt a
// field block, so its stream cannot be refused alone. It therefore waits for the open streams.
func (c *connection) startHeadTimer() {
	if !c.headTimer.IsActive() {
		c.worker.Loop.StartTimer(&c.headTimer, c.worker.server.config.HeaderTimeout, reactor.TimerFunc(func() {
			if len(c.streams) > 0 {
				c.startHeadTimer()
				return
			}
			c.writeFinalGoAway(http2.ErrCodeProtocol)
			c.close(false)
		}))
	}
}

// checkIdle closes a connection without streams after the final GOAWAY, which follows the idle timeout at the latest.
func (c *connection) checkIdle() {
	switch {
	case len(c.streams) > 0 || c.state == stateClosed:
	case c.goAway == goAwayFinal:
		c.close(true)
	case c.goAway == goAwayDeferred:
		c.announceGoAway()
	case c.goAwayDefect == defectDropsUnreadData:
		c.startIdleTimer(c.worker.server.config.UnreadResponseTimeout)
	default:
		c.startIdleTimer(c.worker.server.config.IdleTimeout)
	}
}

func (c *connection) startIdleTimer(timeout time.Duration) {
	c.idleTime = c.worker.Loop.Now()
	c.worker.Loop.StartTimer(&c.idleTimer, timeout, c)
}

func (c *connection) OnTimer() { c.announceGoAway() }

func (c *connection) writeReset(streamID uint32, code http2.ErrCode) {
	c.maxResetStreamID = max(c.maxResetStreamID, streamID)
	_ = c.getFramer().WriteRSTStream(streamID, code)
}

func (c *connection) OnDrained() {
	c.conn.ResumeRead()
	c.sendQueuedData()
}

func (c *connection) OnEOF() { c.close(false) }

func (c *connection) OnHangup() { c.close(false) }

func (c *connection) OnError(error) { c.close(false) }

// close cancels the open streams. If expectsInput, the socket stays open until the client's FIN.
func (c *connection) close(expectsInput bool) {
	c.detach()
	projectCharge := c.projectCharge.TransferOwnership()
	c.cancelStreams()
	c.worker.server.closer.Close(c.conn, projectCharge, expectsInput, nil)
}

func (c *connection) cancelStreams() {
	c.state = stateClosed
	c.projectCharge.Release()
	for _, open := range c.streams {
		open.close()
	}
	c.sessions.Close()
}
