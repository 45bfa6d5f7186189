package forwarder

import (
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// Starting a request can cost a hundred times as much as reading it, because it
// may need a new connection. See journal/120-overload.md.
const (
	// An iteration starts requests as they arrive until it is startBudget old.
	// The backlog then gets as much time as all other work, and at least startBudget.
	startBudget = 5 * time.Millisecond
	// maxStartsPerRound is below the events that an iteration handles, so
	// responses cannot accumulate while requests start.
	maxStartsPerRound = 64
	// minStartsPerRound keeps writes batched when the thread is often preempted.
	minStartsPerRound = 16

	// A request that has waited for maxBacklogDelay returns to its router, unless
	// its service has only a few others waiting.
	maxBacklogDelay = 100 * time.Millisecond
	// A stall of the loop delays every service, but one within its share empties its queue
	// soon afterwards. So a queue returns nothing until it is this old or this long.
	standingQueueAge = 500 * time.Millisecond
	floodQueueLength = 128
)

// backlog holds the requests that a loop has had no time to start, so that each
// iteration stays short and pings, responses and open streams never wait for
// them. Services take turns.
type backlog struct {
	loop          *reactor.Loop
	queues        map[string]*serviceQueue
	turns         []*serviceQueue // the values of queues, in round-robin order
	length        int
	isRoundPosted bool
}

// serviceQueue keeps most of its requests unadmitted. With leases they would
// cause restores, which take yet more time from the host.
type serviceQueue struct {
	service            string
	creationTime       time.Duration
	leased, unadmitted []backlogEntry
}

type backlogEntry struct {
	*exchange
	pushTime time.Duration
}

func (q *serviceQueue) countRequests() int { return len(q.leased) + len(q.unadmitted) }

func (q *serviceQueue) exceedsShare(now time.Duration) bool {
	return q.countRequests() >= floodQueueLength || q.countRequests() >= MinQueueLength && now-q.creationTime > standingQueueAge
}

func (b *backlog) canAdmitNow(service string) bool {
	return b.length < maxStartsPerRound || b.queues[service] == nil || b.queues[service].countRequests() < maxStartsPerRound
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
		queue = &serviceQueue{service: waiting.service, creationTime: b.loop.Now()}
		b.queues[queue.service] = queue
		b.turns = append(b.turns, queue)
	}
	if entry := (backlogEntry{waiting, b.loop.Now()}); waiting.postponed == nil {
		queue.leased = append(queue.leased, entry)
	} else {
		queue.unadmitted = append(queue.unadmitted, entry)
	}
	b.length++
}

func (b *backlog) popExchange() (next *exchange, isExpired bool) {
	queue := popFront(&b.turns)
	list := &queue.leased
	if len(queue.leased) == 0 {
		list = &queue.unadmitted
	}
	entry := popFront(list)
	if queue.countRequests() > 0 {
		b.turns = append(b.turns, queue)
	} else {
		delete(b.queues, queue.service)
	}
	b.length--
	return entry.exchange, b.loop.Now()-entry.pushTime > maxBacklogDelay && queue.exceedsShare(b.loop.Now())
}

func popFront[T any](list *[]T) T {
	first := (*list)[0]
	clear((*list)[:1])
	*list = (*list)[1:]
	return first
}

func (b *backlog) runRound() {
	elapsed := b.loop.MeasureIteration()
	deadline, startCount, admissionCount := elapsed+max(startBudget, elapsed), 0, 0
	for b.length > 0 && max(startCount, admissionCount) < maxStartsPerRound && (startCount < minStartsPerRound || b.loop.MeasureIteration() < deadline) {
		switch next, isExpired := b.popExchange(); {
		case next.state != stateAdmitting:
		case next.postponed != nil:
			if next.postponed.IsOverloaded = isExpired; !isExpired {
				admissionCount++
			}
			next.requestLease(*next.postponed)
		case !isExpired || !next.shedLeased():
			next.relayEarlyRequest()
			startCount++
		}
		b.loop.RecordProgress()
	}
	b.isRoundPosted = b.length > 0 && b.loop.Post(b.runRound)
}
