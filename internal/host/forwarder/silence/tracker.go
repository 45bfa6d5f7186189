// Package silence tracks the timeouts since an instance's last response, which distinguish a hung app from a slow one.
package silence

import (
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// MinTimeoutWait is how long a request must have waited for its end to count as a timeout.
	MinTimeoutWait = 100 * time.Millisecond
	// An abandonedConn checks at abandonedCheckInterval whether it is still needed.
	abandonedCheckInterval = time.Second
)

// Period describes the time since an instance's last response, from its first timeout on.
// A timeout is a whole request that its client or its deadline ended before the response head.
type Period struct {
	// Number differs between the silences of an instance.
	Number       int64
	TimeoutCount int
	// IgnoresClose means that the app has neither answered nor closed the first request
	// that timed out. A slow app does one of them in the end, and a deadlocked one does not.
	IgnoresClose bool
}

// Tracker is safe for concurrent use. A response writes to it only to end a silence, or to change HasServerError.
type Tracker struct {
	hasResponded, hasAbandonedRequest atomic.Bool

	hasServerError atomic.Bool
	timeoutCount   atomic.Int32
	number         atomic.Int64
	// ignoredNumber is the number of the latest silence whose abandonedConn is open.
	ignoredNumber atomic.Int64
	started       chan struct{}
	// firstResponse has a capacity of one.
	firstResponse chan time.Time
}

// NewTracker returns the Tracker of an instance that has not responded yet.
func NewTracker() *Tracker {
	return &Tracker{started: make(chan struct{}, 1), firstResponse: make(chan time.Time, 1)}
}

// HasResponded reports whether the instance has ever sent a response head.
func (s *Tracker) HasResponded() bool { return s.hasResponded.Load() }

// FirstResponse delivers the time of the instance's first response head, once.
func (s *Tracker) FirstResponse() <-chan time.Time { return s.firstResponse }

// SilenceStarted delivers a signal after the first timeout of a Period.
func (s *Tracker) SilenceStarted() <-chan struct{} { return s.started }

// GetSilence returns the current Period. Its TimeoutCount is zero if there is none.
func (s *Tracker) GetSilence() Period {
	number := s.number.Load()
	return Period{Number: number, TimeoutCount: int(s.timeoutCount.Load()), IgnoresClose: s.ignoredNumber.Load() == number}
}

// RecordStatus records a final response head, which ends the current Period.
func (s *Tracker) RecordStatus(status int) {
	if isServerError := status >= http.StatusInternalServerError; s.hasServerError.Load() != isServerError {
		s.hasServerError.Store(isServerError)
	}
	s.recordResponse()
}

// HasServerError reports whether the latest call of RecordStatus had a 5xx status.
func (s *Tracker) HasServerError() bool { return s.hasServerError.Load() }

func (s *Tracker) recordResponse() {
	if !s.hasResponded.Load() || s.timeoutCount.Load() != 0 || s.hasAbandonedRequest.Load() {
		if !s.hasResponded.Swap(true) {
			s.firstResponse <- time.Now()
		}
		s.timeoutCount.Store(0)
		s.hasAbandonedRequest.Store(false)
	}
}

// RecordAbandonedRequest records a request, whole or not, that its client or its deadline ended before the response head.
func (s *Tracker) RecordAbandonedRequest() { s.hasAbandonedRequest.Store(true) }

// HasAbandonedRequest reports whether no response head has followed the last RecordAbandonedRequest.
func (s *Tracker) HasAbandonedRequest() bool { return s.hasAbandonedRequest.Load() }

// RecordTimeout counts a timeout. For the first of a Period, it takes the connection that detach returns, unless
// that is nil. The app sees its FIN as it would see a client's, but can still show that it is alive.
func (s *Tracker) RecordTimeout(detach func() (conn *reactor.Conn, isH2C bool)) {
	if s.timeoutCount.Add(1) > 1 {
		return
	}
	number := s.number.Add(1)
	if conn, isH2C := detach(); conn != nil {
		abandoned := &abandonedConn{tracker: s, number: number, conn: conn, isH2C: isH2C}
		s.ignoredNumber.Store(number)
		conn.SetHandler(abandoned)
		conn.Flush()
		// CloseWrite would wait for the end of the iteration, but the FIN must precede the release.
		_ = syscall.Shutdown(conn.FD(), syscall.SHUT_WR) // a failure is also reported as an event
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
	tracker *Tracker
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
