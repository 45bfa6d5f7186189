package forwarder

import (
	"cmp"
	"sync/atomic"
	"time"
)

// MinQueueLength is the number of unanswered requests from which a service may have a queue.
const MinQueueLength = 8

// Both trackers number requests from 1. They are safe for concurrent use; a later
// request repairs a lost update. See journal/201-queues-in-instances.md.
type trackedRequest struct{ number, startTime atomic.Int64 }

func (r *trackedRequest) storeRequest(number int64, now time.Duration) {
	r.startTime.Store(int64(now))
	r.number.Store(number)
}

func (r *trackedRequest) computeAge(now time.Duration) time.Duration {
	return now - time.Duration(r.startTime.Load())
}

// queueTracker finds the queue of one instance: its unanswered requests that are newer than
// every answered one. The app has got past the others, so they are slow by themselves, like long polls.
type queueTracker struct {
	unansweredCount, lastNumber, newestAnswered atomic.Int64
	// probe is a queued request. Once it is not, the next request replaces it.
	probe trackedRequest
}

func (q *queueTracker) beginRequest(now time.Duration) (number int64) {
	number = q.lastNumber.Add(1)
	if q.unansweredCount.Add(1) == 1 || q.probe.number.Load() <= q.newestAnswered.Load() {
		q.probe.storeRequest(number, now)
	}
	return number
}

func (q *queueTracker) endRequest(number int64, hasResponse bool) {
	if q.unansweredCount.Add(-1); hasResponse && number > q.newestAnswered.Load() {
		q.newestAnswered.Store(number)
	}
}

func (q *queueTracker) countQueued() int {
	return int(min(q.unansweredCount.Load(), max(0, q.lastNumber.Load()-q.newestAnswered.Load())))
}

func (q *queueTracker) computeDelay(now time.Duration) time.Duration {
	if q.countQueued() == 0 || q.probe.number.Load() <= q.newestAnswered.Load() {
		return 0
	}
	return q.probe.computeAge(now)
}

// Baseline describes the response times of a service without a queue. A reference is
// a request that started beside fewer than MinQueueLength unanswered ones.
type Baseline struct {
	// MeanTime averages the latest references. While one is unanswered, it is at least the latest one's age.
	MeanTime time.Duration
	// MinTime covers the latest reference and all later requests. Until one has a response, it is that age.
	MinTime time.Duration
	// AnswerCount is the cumulative number of requests that had a response head or ended without one.
	AnswerCount int
}

// BaselineTracker is shared by the endpoints of a service. The zero value is ready for use.
type BaselineTracker struct {
	unansweredCount, referenceCount, lastNumber atomic.Int64
	latestReference                             trackedRequest
	meanTime, minTime                           atomic.Int64
}

// ComputeBaseline takes the time now of reactor.ReadClock.
func (b *BaselineTracker) ComputeBaseline(now time.Duration) Baseline {
	age := b.latestReference.computeAge(now)
	baseline := Baseline{
		MeanTime:    time.Duration(b.meanTime.Load()),
		MinTime:     cmp.Or(time.Duration(b.minTime.Load()), age),
		AnswerCount: int(b.lastNumber.Load() - b.unansweredCount.Load()),
	}
	if b.referenceCount.Load() > 0 {
		baseline.MeanTime = max(baseline.MeanTime, age)
	}
	return baseline
}

// requestTicket identifies an unanswered request in its endpoint's trackers.
type requestTicket struct {
	queueNumber, baselineNumber int64
	isReference                 bool
}

func (e *Endpoint) beginRequest(now time.Duration) requestTicket {
	b := e.baseline
	ticket := requestTicket{e.queue.beginRequest(now), b.lastNumber.Add(1), b.unansweredCount.Add(1) <= MinQueueLength}
	if ticket.isReference {
		b.latestReference.storeRequest(ticket.baselineNumber, now)
		b.referenceCount.Add(1)
		b.minTime.Store(0)
	}
	return ticket
}

// endRequest takes the time until the response head, or until the request ended without one.
func (e *Endpoint) endRequest(ticket requestTicket, duration time.Duration, hasResponse bool) {
	const referenceAverageLength = 4
	e.queue.endRequest(ticket.queueNumber, hasResponse)
	b := e.baseline
	if b.unansweredCount.Add(-1); ticket.isReference {
		b.meanTime.Add((int64(duration) - b.meanTime.Load()) / referenceAverageLength)
		b.referenceCount.Add(-1)
	}
	if minimum := b.minTime.Load(); hasResponse && ticket.baselineNumber >= b.latestReference.number.Load() && (minimum == 0 || int64(duration) < minimum) {
		b.minTime.Store(max(1, int64(duration)))
	}
}
