// Package timerheap provides timers for state machines that have no clock.
package timerheap

import (
	"container/heap"
	"math"
	"time"
)

// Never is the deadline of an empty Heap.
const Never = time.Duration(math.MaxInt64)

// Timer calls Fire once each time its deadline passes. It must not be copied while it is scheduled.
type Timer struct {
	Fire     func(now time.Duration)
	deadline time.Duration
	position int // index in the heap plus one; zero when not scheduled
}

// Heap holds scheduled timers. The zero value is empty.
type Heap struct {
	timers timerSlice
}

// ScheduleBy makes timer fire at deadline, unless it is scheduled to fire
// earlier. Postponing therefore costs nothing, and Fire must check what is due.
func (h *Heap) ScheduleBy(timer *Timer, deadline time.Duration) {
	switch {
	case timer.position == 0:
		timer.deadline = deadline
		heap.Push(&h.timers, timer)
	case deadline < timer.deadline:
		timer.deadline = deadline
		heap.Fix(&h.timers, timer.position-1)
	}
}

// Cancel removes timer if it is scheduled.
func (h *Heap) Cancel(timer *Timer) {
	if timer.position != 0 {
		heap.Remove(&h.timers, timer.position-1)
	}
}

// GetNextDeadline returns the earliest deadline, or Never.
func (h *Heap) GetNextDeadline() time.Duration {
	if len(h.timers) == 0 {
		return Never
	}
	return h.timers[0].deadline
}

// FireDue fires, in order, the timers whose deadline is not after now.
func (h *Heap) FireDue(now time.Duration) {
	for h.GetNextDeadline() <= now {
		heap.Pop(&h.timers).(*Timer).Fire(now)
	}
}

type timerSlice []*Timer

func (s timerSlice) Len() int           { return len(s) }
func (s timerSlice) Less(i, j int) bool { return s[i].deadline < s[j].deadline }

func (s timerSlice) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].position, s[j].position = i+1, j+1
}

func (s *timerSlice) Push(value any) {
	timer := value.(*Timer)
	*s = append(*s, timer)
	timer.position = len(*s)
}

func (s *timerSlice) Pop() any {
	last := len(*s) - 1
	timer := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	timer.position = 0
	return timer
}
