package forwarder

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/reactor"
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

	// A loop is overloaded when it has had a backlog for burstDuration, and needs
	// more than maxBacklogDelay to start what is in it.
	burstDuration   = 500 * time.Millisecond
	maxBacklogDelay = 250 * time.Millisecond
	// maxRoundDuration keeps a pause of the process from counting as a long backlog.
	maxRoundDuration = maxBacklogDelay / 2

	maxEvictionsPerArrival = 4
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
	detector      overloadDetector
}

// serviceQueue keeps most of its requests unadmitted. With leases they would
// cause restores, which take yet more time from the host.
type serviceQueue struct {
	service            string
	leased, unadmitted []*exchange
}

func (q *serviceQueue) countRequests() int { return len(q.leased) + len(q.unadmitted) }

func (b *backlog) canAdmitNow(service string) bool {
	return b.length < maxStartsPerRound || b.queues[service] == nil || b.queues[service].countRequests() < maxStartsPerRound
}

func (b *backlog) canStartNow() bool {
	return b.length == 0 && b.loop.MeasureIteration() < startBudget
}

func (b *backlog) pushExchange(waiting *exchange) {
	if !b.isRoundPosted {
		b.detector.recordIdle(b.loop.Now())
		b.isRoundPosted = b.loop.Post(b.runRound)
	}
	queue := b.queues[waiting.service]
	if queue == nil {
		queue = &serviceQueue{service: waiting.service}
		b.queues[queue.service] = queue
		b.turns = append(b.turns, queue)
	}
	if waiting.postponed == nil {
		queue.leased = append(queue.leased, waiting)
	} else {
		queue.unadmitted = append(queue.unadmitted, waiting)
	}
	b.length++
}

func (b *backlog) popExchange() *exchange {
	queue := popFront(&b.turns)
	list := &queue.leased
	if len(queue.leased) == 0 {
		list = &queue.unadmitted
	}
	next := popFront(list)
	if queue.countRequests() > 0 {
		b.turns = append(b.turns, queue)
	} else {
		delete(b.queues, queue.service)
	}
	b.length--
	return next
}

func popFront[T any](list *[]*T) *T {
	first := (*list)[0]
	(*list)[0], *list = nil, (*list)[1:]
	return first
}

func (b *backlog) runRound() {
	elapsed := b.loop.MeasureIteration()
	deadline, startCount, admissionCount := elapsed+max(startBudget, elapsed), 0, 0
	for b.length > 0 && max(startCount, admissionCount) < maxStartsPerRound && (startCount < minStartsPerRound || b.loop.MeasureIteration() < deadline) {
		switch next := b.popExchange(); {
		case next.state != stateAdmitting:
		case next.postponed != nil:
			next.requestLease(next.postponed, false)
			admissionCount++
		default:
			next.relayEarlyRequest()
			startCount++
		}
	}
	b.detector.recordRound(max(startCount, admissionCount), b.loop.Now())
	b.isRoundPosted = b.length > 0 && b.loop.Post(b.runRound)
}

// shedArrival reports whether a new request must be rejected: the loop is
// overloaded and service has at least an equal share of the backlog. It then also
// rejects the service's newest queued requests. So what accumulated before the
// overload was detected shrinks quickly, but a burst that has ended is served in full.
func (b *backlog) shedArrival(service string) bool {
	if !b.detector.isOverloaded(b.length) {
		return false
	}
	queue := b.queues[service]
	if queue == nil || queue.countRequests()*len(b.queues) < b.length {
		return false
	}
	for range min(maxEvictionsPerArrival, len(queue.unadmitted)-1) {
		if !b.detector.isOverloaded(b.length - 1) {
			break
		}
		last := len(queue.unadmitted) - 1
		if newest := queue.unadmitted[last]; newest.state == stateAdmitting {
			newest.requestLease(newest.postponed, true)
		}
		queue.unadmitted = slices.Delete(queue.unadmitted, last, last+1)
		b.length--
	}
	return true
}

// overloadDetector distinguishes a lasting overload from a burst.
type overloadDetector struct {
	updatedAt time.Duration
	// backlogTime rises while there is a backlog, and falls while there is none.
	backlogTime time.Duration
	// recentStartCount is a moving average of the starts per maxBacklogDelay of backlog.
	recentStartCount float64
}

func (d *overloadDetector) recordIdle(now time.Duration) {
	d.backlogTime, d.updatedAt = max(0, d.backlogTime-(now-d.updatedAt)), now
}

func (d *overloadDetector) recordRound(startCount int, now time.Duration) {
	elapsed := min(now-d.updatedAt, maxRoundDuration)
	d.backlogTime, d.updatedAt = min(d.backlogTime+elapsed, burstDuration+maxBacklogDelay), now
	d.recentStartCount = d.recentStartCount*(1-float64(elapsed)/float64(maxBacklogDelay)) + float64(startCount)
}

func (d *overloadDetector) isOverloaded(backlogLength int) bool {
	return d.backlogTime >= burstDuration && backlogLength > max(int(d.recentStartCount), maxStartsPerRound)
}
