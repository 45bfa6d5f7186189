package http2server

import (
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// A response that has ended on its host holds no lease, so no cap bounds the part that its client has
// not read. That backlog is charged to the project. While a project exceeds its share, its connections
// run few streams at a time, and those that read next to nothing lose their backlog.

const (
	maxThrottledStreams = 16
	// minReadSize is what a client must read in each Config.BacklogInterval to count as reading.
	minReadSize = 16 << 10
)

// backlog is the state of one connection.
type backlog struct {
	// timer runs while size is positive or a stream waits.
	timer reactor.Timer
	// size is the sum of the streams' backlogSize.
	size int64
	// acknowledgedSize is the socket's count of acknowledged bytes at the start of
	// timer, and sentSize the payload of the DATA frames since then.
	acknowledgedSize, sentSize uint64
}

func (s *stream) getProject() string {
	project, _ := naming.SplitKey(s.route.Service)
	return project
}

func (s *stream) setBacklogSize(size int64) {
	if c, change := s.connection, size-s.backlogSize; change != 0 {
		c.worker.server.backlogs.AddUsage(s.getProject(), change)
		s.backlogSize, c.backlog.size = size, c.backlog.size+change
		c.updateBacklogTimer()
	}
}

func (s *stream) exceedsProjectBacklog() bool {
	return s.connection.worker.server.backlogs.IsExceeded(s.getProject())
}

// isThrottled is for a stream without an exchange. A pooling proxy's streams belong to unrelated clients.
func (s *stream) isThrottled() bool {
	c := s.connection
	runningCount := len(c.streams) - len(c.waitingStreams)
	if s.waitingHead == nil {
		runningCount-- // s itself
	}
	return runningCount >= maxThrottledStreams && !c.peer.IsPooling && s.exceedsProjectBacklog()
}

func (c *connection) updateBacklogTimer() {
	switch {
	case c.state == stateClosed || c.backlog.size == 0 && len(c.waitingStreams) == 0:
		c.worker.Loop.StopTimer(&c.backlog.timer)
	case !c.backlog.timer.IsActive():
		c.backlog.acknowledgedSize, c.backlog.sentSize = c.readAcknowledgedSize(), 0
		c.worker.Loop.StartTimer(&c.backlog.timer, c.worker.server.config.BacklogInterval, reactor.TimerFunc(c.checkBacklog))
	}
}

func (c *connection) readAcknowledgedSize() uint64 {
	info, err := unix.GetsockoptTCPInfo(c.conn.FD(), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil { // only for a closed socket
		return c.backlog.acknowledgedSize
	}
	return info.Bytes_acked
}

// isReading also asks the kernel, because a full socket on a slow path takes no data for long periods.
func (c *connection) isReading() bool {
	return c.backlog.sentSize >= minReadSize || c.conn.Buffered() > 0 && c.readAcknowledgedSize()-c.backlog.acknowledgedSize >= minReadSize
}

func (c *connection) checkBacklog() {
	isReading := c.isReading()
	for _, open := range c.streams {
		switch {
		case open.backlogSize > 0 && !isReading && open.exceedsProjectBacklog():
			open.reset(http2.ErrCodeCancel)
		case open.waitingHead != nil && !isReading && c.worker.Loop.Now()-open.arrivalTime >= policy.DefaultWaitTimeout && open.isThrottled():
			open.refusalCode = failure.QueueFull
		}
	}
	c.dispatchWaitingStreams()
	c.updateBacklogTimer()
}
