package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// appCloseTimeout bounds the wait for the close that a complete HTTP/1 response has announced.
	appCloseTimeout = 5 * time.Second
	// stoppingLingerTimeout bounds the timeout of a lingeringConn once its instance stops, because a
	// server's shutdown may wait for the connection. It leaves half of the default shutdown timeout to the app.
	stoppingLingerTimeout = driver.DefaultGracePeriod / 2

	// maxLingeringConnections is the capacity that the services of a Server share, by the rule of package quota.
	maxLingeringConnections = 3072
)

// lingeringConn keeps a connection open after its exchange, until the app closes it. When the host closes first, a server
// cancels a handler that still runs, and an HTTP/2 server discards the request body that it has buffered for it.
type lingeringConn struct {
	reactor.NopHandler
	pool               *idlePool
	service            string
	conn               *reactor.Conn
	startTime, timeout time.Duration
	timer              reactor.Timer
}

// startLingering counts against maxIdleConnections, so that the pools yield, but is not limited by it.
func (c *appConn) startLingering(timeout time.Duration) {
	worker, service := c.pool.worker, c.exchange.service
	if !c.conn.IsClosed() && worker.lingeringQuota.TryAcquire(service, 1) {
		lingering := &lingeringConn{pool: c.pool, service: service, conn: c.detachSocket(), startTime: worker.loop.Now(), timeout: timeout}
		lingering.conn.SetHandler(lingering)
		lingering.conn.ResumeRead()
		worker.idleCount.Add(1)
		c.pool.lingering[lingering] = struct{}{}
		lingering.startTimer()
	}
}

func (l *lingeringConn) startTimer() {
	loop, timeout := l.pool.worker.loop, l.timeout
	if l.pool.isClosed {
		timeout = min(timeout, stoppingLingerTimeout)
	}
	loop.StartTimer(&l.timer, max(0, l.startTime+timeout-loop.Now()), reactor.TimerFunc(l.OnEOF))
}

// OnData closes an HTTP/1 connection, whose stray bytes may be an endless body in response to HEAD.
func (l *lingeringConn) OnData(data []byte) int {
	if l.pool.endpoint.protocol == ProtocolHTTP1 {
		l.OnEOF()
	}
	return len(data)
}

func (l *lingeringConn) OnError(error) { l.OnEOF() }

func (l *lingeringConn) OnEOF() {
	delete(l.pool.lingering, l)
	l.pool.worker.idleCount.Add(-1)
	l.pool.worker.lingeringQuota.Release(l.service, 1)
	l.pool.worker.loop.StopTimer(&l.timer)
	l.conn.Close()
}
