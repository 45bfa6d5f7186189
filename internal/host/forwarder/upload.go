package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// answeredUploadTimeout is how long an app that has answered may read nothing of a request that the client has finished.
	answeredUploadTimeout = time.Minute
	// refusedUploadTimeout applies after an error status, even while the client still sends.
	// An HTTP/1 client's next request waits for the end of the upload.
	refusedUploadTimeout = 2 * time.Second
	// stoppingLingerTimeout bounds the timeout of a lingeringConn once its instance stops, because a
	// server's shutdown may wait for the connection. It leaves half of the default shutdown timeout to the app.
	stoppingLingerTimeout = driver.DefaultGracePeriod / 2

	// maxLingeringConnections is the capacity that the services of a Server share, by the rule of package quota.
	maxLingeringConnections = 3072

	// No event reports that the app has read from its socket.
	minUploadPollInterval = time.Millisecond
	maxUploadPollInterval = 250 * time.Millisecond
)

// answeredUpload ends an exchange whose response is complete, once the app has read the request or has stopped reading.
type answeredUpload struct {
	exchange     *exchange
	timer        reactor.Timer
	pollInterval time.Duration
	// stallDuration sums intervals, so that a pause of the machine does not count.
	stallDuration time.Duration
	readBytes     int64
}

// endResponseEarly ends the response and keeps the lease, since the app may still read the request body.
func (e *exchange) endResponseEarly(trailers []byte) {
	e.upload = &answeredUpload{exchange: e, pollInterval: minUploadPollInterval}
	e.router.loop.StartTimer(&e.upload.timer, minUploadPollInterval, e.upload)
	e.stream.EndEarly(trailers)
}

func (u *answeredUpload) OnTimer() {
	e := u.exchange
	unreadBytes := e.connection.upstream.countUnreadBytes()
	if readBytes := e.requestBodyBytes - int64(unreadBytes); readBytes != u.readBytes || unreadBytes == 0 {
		u.readBytes, u.stallDuration = readBytes, 0
	} else {
		u.stallDuration += u.pollInterval
	}
	if e.hasRequestEnded && (unreadBytes == 0 || u.stallDuration >= answeredUploadTimeout) || e.hasErrorStatus && u.stallDuration >= refusedUploadTimeout {
		e.connection.upstream.endUpload()
		return
	}
	u.pollInterval = min(2*u.pollInterval, maxUploadPollInterval)
	e.router.loop.StartTimer(&u.timer, u.pollInterval, u)
}

// lingeringConn keeps an HTTP/2 connection open after an answered upload. A server
// discards the body that it has buffered for its handler when the connection closes.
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

func (l *lingeringConn) OnError(error) { l.OnEOF() }

func (l *lingeringConn) OnEOF() {
	delete(l.pool.lingering, l)
	l.pool.worker.idleCount.Add(-1)
	l.pool.worker.lingeringQuota.Release(l.service, 1)
	l.pool.worker.loop.StopTimer(&l.timer)
	l.conn.Close()
}
