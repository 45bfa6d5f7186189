package forwarder

import (
	"bytes"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// A server that closes after its response discards the part of a request body that it has not read from
// its socket. So a request with a body says "Connection: close" only if the read of its head returns all of it.
const (
	connectionCloseField = "Connection: close\r\n"
	// maxSmallRequestSize follows from the read size of Python's buffered sockets. Event loops read more.
	maxSmallRequestSize = 8<<10 - len(connectionCloseField)
	// smallBodyTimeout bounds the wait of a head for its body, which a client may withhold until the response.
	smallBodyTimeout = 50 * time.Millisecond
)

// announcesSmallBody reports whether a body follows head unprompted, and both fit maxSmallRequestSize.
func announcesSmallBody(head *session.RequestHead) (isSmall bool) {
	const lengthPrefix = "content-length:"
	if head.Framing != session.BodySized {
		return false
	}
	for line := range bytes.Lines(head.Text) {
		if http1.HasPrefixFold(line, "expect:") {
			return false
		}
		if http1.HasPrefixFold(line, lengthPrefix) {
			length, err := strconv.Atoi(string(bytes.TrimSpace(line[len(lengthPrefix):])))
			isSmall = err == nil && length <= maxSmallRequestSize-len(head.Text)
		}
	}
	return isSmall
}

// awaitSmallBody holds head until its body has arrived, if the request may then say "Connection: close".
func (e *exchange) awaitSmallBody(head *session.RequestHead) {
	if (e.endpoint == nil || e.endpoint.supportsConnectionClose()) && announcesSmallBody(head) {
		e.holdHead(head)
		e.early.isSmall, e.isAwaitingBody = true, true
		e.router.loop.StartTimer(&e.early.bodyTimer, e.router.smallBodyTimeout, reactor.TimerFunc(e.stopAwaitingBody))
	}
}

func (e *exchange) stopAwaitingBody() {
	wasDeliverable := e.canDeliver()
	e.isAwaitingBody = false
	if !wasDeliverable {
		e.startEarlyRequest()
	}
}

// hasWholeSmallRequest reports whether sendRequest passes the head and the whole body to the app in one write.
func (e *exchange) hasWholeSmallRequest() bool {
	return e.early != nil && e.early.isSmall && e.early.hasEnded
}

func (e *Endpoint) supportsConnectionClose() bool {
	return e.protocol == ProtocolHTTP1 && e.instance.SupportsConnectionClose()
}
