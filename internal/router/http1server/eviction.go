package http1server

import (
	"cirrus.example/cirrus/internal/router/quota"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// AppendIdleConnections appends the connections of loop that have no request. It must be called on loop.
func (s *Server) AppendIdleConnections(idle []quota.IdleConnection, loop *reactor.Loop) []quota.IdleConnection {
	connections := s.workers[loop.Index()].connections
	for open := range connections {
		if !open.isIdle() {
			continue
		}
		idleTime := open.idleTime
		idle = append(idle, quota.IdleConnection{Project: open.projectCharge.GetProject(), IdleTime: idleTime, LoopIndex: loop.Index(), Close: func() {
			if _, isOnLoop := connections[open]; isOnLoop && open.isIdle() && open.idleTime == idleTime {
				open.closeGracefully(false)
			}
		}})
	}
	return idle
}

func (c *connection) isIdle() bool {
	return (c.state == stateNew || c.state == stateIdle || c.state == statePartialHead) && c.conn.Buffered() == 0
}
