// Package policy decides when a request goes to which host, and when it is refused.
//
// Each service has one FIFO queue, and one AIMD window per host that counts the
// requests to which the host has not replied. A queued request costs hosts
// nothing, and can still go to a host that joins the service later.
//
// The package has no I/O, goroutine or lock. Each event loop of a router has one
// Scheduler, and the simulator runs the same code.
package policy

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/router/routing"
)

const (
	// DefaultWaitTimeout is the time from a request's arrival to its refusal.
	DefaultWaitTimeout = 10 * time.Second
	// tickInterval is the period of Tick while a request waits in the router.
	tickInterval = 10 * time.Millisecond
	// retryInterval is the longest pause after a rejection, and the period of Tick while a request waits on a silent host.
	retryInterval = 100 * time.Millisecond
	// historyDuration is how long idle windows, latencies and a zone's packet loss are remembered.
	historyDuration = 10 * time.Second
)

// HostState is the state of the session to a host.
type HostState uint8

// The values of HostState.
const (
	// HostUnusable is fenced or unreachable.
	HostUnusable HostState = iota
	// HostSilent is between Scheduler.HandleSilenceStart and HandleSilenceEnd.
	HostSilent
	// HostDegraded is still connecting, or drains. It takes requests that no other host can.
	HostDegraded
	HostReady
)

// Environment is the I/O around a Scheduler. No method may call the Scheduler before it returns.
type Environment interface {
	// Now reads a monotonic clock.
	Now() time.Duration
	// CheckHost may start to connect to host.
	CheckHost(host *routing.Host) HostState
	// Defer runs task after the current event.
	Defer(task func())
	// ScheduleTick calls Scheduler.Tick after delay, in place of any call that is already scheduled.
	ScheduleTick(delay time.Duration)
}

// Counters are cumulative.
type Counters struct {
	// QueuedCount counts the requests that have waited in a queue.
	QueuedCount uint64
	// FailoverCount counts the attempts on a replica because none of the service's hosts was usable.
	FailoverCount uint64
}

// Scheduler holds the queues and windows of one event loop.
type Scheduler struct {
	Counters
	environment Environment
	table       *routing.Table
	random      *rand.Rand
	waitTimeout time.Duration

	services map[string]*service
	// backlogged includes every service whose queue is not empty.
	backlogged []*service
	// attempts holds the requests in stateDelayed, stateSent and statePending, in no order.
	attempts requestList
	// lossyZones has the time until which each zone is avoided.
	lossyZones map[string]time.Duration
	silences   map[*routing.Host]silenceHistory
	// tickTime is zero if no Tick is scheduled.
	tickTime       time.Duration
	sequenceNumber uint64
}

// NewScheduler returns a scheduler that refuses a request waitTimeout after its arrival.
func NewScheduler(environment Environment, table *routing.Table, random *rand.Rand, waitTimeout time.Duration) *Scheduler {
	return &Scheduler{
		environment: environment, table: table, random: random, waitTimeout: waitTimeout,
		services: map[string]*service{}, lossyZones: map[string]time.Duration{}, silences: map[*routing.Host]silenceHistory{},
	}
}

func (s *Scheduler) scheduleTick(delay time.Duration) {
	if tickTime := s.environment.Now() + delay; s.tickTime == 0 || tickTime < s.tickTime {
		s.tickTime = tickTime
		s.environment.ScheduleTick(delay)
	}
}

// Tick applies deadlines, ends pauses, and moves requests away from silent hosts.
func (s *Scheduler) Tick() {
	s.tickTime = 0
	// A Handler may remove any request, so the length is checked in each iteration.
	for index := len(s.attempts) - 1; index >= 0; index = min(index, len(s.attempts)) - 1 {
		s.attempts[index].checkTimeouts()
	}
	for _, backlogged := range s.backlogged {
		backlogged.drainQueue()
	}
	s.backlogged = slices.DeleteFunc(s.backlogged, func(candidate *service) bool {
		candidate.isBacklogged = len(candidate.queue) > 0
		return !candidate.isBacklogged
	})
	if len(s.backlogged) > 0 {
		s.scheduleTick(tickInterval)
	}
}

// RemoveIdleState forgets unused services and windows, so that a dormant service costs nothing.
func (s *Scheduler) RemoveIdleState() {
	now := s.environment.Now()
	maps.DeleteFunc(s.lossyZones, func(_ string, endTime time.Duration) bool { return now >= endTime })
	maps.DeleteFunc(s.silences, func(_ *routing.Host, h silenceHistory) bool { return now >= h.expiryTime })
	maps.DeleteFunc(s.services, func(_ string, candidate *service) bool {
		maps.DeleteFunc(candidate.otherWindows, func(_ *routing.Host, w *window) bool {
			return w.unansweredCount == 0 && now-w.latencyTime > historyDuration
		})
		return candidate.requestCount == 0 && now-candidate.arrivalTime > historyDuration
	})
}
