package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// answeredUploadTimeout is how long an app that has answered may take to read the
// buffered end of the request, once the client has finished.
const answeredUploadTimeout = 30 * time.Second

// endResponseEarly ends the response and keeps the lease, since the app may still read the request body.
func (e *exchange) endResponseEarly(trailers []byte) {
	e.hasEndedEarly = true
	e.stream.EndEarly(trailers)
}

// lingeringConn keeps an HTTP/2 connection open after an answered upload. A server
// discards the body that it has buffered for its handler when the connection closes.
type lingeringConn struct {
	reactor.NopHandler
	worker *worker
	conn   *reactor.Conn
	timer  reactor.Timer
}

// startLingering leaves at least half of maxIdleConnections to the pools.
func (c *appConn) startLingering() {
	if worker := c.pool.worker; worker.idleCount.Load() < maxIdleConnections/2 && !c.conn.IsClosed() {
		lingering := &lingeringConn{worker: worker, conn: c.detachSocket()}
		lingering.conn.SetHandler(lingering)
		worker.idleCount.Add(1)
		worker.loop.StartTimer(&lingering.timer, answeredUploadTimeout, reactor.TimerFunc(lingering.OnEOF))
	}
}

func (l *lingeringConn) OnError(error) { l.OnEOF() }

func (l *lingeringConn) OnEOF() {
	l.worker.idleCount.Add(-1)
	l.worker.loop.StopTimer(&l.timer)
	l.conn.Close()
}
