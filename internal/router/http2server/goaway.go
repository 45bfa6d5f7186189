package http2server

import (
	"math"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// goAwayPhase is the progress of a graceful shutdown (RFC 9113, section 6.8).
type goAwayPhase uint8

const (
	goAwayNone goAwayPhase = iota
	// goAwayDeferred waits for the last stream of a client whose defect failsOpenStreams.
	goAwayDeferred
	// goAwayAnnounced follows a GOAWAY with the maximum stream ID, and a PING. Streams
	// that the client opened before it read them are still served. goAwayTimer runs.
	goAwayAnnounced
	// goAwayFinal follows the GOAWAY with the last stream ID. New streams are refused.
	goAwayFinal
)

// goAwayDefect is how a client loses responses at a graceful GOAWAY. The router avoids sending one to such a client.
type goAwayDefect uint8

const (
	defectNone goAwayDefect = iota
	// defectFailsOpenStreams is that of HttpClient in JDK 17 and of undici, which is also fetch() in Node.
	defectFailsOpenStreams
	// defectFailsEndedStreams is that of httpx, which also fails a stream whose end it reads together with the GOAWAY.
	defectFailsEndedStreams
	// defectDropsUnreadData is that of grpc-js: it fails a call whose messages it has received and not yet consumed.
	defectDropsUnreadData
)

func (d goAwayDefect) failsOpenStreams() bool {
	return d == defectFailsOpenStreams || d == defectFailsEndedStreams
}

// goAwayTimeout ends goAwayAnnounced if the client does not answer the PING.
const goAwayTimeout = 5 * time.Second

var goAwayPingData = [8]byte{'s', 'h', 'u', 't', 'd', 'o', 'w', 'n'}

// announceGoAway asks the client to open no more streams. The connection closes after its last one.
func (c *connection) announceGoAway() {
	switch {
	case c.goAway >= goAwayAnnounced:
	case c.goAwayDefect.failsOpenStreams() && len(c.streams) > 0:
		if c.goAway == goAwayNone {
			c.goAway, c.deferringStreamID = goAwayDeferred, c.lastStreamID
		}
	case c.goAwayDefect.failsOpenStreams():
		// An announcement would invite a request that the client then fails. The last
		// stream ID lets a version without the defect repeat it on a new connection.
		if c.goAwayDefect != defectFailsEndedStreams {
			c.writeFinalGoAway(http2.ErrCodeNo)
		}
		c.goAway = goAwayFinal // The timer closes the connection outside the caller.
		c.worker.Loop.StartTimer(&c.goAwayTimer, 0, reactor.TimerFunc(c.checkIdle))
	default:
		c.goAway = goAwayAnnounced
		_ = c.getFramer().WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		_ = c.getFramer().WritePing(false, goAwayPingData)
		c.startGoAwayTimer()
	}
}

// refusesNewRequests ends goAwayDeferred, which overlapping requests would prolong without a bound. A client that does
// not know of the shutdown has no other connection, so it is served while a stream from before the shutdown is open.
func (c *connection) refusesNewRequests() bool {
	if c.goAway != goAwayDeferred {
		return false
	}
	for streamID := range c.streams {
		if streamID <= c.deferringStreamID {
			return false
		}
	}
	return true
}

// detectGoAwayDefect ignores a pooling proxy, whose User-Agent fields are those of its own clients.
func (c *connection) detectGoAwayDefect(fields []hpack.HeaderField) {
	for _, field := range fields {
		switch {
		case field.Name != "user-agent" || c.peer.IsPooling:
		case strings.Contains(field.Value, "Java-http-client/"), field.Value == "undici", field.Value == "node":
			c.goAwayDefect = defectFailsOpenStreams
		case strings.Contains(field.Value, "python-httpx/"):
			c.goAwayDefect = defectFailsEndedStreams
		case strings.Contains(field.Value, "grpc-node-js/"):
			c.goAwayDefect = defectDropsUnreadData
		}
	}
}

func (c *connection) startGoAwayTimer() {
	c.worker.Loop.StartTimer(&c.goAwayTimer, goAwayTimeout, reactor.TimerFunc(c.finishGoAway))
}

// finishGoAway lets the open streams finish. The client may repeat any later one on a new connection.
func (c *connection) finishGoAway() {
	c.writeFinalGoAway(http2.ErrCodeNo)
	c.checkIdle()
}

func (c *connection) writeFinalGoAway(code http2.ErrCode) {
	if c.goAway != goAwayFinal {
		c.goAway = goAwayFinal
		c.worker.Loop.StopTimer(&c.goAwayTimer)
		_ = c.getFramer().WriteGoAway(c.lastStreamID, code, nil)
	}
}

func (c *connection) handlePing(frame *http2.PingFrame) {
	switch {
	case !frame.IsAck():
		_ = c.getFramer().WritePing(true, frame.Data)
	case c.goAway == goAwayAnnounced && frame.Data == goAwayPingData:
		c.finishGoAway()
	}
}
