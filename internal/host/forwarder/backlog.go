package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// Starting a request can cost a hundred times as much as reading it, because it
// may need a new connection.
const (
	// An iteration starts requests as they arrive until it is startBudget old.
	// The backlog then gets as much time as all other work, and at least startBudget.
	startBudget = 5 * time.Millisecond
	// maxStartsPerRound is below the events that an iteration handles, so
	// responses cannot accumulate while requests start.
	maxStartsPerRound = 64
	// minStartsPerRound keeps writes batched when the thread is often preempted.
	minStartsPerRound = 16
)

// backlog holds the requests that a loop has had no time to start, so that each
// iteration stays short and pings, responses and open streams never wait for
// them. Services are served in round-robin order.
type backlog struct {
	loop            *reactor.Loop
	queues          map[string]*serviceQueue
	roundRobinQueue []*serviceQueue // the values of queues, in round-robin order
	length          int
	isRoundPosted   bool
}

type serviceQueue struct {
	service string
	entries []backlogEntry
}

type backlogEntry struct {
	*exchange
	pushTime time.Duration
}

func (b *backlog) canStartNow() bool {
	return b.length == 0 && b.loop.MeasureIteration() < startBudget
}

func (b *backlog) pushExchange(waiting *exchange) {
	if !b.isRoundPosted {
		b.isRoundPosted = b.loop.Post(b.runRound)
	}
	queue := b.queues[waiting.service]
	if queue == nil {
		queue = &serviceQueue{service: waiting.service}
		b.queues[queue.service] = queue
		b.roundRobinQueue = append(b.roundRobinQueue, queue)
	}
	queue.entries = append(queue.entries, backlogEntry{waiting, b.loop.Now()})
	b.length++
}

// popExchange expires only requests of a long queue, because a stall of the loop delays every service.
func (b *backlog) popExchange() (next *exchange, isExpired bool) {
	queue := popFront(&b.roundRobinQueue)
	entry := popFront(&queue.entries)
	if len(queue.entries) > 0 {
		b.roundRobinQueue = append(b.roundRobinQueue, queue)
	} else {
		delete(b.queues, queue.service)
	}
	b.length--
	return entry.exchange, b.loop.Now()-entry.pushTime > limiter.TargetDelay && len(queue.entries) >= maxStartsPerRound
}

func popFront[T any](list *[]T) T {
	first := (*list)[0]
	clear((*list)[:1])
	*list = (*list)[1:]
	return first
}

func (b *backlog) runRound() {
	elapsed := b.loop.MeasureIteration()
	deadline, startCount := elapsed+max(startBudget, elapsed), 0
	for b.length > 0 && startCount < maxStartsPerRound && (startCount < minStartsPerRound || b.loop.MeasureIteration() < deadline) {
		switch next, isExpired := b.popExchange(); {
		case next.state != stateAdmitting:
		case !isExpired || !next.returnToRouter():
			next.relayEarlyRequest()
			startCount++
		}
		b.loop.RecordProgress()
	}
	b.isRoundPosted = b.length > 0 && b.loop.Post(b.runRound)
}
