package dispatch

import (
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/transport/session"
)

// maxClientSessionCount bounds the memory of a connection that reaches many hosts. An
// earlier report to the oldest session only makes the client's next request there dial.
const maxClientSessionCount = 64

// ClientSessions records the sessions whose hosts may keep app connections for one client
// connection. The zero value is empty. It is safe for concurrent use.
type ClientSessions struct {
	mutex              sync.Mutex
	clientConnectionID uint64
	sessions           []*session.Client
	isClosed           bool
}

// add returns the session.Acquire.ClientConnectionID for a request on used.
func (c *ClientSessions) add(used *session.Client, clientConnectionID uint64) uint64 {
	if clientConnectionID == 0 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed { // The request is on another loop, and its cancellation is on its way.
		return 0
	}
	if !slices.Contains(c.sessions, used) {
		if len(c.sessions) == maxClientSessionCount {
			reportClientClosed(c.sessions[0], clientConnectionID)
			c.sessions = slices.Delete(c.sessions, 0, 1)
		}
		c.clientConnectionID, c.sessions = clientConnectionID, append(c.sessions, used)
	}
	return clientConnectionID
}

// Close tells the hosts that the client connection has ended. It must follow the cancellation of its exchanges.
func (c *ClientSessions) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, used := range c.sessions {
		reportClientClosed(used, c.clientConnectionID)
	}
	c.sessions, c.isClosed = nil, true
}

func reportClientClosed(used *session.Client, clientConnectionID uint64) {
	used.Loop().Post(func() { used.ReportClientClosed(clientConnectionID) })
}
