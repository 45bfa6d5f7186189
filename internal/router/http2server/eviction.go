package http2server

import (
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/router/linger"
	"cirrus.example/cirrus/internal/router/quota"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// AppendIdleConnections appends the connections of loop that have no stream. It must be called on loop.
func (s *Server) AppendIdleConnections(idle []quota.IdleConnection, loop *reactor.Loop) []quota.IdleConnection {
	connections := s.workers[loop.Index()].connections
	for open := range connections {
		if !open.isIdle() {
			continue
		}
		idleTime := open.idleTime
		idle = append(idle, quota.IdleConnection{Project: open.projectCharge.GetProject(), IdleTime: idleTime, LoopIndex: loop.Index(), Close: func() {
			if _, isOnLoop := connections[open]; isOnLoop && open.isIdle() && open.idleTime == idleTime {
				open.writeFinalGoAway(http2.ErrCodeNo)
				open.close(false)
			}
		}})
	}
	return idle
}

// isIdle is false while the kernel still sends a response, since the client's next
// WINDOW_UPDATE would make a closed socket discard it.
func (c *connection) isIdle() bool { return len(c.streams) == 0 && linger.IsOutputAcknowledged(c.conn) }
