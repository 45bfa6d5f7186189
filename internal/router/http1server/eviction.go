package http1server

import (
	"time"

	"cirrus.example/cirrus/internal/router/eviction"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// AppendIdleConnections appends the connections of loop that have no request. It must be called on loop.
func (s *Server) AppendIdleConnections(idle []eviction.IdleConnection, loop *reactor.Loop) []eviction.IdleConnection {
	return eviction.AppendIdle(idle, s.workers[loop.Index()].connections, loop.Index())
}

func (c *connection) GetIdleTime() (idleTime time.Duration, isIdle bool) {
	return c.idleTime, (c.state == stateNew || c.state == stateIdle || c.state == statePartialHead) && c.conn.Buffered() == 0
}

func (c *connection) GetProject() string { return c.projectCharge.GetProject() }

func (c *connection) Evict() { c.closeGracefully(false) }
