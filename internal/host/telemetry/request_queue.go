package telemetry

import (
	"sync"
	"time"

	"cirrus.example/cirrus/internal/model/requestlog"
)

// A queue is drained drainDelay after its first event, or as soon as it has drainLength of one kind.
const (
	drainDelay  = time.Second
	drainLength = 4096
)

type responseEvent struct {
	source  Source
	status  int
	latency time.Duration
}

type endEvent struct {
	source   Source
	instance string
	secrets  *Secrets
	line     requestlog.Line
	endTime  time.Time
}

type requestEvents struct {
	responses []responseEvent
	ends      []endEvent
}

// requestQueue takes the two events of every request. An append touches few cache lines, while counting
// and encoding touch many, which are cold at each request and warm within a batch. It is safe for concurrent use.
type requestQueue struct {
	// drainTimer runs the function that calls swapEvents.
	drainTimer *time.Timer

	mutex  sync.Mutex
	events requestEvents
}

func newRequestQueue(drain func()) *requestQueue {
	timer := time.AfterFunc(drainDelay, drain)
	timer.Stop()
	return &requestQueue{drainTimer: timer}
}

func (q *requestQueue) addResponse(event responseEvent) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events.responses = append(q.events.responses, event)
	q.scheduleDrainLocked(len(q.events.responses))
}

func (q *requestQueue) addEnd(source Source, instance string, secrets *Secrets, line *requestlog.Line) {
	endTime := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.events.ends = append(q.events.ends, endEvent{source, instance, secrets, *line, endTime})
	q.scheduleDrainLocked(len(q.events.ends))
}

func (q *requestQueue) scheduleDrainLocked(length int) {
	if length == drainLength {
		q.drainTimer.Reset(0)
	} else if len(q.events.responses)+len(q.events.ends) == 1 {
		q.drainTimer.Reset(drainDelay)
	}
}

// swapEvents returns the queued events, and reuses the memory of processed, its previous result.
func (q *requestQueue) swapEvents(processed requestEvents) (queued requestEvents) {
	clear(processed.responses)
	clear(processed.ends)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued, q.events = q.events, requestEvents{processed.responses[:0], processed.ends[:0]}
	return queued
}
