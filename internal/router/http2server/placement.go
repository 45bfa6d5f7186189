package http2server

import (
	"sync"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// Each exchange runs on the loop that package dispatch selects for it, which costs
// least if that is its connection's loop. So a connection moves, with its open
// streams, once selectionsForMove consecutive streams have selected the same other loop.
const selectionsForMove = 4

func (c *connection) selectDispatcher(service string) *dispatch.Dispatcher {
	dispatcher := c.worker.Dispatcher.SelectDispatcher(service, c.peer.PlacementKey)
	switch loop := dispatcher.GetLoop(); c.selectedLoop {
	case nil: // most connections address one service
		c.selectedLoop, c.selectionCount = loop, selectionsForMove
	case loop:
		c.selectionCount++
	default:
		c.selectedLoop, c.selectionCount = loop, 1
	}
	return dispatcher
}

// followStreams moves the connection if that is due. The caller must not use c afterwards.
func (c *connection) followStreams() {
	if c.selectionCount < selectionsForMove || c.selectedLoop == c.worker.Loop {
		return
	}
	c.detach()
	for _, open := range c.streams {
		open.relay.makeRemote()
	}
	c.conn.MoveTo(c.selectedLoop, func(moved *reactor.Conn) {
		server := c.worker.server
		if moved == nil {
			c.cancelStreams()
			server.config.OnClosed()
			return
		}
		c.worker, c.conn = server.workers[moved.Loop().Index()], moved
		c.sendQueuedData() // an OnDrained during the move is lost
		if c.state != stateClosed {
			c.attach()
		}
	})
}

// mailbox runs tasks in order on whichever loop has the connection. It is safe for concurrent use.
type mailbox struct {
	mutex sync.Mutex
	loop  *reactor.Loop // nil during a move and after the close
	tasks []func()
}

func (m *mailbox) post(task func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.tasks = append(m.tasks, task); len(m.tasks) == 1 {
		m.scheduleLocked()
	}
}

func (m *mailbox) setLoop(loop *reactor.Loop) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.loop = loop
	m.scheduleLocked()
}

func (m *mailbox) scheduleLocked() {
	if loop := m.loop; loop != nil && len(m.tasks) > 0 {
		loop.Post(func() {
			for _, task := range m.takeTasks(loop) {
				task()
			}
		})
	}
}

// takeTasks returns nothing if the connection has left loop.
func (m *mailbox) takeTasks(loop *reactor.Loop) (tasks []func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.loop == loop {
		tasks, m.tasks = m.tasks, nil
	}
	return tasks
}
