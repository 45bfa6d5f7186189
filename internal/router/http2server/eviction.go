package http2server

import (
	"time"

	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/router/linger"
)

// GetIdleTime reports false while the kernel still sends a response, since the client's next
// WINDOW_UPDATE would make a closed socket discard it.
func (c *connection) GetIdleTime() (idleTime time.Duration, isIdle bool) {
	return c.idleTime, len(c.streams) == 0 && linger.IsOutputAcknowledged(c.conn)
}

func (c *connection) GetProject() string { return c.projectCharge.GetProject() }

func (c *connection) Evict() {
	c.writeFinalGoAway(http2.ErrCodeNo)
	c.detach()
	c.cancelStreams()
	c.worker.server.closer.CloseNow(c.conn)
}
