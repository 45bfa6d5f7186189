// Package keepalive decides whether an idle connection to an app can be reused without losing a request.
package keepalive

import (
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// initialReuseWindow applies to a preemptive server until more is known about its keep-alive timeout.
	initialReuseWindow = 20 * time.Millisecond
	// MaxIdleTime is the age at which the forwarder closes an idle connection.
	MaxIdleTime = 30 * time.Second
	// closeObservationLifetime keeps a close with another cause than the timeout from restricting reuse for good.
	closeObservationLifetime = time.Minute

	// Detecting the server model costs as much as several dials, so it waits for this many connections.
	modelDetectionCount = 4
)

// Policy decides whether an idle connection is safe to use. A request is lost, and may not be
// replayed, if the app closes its connection without reading it. Only a preemptive server reads
// at once, so that its keep-alive timeout need only be clearly away. An event loop that has blocked
// runs its expired timers before it reads, and a worker process can be replaced at any moment.
//
// The timeout is bounded from below by connections seen open, and from above by connections
// that the app closed. The policy is safe for concurrent use; a lost update only delays the learning.
type Policy struct {
	serverModel     atomic.Uint32 // a driver.ServerModel
	longestSurvival atomic.Int64
	earliestClose   atomic.Pointer[closeObservation]
	unreusedCount   atomic.Uint64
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
	if driver.ServerModel(p.serverModel.Load()) != driver.ServerPreemptive {
		return 0
	}
	window = max(initialReuseWindow, time.Duration(p.longestSurvival.Load())/2)
	if observed := p.earliestClose.Load(); observed != nil && now < observed.expiry {
		window = min(window, observed.idleTime/3)
	}
	return window
}

// RecordUnreused counts a connection that the policy cannot reuse.
func (p *Policy) RecordUnreused(detector ModelDetector) {
	if p.unreusedCount.Add(1) == modelDetectionCount {
		go func() { p.SetServerModel(detector.DetectServerModel()) }()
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
	p.longestSurvival.Store(min(int64(idleTime), p.longestSurvival.Load()))
	if observed := p.earliestClose.Load(); observed == nil || now >= observed.expiry || idleTime <= observed.idleTime {
		p.earliestClose.Store(&closeObservation{idleTime, now + closeObservationLifetime})
	}
}
