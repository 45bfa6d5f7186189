package sim

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// scheduler runs events in the order of simulated time.
type scheduler struct {
	now    time.Duration
	events timerheap.Heap
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.events.ScheduleBy(&timerheap.Timer{Fire: func(time.Duration) { run() }}, s.now+delay)
}

// runNextEvent runs the events of the next instant, or advances to deadline and returns false.
func (s *scheduler) runNextEvent(deadline time.Duration) bool {
	next := s.events.GetNextDeadline()
	s.now = min(next, deadline)
	s.events.FireDue(s.now)
	return next <= deadline
}
