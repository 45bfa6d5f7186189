package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// handlerLingerTimeout is how long an HTTP/1 handler can continue after the last byte of its response.
	handlerLingerTimeout = 250 * time.Millisecond
	// maxLingeringHandlers bounds the idle connections that one event loop leaves in one instance.
	maxLingeringHandlers = 64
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

// lingerForHandler delays the close after a complete HTTP/1 response. "Connection: close" would leave the close to the app,
// but a server, or a backend to which it passes that field, may then send a close-delimited body, which hides a truncation.
func (c *appConn) lingerForHandler() {
	endpoint := c.pool.endpoint
	if !endpoint.instance.HasEventLoop() || endpoint.rejectsLingering.Load() || c.pool.isClosed {
		return
	}
	if len(c.pool.lingering) >= maxLingeringHandlers {
		c.pool.findOldestLingering().OnEOF()
	}
	c.startLingering(c.pool.worker.handlerLingerTimeout)
}

func (p *idlePool) findOldestLingering() (oldest *lingeringConn) {
	for lingering := range p.lingering {
		if oldest == nil || lingering.startTime < oldest.startTime {
			oldest = lingering
		}
	}
	return oldest
}

// stopLingeringForHandlers follows a refusal that the connections of lingerForHandler may have caused.
func (e *Endpoint) stopLingeringForHandlers() {
	if e.protocol == ProtocolHTTP1 && e.lingeringCount.Load() > 0 && !e.rejectsLingering.Swap(true) {
		e.postToPools((*idlePool).shortenLingering)
	}
}

func (p *idlePool) shortenLingering() {
	for lingering := range p.lingering {
		if p.endpoint.protocol == ProtocolHTTP1 {
			lingering.OnEOF()
		} else {
			lingering.startTimer()
		}
	}
}

// startLingering counts against maxIdleConnections, so that the pools yield, but is not limited by it.
func (c *appConn) startLingering(timeout time.Duration) {
	worker, service := c.pool.worker, c.exchange.service
	if !c.conn.IsClosed() && worker.lingeringQuota.TryAcquire(service, 1) {
		lingering := &lingeringConn{pool: c.pool, service: service, conn: c.detachSocket(), startTime: worker.loop.Now(), timeout: timeout}
		lingering.conn.SetHandler(lingering)
		lingering.conn.ResumeRead()
		worker.idleCount.Add(1)
		c.pool.endpoint.lingeringCount.Add(1)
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
	l.pool.endpoint.lingeringCount.Add(-1)
	l.pool.worker.idleCount.Add(-1)
	l.pool.worker.lingeringQuota.Release(l.service, 1)
	l.pool.worker.loop.StopTimer(&l.timer)
	l.conn.Close()
}
