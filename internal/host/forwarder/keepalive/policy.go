// Package keepalive decides whether an idle connection to an app can be reused without losing a request.
package keepalive

import (
	"cmp"
	"math/bits"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// initialReuseWindow applies to a preemptive server until more is known about its keep-alive timeout.
	initialReuseWindow = 20 * time.Millisecond
	// toleratedStall is how long an event loop may block without losing a request to reuse.
	toleratedStall = 25 * time.Second
	// MaxIdleTime is the age at which the forwarder closes an idle connection. It
	// exceeds toleratedStall, so that an idle connection can prove a long timeout.
	MaxIdleTime = 30 * time.Second
	// closeObservationLifetime keeps a close with another cause than the timeout from restricting reuse for good.
	closeObservationLifetime = time.Minute

	// Learning costs as much as several dials, so it starts at these numbers of connections that were not reused.
	modelDetectionCount = 4
	// FirstMeasurementCount is the first of them that stays open to measure the keep-alive timeout.
	FirstMeasurementCount = 64
)

// Policy decides whether an idle connection is safe to use. A request is lost,
// and may not be replayed, if the app closes its connection without reading it:
//
//   - An event loop that has blocked runs its expired keep-alive timers before it
//     reads. So the timeout must be at least toleratedStall away.
//   - A worker process can be replaced at any moment, so none of its connections is safe.
//   - A preemptive server reads at once, so the timeout need only be clearly away.
//
// The timeout is announced in Keep-Alive, or bounded from below by connections
// seen open, and from above by connections that the app closed. The policy is
// safe for concurrent use; a lost update only delays the learning.
type Policy struct {
	serverModel      atomic.Uint32 // a driver.ServerModel
	announcedTimeout atomic.Int64
	longestSurvival  atomic.Int64
	earliestClose    atomic.Pointer[closeObservation]
	unreusedCount    atomic.Uint64
}

// ModelDetector is the part of driver.Instance that a Policy uses.
type ModelDetector interface {
	DetectServerModel() driver.ServerModel
}

// SetServerModel records how the app schedules its connections.
func (p *Policy) SetServerModel(model driver.ServerModel) { p.serverModel.Store(uint32(model)) }

type closeObservation struct{ idleTime, expiry time.Duration }

// ComputeWindow returns the idle time below which a connection may be reused.
func (p *Policy) ComputeWindow(now time.Duration) (window time.Duration) {
	switch driver.ServerModel(p.serverModel.Load()) {
	case driver.ServerPreemptive:
		window = max(initialReuseWindow, time.Duration(p.longestSurvival.Load())/2)
	case driver.ServerEventLoop:
		window = time.Duration(cmp.Or(p.announcedTimeout.Load(), p.longestSurvival.Load())) - toleratedStall
	}
	if observed := p.earliestClose.Load(); observed != nil && now < observed.expiry {
		window = min(window, observed.idleTime/3)
	}
	return window
}

// RecordUnreused counts a connection that the policy cannot reuse, and reports whether
// it should stay open to measure the keep-alive timeout. Such measurements become
// exponentially rarer, because each one may delay a single-threaded server.
func (p *Policy) RecordUnreused(detector ModelDetector) (shouldStayOpen bool) {
	count := p.unreusedCount.Add(1)
	if count == modelDetectionCount {
		go func() { p.SetServerModel(detector.DetectServerModel()) }()
	}
	return count >= FirstMeasurementCount && bits.OnesCount64(count) == 1 &&
		driver.ServerModel(p.serverModel.Load()) == driver.ServerEventLoop && p.announcedTimeout.Load() == 0
}

// RecordAnnouncedTimeout takes zero for a response without a timeout.
func (p *Policy) RecordAnnouncedTimeout(timeout time.Duration) {
	if timeout != 0 && p.announcedTimeout.Load() != int64(timeout) {
		p.announcedTimeout.Store(int64(timeout))
	}
}

// RecordSurvival notes that a connection is still open after idleTime.
func (p *Policy) RecordSurvival(idleTime time.Duration) {
	if int64(idleTime) > p.longestSurvival.Load() {
		p.longestSurvival.Store(int64(idleTime))
	}
}

// RecordClose notes that the app closed a connection after idleTime.
func (p *Policy) RecordClose(idleTime, now time.Duration) {
	if idleTime < time.Millisecond {
		idleTime = 0 // the app closes after each response, without announcing it
	}
	p.longestSurvival.Store(min(int64(idleTime), int64(toleratedStall), p.longestSurvival.Load())) // a stall may have delayed the close
	if observed := p.earliestClose.Load(); observed == nil || now >= observed.expiry || idleTime <= observed.idleTime {
		p.earliestClose.Store(&closeObservation{idleTime, now + closeObservationLifetime})
	}
}
