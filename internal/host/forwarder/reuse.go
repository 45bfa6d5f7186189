package forwarder

import (
	"sync/atomic"
	"time"
)

const (
	// initialReuseWindow applies until more is known about the app's keep-alive timeout.
	initialReuseWindow = 20 * time.Millisecond
	// maxIdleTime is the age at which the forwarder closes an idle connection.
	maxIdleTime = 30 * time.Second
	// closeObservationLifetime keeps a close with another cause, such as the
	// restart of a worker, from restricting reuse for good.
	closeObservationLifetime = time.Minute
)

// reusePolicy decides whether an idle connection is safe to use. A request that
// crosses the app's keep-alive timeout in flight fails, and may not be replayed,
// so a connection is used only at an age well below that timeout. The timeout is
// bounded from below by connections seen open, and from above by connections
// that the app closed. It is safe for concurrent use; a lost update only delays
// the learning.
type reusePolicy struct {
	longestSurvival atomic.Int64
	earliestClose   atomic.Pointer[closeObservation]
}

type closeObservation struct{ idleTime, expiry time.Duration }

// allowReuse judges a connection that is still open after idleTime, and learns from it.
func (p *reusePolicy) allowReuse(idleTime, now time.Duration) bool {
	p.recordSurvival(idleTime)
	window := max(initialReuseWindow, time.Duration(p.longestSurvival.Load())/2)
	if observed := p.earliestClose.Load(); observed != nil && now < observed.expiry {
		window = min(window, observed.idleTime/3)
	}
	return idleTime < window
}

// recordSurvival notes that a connection is still open after idleTime.
func (p *reusePolicy) recordSurvival(idleTime time.Duration) {
	if int64(idleTime) > p.longestSurvival.Load() {
		p.longestSurvival.Store(int64(idleTime))
	}
}

// recordClose notes that the app closed a connection after idleTime.
func (p *reusePolicy) recordClose(idleTime, now time.Duration) {
	if idleTime < time.Millisecond {
		idleTime = 0 // the app closes after each response, without announcing it
	}
	p.longestSurvival.Store(min(int64(idleTime), p.longestSurvival.Load()))
	if observed := p.earliestClose.Load(); observed == nil || now >= observed.expiry || idleTime <= observed.idleTime {
		p.earliestClose.Store(&closeObservation{idleTime, now + closeObservationLifetime})
	}
}
