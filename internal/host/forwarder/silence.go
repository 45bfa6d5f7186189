package forwarder

import (
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// minTimeoutWait is how long a request must have waited for its end to count as a timeout.
	minTimeoutWait = 100 * time.Millisecond
	// An abandonedConn checks at abandonedCheckInterval whether it is still needed.
	abandonedCheckInterval = time.Second
)

// Silence describes the time since an instance's last response, from its first timeout on.
// A timeout is a whole request that its client or its deadline ended before the response head.
type Silence struct {
	// Number differs between the silences of an instance.
	Number       int64
	TimeoutCount int
	// IgnoresClose means that the app has neither answered nor closed the first request
	// that timed out. A slow app does one of them in the end, and a deadlocked one does not.
	IgnoresClose bool
}

// silenceTracker is safe for concurrent use. A response writes to it only to end a silence.
type silenceTracker struct {
	hasResponded, wasInitiallyUnavailable atomic.Bool

	timeoutCount atomic.Int32
	number       atomic.Int64
	// ignoredNumber is the number of the latest silence whose abandonedConn is open.
	ignoredNumber atomic.Int64
	started       chan struct{}
	// firstResponse has a capacity of one.
	firstResponse chan time.Time
}

// HasResponded reports whether the instance has ever sent a response head.
func (e *Endpoint) HasResponded() bool { return e.silence.hasResponded.Load() }

// WasInitiallyUnavailable reports whether the instance's first response had the status 503.
func (e *Endpoint) WasInitiallyUnavailable() bool { return e.silence.wasInitiallyUnavailable.Load() }

// FirstResponse delivers the time of the instance's first response head, once.
func (e *Endpoint) FirstResponse() <-chan time.Time { return e.silence.firstResponse }

// SilenceStarted delivers a signal after the first timeout of a Silence.
func (e *Endpoint) SilenceStarted() <-chan struct{} { return e.silence.started }

// GetSilence returns the current Silence. Its TimeoutCount is zero if there is none.
func (e *Endpoint) GetSilence() Silence {
	number := e.silence.number.Load()
	return Silence{Number: number, TimeoutCount: int(e.silence.timeoutCount.Load()), IgnoresClose: e.silence.ignoredNumber.Load() == number}
}

func (s *silenceTracker) recordStatus(status int) {
	if status == http.StatusServiceUnavailable && !s.hasResponded.Load() {
		s.wasInitiallyUnavailable.Store(true)
	}
	s.recordResponse()
}

func (s *silenceTracker) recordResponse() {
	if !s.hasResponded.Load() || s.timeoutCount.Load() != 0 {
		if !s.hasResponded.Swap(true) {
			s.firstResponse <- time.Now()
		}
		s.timeoutCount.Store(0)
	}
}

// recordTimeout takes the connection of the first timeout of a silence. The app sees
// its FIN as it would see a client's, but can still show that it is alive.
func (s *silenceTracker) recordTimeout(connection *appConn) {
	if s.timeoutCount.Add(1) > 1 {
		return
	}
	number := s.number.Add(1)
	if connection.conn.Buffered() == 0 {
		h2c, isH2C := connection.upstream.(*h2cConn)
		if isH2C {
			h2c.cancelStream()
		}
		abandoned := &abandonedConn{tracker: s, number: number, conn: connection.detachSocket(), isH2C: isH2C}
		s.ignoredNumber.Store(number)
		abandoned.conn.SetHandler(abandoned)
		abandoned.conn.Flush()
		// CloseWrite would wait for the end of the iteration, but the FIN must precede the release.
		_ = syscall.Shutdown(abandoned.conn.FD(), syscall.SHUT_WR) // a failure is also reported as an event
		abandoned.OnTimer()
	}
	select {
	case s.started <- struct{}{}:
	default:
	}
}

// abandonedConn is a half-closed connection that waits for a late response.
type abandonedConn struct {
	reactor.NopHandler
	tracker *silenceTracker
	conn    *reactor.Conn
	timer   reactor.Timer
	number  int64
	isH2C   bool // its input is control frames, since the stream has been reset
}

func (a *abandonedConn) OnData(data []byte) int {
	if !a.isH2C {
		a.tracker.recordResponse()
		a.close()
	}
	return len(data)
}

func (a *abandonedConn) OnEOF() { a.close() }

func (a *abandonedConn) OnError(error) { a.close() }

func (a *abandonedConn) OnTimer() {
	if a.tracker.number.Load() == a.number && a.tracker.timeoutCount.Load() > 0 {
		a.conn.Loop().StartTimer(&a.timer, abandonedCheckInterval, a)
	} else {
		a.close()
	}
}

func (a *abandonedConn) close() {
	a.tracker.ignoredNumber.CompareAndSwap(a.number, 0)
	a.conn.Loop().StopTimer(&a.timer)
	a.conn.Abort()
}
