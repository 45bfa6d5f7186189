// Package backlog bounds the time that one iteration of an event loop spends starting requests.
package backlog

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// Starting a request can cost a hundred times as much as reading it, because it
// may need a new connection.
const (
	// StartBudget is the age of an iteration until which it starts requests as they arrive.
	// The backlog then gets as much time as all other work, and at least StartBudget.
	StartBudget = 5 * time.Millisecond
	// MaxStartsPerRound is below the events that an iteration handles, so
	// responses cannot accumulate while requests start.
	MaxStartsPerRound = 64
	// minStartsPerRound keeps writes batched when the thread is often preempted.
	minStartsPerRound = 16
)

// Request has a lease and no app connection yet.
type Request interface {
	// IsPending is false once the request has ended.
	IsPending() bool
	// Start sends the request to the app.
	Start()
	// ReturnToRouter rejects the request, unless its router could not send it again.
	ReturnToRouter() (isReturned bool)
}

// Queue holds the requests that a loop has had no time to start, so that each
// iteration stays short and pings, responses and open streams never wait for
// them. Services are served in round-robin order.
type Queue struct {
	loop            *reactor.Loop
	queues          map[string]*serviceQueue
	roundRobinQueue []*serviceQueue // the values of queues, in round-robin order
	length          int
	isRoundPosted   bool
}

type serviceQueue struct {
	service string
	entries []queueEntry
}

type queueEntry struct {
	request  Request
	pushTime time.Duration
}

// NewQueue returns an empty Queue, which only loop may use.
func NewQueue(loop *reactor.Loop) *Queue {
	return &Queue{loop: loop, queues: map[string]*serviceQueue{}}
}

// CanStartNow reports whether a request may bypass the queue.
func (q *Queue) CanStartNow() bool {
	return q.length == 0 && q.loop.MeasureIteration() < StartBudget
}

// Push queues request behind the others of service.
func (q *Queue) Push(service string, request Request) {
	if !q.isRoundPosted {
		q.isRoundPosted = q.loop.Post(q.runRound)
	}
	queue := q.queues[service]
	if queue == nil {
		queue = &serviceQueue{service: service}
		q.queues[queue.service] = queue
		q.roundRobinQueue = append(q.roundRobinQueue, queue)
	}
	queue.entries = append(queue.entries, queueEntry{request, q.loop.Now()})
	q.length++
}

// runTurn starts the oldest request of the next service that it does not return to its router. Returning one in
// each turn would let a long queue, whose requests hold slots, shrink only as fast as other services' requests start.
func (q *Queue) runTurn() (hasStarted bool) {
	queue := popFront(&q.roundRobinQueue)
	for len(queue.entries) > 0 && !hasStarted {
		entry := popFront(&queue.entries)
		q.length--
		// Only requests of a long queue expire, because a stall of the loop delays every service.
		isExpired := q.loop.Now()-entry.pushTime > limiter.TargetDelay && len(queue.entries) >= MaxStartsPerRound
		if entry.request.IsPending() && (!isExpired || !entry.request.ReturnToRouter()) {
			entry.request.Start()
			hasStarted = true
		}
		q.loop.RecordProgress()
	}
	if len(queue.entries) > 0 {
		q.roundRobinQueue = append(q.roundRobinQueue, queue)
	} else {
		delete(q.queues, queue.service)
	}
	return hasStarted
}

func popFront[T any](list *[]T) T {
	first := (*list)[0]
	clear((*list)[:1])
	*list = (*list)[1:]
	return first
}

func (q *Queue) runRound() {
	elapsed := q.loop.MeasureIteration()
	deadline, startCount := elapsed+max(StartBudget, elapsed), 0
	for q.length > 0 && startCount < MaxStartsPerRound && (startCount < minStartsPerRound || q.loop.MeasureIteration() < deadline) {
		if q.runTurn() {
			startCount++
		}
	}
	q.isRoundPosted = q.length > 0 && q.loop.Post(q.runRound)
}
