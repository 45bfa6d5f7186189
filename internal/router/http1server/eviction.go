package http1server

import (
	"time"
)

func (c *connection) GetIdleTime() (idleTime time.Duration, isIdle bool) {
	return c.idleTime, (c.state == stateNew || c.state == stateIdle || c.state == statePartialHead) && c.conn.Buffered() == 0
}

func (c *connection) GetProject() string { return c.projectCharge.GetProject() }

func (c *connection) Evict() {
	c.setResetOnClose(false)
	c.releaseCharges()
	c.detach()
	c.worker.server.closer.CloseNow(c.conn)
}
