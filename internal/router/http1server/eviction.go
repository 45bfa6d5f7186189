package http1server

import (
	"time"

	"cirrus.example/cirrus/internal/router/linger"
)

// GetIdleTime reports false while the kernel still sends a response, which a closed socket can lose.
func (c *connection) GetIdleTime() (idleTime time.Duration, isIdle bool) {
	return c.idleTime, (c.state == stateNew || c.state == stateIdle || c.state == statePartialHead) && linger.IsOutputAcknowledged(c.conn)
}

func (c *connection) GetProject() string { return c.projectCharge.GetProject() }

func (c *connection) Evict() {
	c.setResetOnClose(false)
	c.releaseCharges()
	c.detach()
	c.worker.server.closer.CloseNow(c.conn)
}
