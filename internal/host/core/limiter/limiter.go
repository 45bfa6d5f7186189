// Package limiter is the concurrency limit of one instance. It has no I/O or clock.
//
// A request that queues inside an app can neither move to another host nor be refused, and
// the app works on it even after its client has left. So an instance that is short of CPU
// gets only as many requests as it answers without queueing them (Little's law). Any other instance
// is waiting for something else, such as a long poll, and its limit grows as in TCP's slow
// start. The kernel's CPU accounting tells the two apart, which latency cannot. Latency in
// turn tells requests that need the CPU from a background thread that uses it.
package limiter

import (
	"math"
	"time"
)

const (
	// TargetDelay is the queueing delay that is tolerated in an instance, and again before it.
	TargetDelay = 50 * time.Millisecond
	// ControlInterval is the usual time between samples of an instance, and between rounds of a home.
	ControlInterval = 2 * TargetDelay
	// MaxBurstDelay is the wait in a queue from which a burst counts as an overload.
	// Below it, bursts and closed-loop clients are served late instead of refused.
	MaxBurstDelay = 500 * time.Millisecond
	// OverloadDuration is how long every reaction to an overload outlasts its cause.
	OverloadDuration = 2 * MaxBurstDelay
	// TargetUtilization is the CPU use above which a service gets a further instance or host.
	// It leaves room for random arrivals and for the traffic of a lost zone.
	TargetUtilization = 0.5
	// busyFraction is the runnable share of a sample from which an instance is busy. The kernel
	// counts CPU time at its 4 ms tick, so a spinning app can show 80% of a 10 ms sample.
	busyFraction = 0.75
	// IdleFraction is the runnable share below which an instance is idle.
	IdleFraction = 1 - busyFraction
	// An app that computes and then waits stays above its limit until a sample shows that it has run
	// out of work. It then gets the work of refillFactor × TargetDelay, so that such gaps are rare.
	refillFactor = 3
	// maxUnansweredWork is the CPU time after which a request of unknown cost is assumed to need no more.
	maxUnansweredWork = time.Second
	// averagingTime is the time constant of the mean CPU use. A longer sample is no evidence of the present load.
	averagingTime = 2 * ControlInterval
)

// Sample is a reading of an instance's cumulative CPU counters, whose origin is arbitrary.
type Sample struct {
	Time time.Duration
	// RunTime is the CPU time of all threads. WaitTime is the time in which a thread was runnable and none ran.
	RunTime, WaitTime time.Duration
	// CoreLimit is the instance's CPU quota.
	CoreLimit float64
	// IsLoading means that the host is reading the instance's working set. A Limiter ignores it.
	IsLoading bool
	// IsAppRunning means that the app's own code has started. A Limiter ignores it.
	IsAppRunning bool
}

// Limiter bounds an instance's unanswered requests: those without a response head.
type Limiter struct {
	burstSize              int
	unansweredCount, limit int
	// headroom is the number of requests that may be added between two samples that are not busy.
	// It doubles with each, but not before growthTime, which is TargetDelay after busyFraction was last reached.
	headroom   int
	growthTime time.Duration
	// abandonedCount estimates the requests on which the app still works although their clients have left.
	abandonedCount float64
	// recentAnswers decays with the time constant TargetDelay.
	recentAnswers float64
	latencies     latencyModel
	// The CPU time of the instance, in seconds, since the latest BeginRequest and the latest answer.
	workSinceRequest, workSinceAnswer float64
	// isShared means that the latest request began while the instance had another.
	isShared  bool
	meanCores float64
	isBusy    bool
	// idleDuration covers the latest consecutive idle samples, except one that follows a busy sample.
	idleDuration time.Duration
	hasSample    bool
	previous     Sample
}

// New returns a limiter that lets an idle instance take burstSize requests before a sample.
func New(burstSize int) Limiter {
	return Limiter{burstSize: burstSize, limit: burstSize, headroom: burstSize}
}

// AssumeBusy applies the limit of a busy instance until the next sample.
func (l *Limiter) AssumeBusy() {
	l.limit, l.headroom = l.latencies.computeLimit(min(1, l.GetUtilization()/busyFraction), l.burstSize), 1
}

// HasRoom reports whether the instance may get a further request.
func (l *Limiter) HasRoom() bool { return l.countRequests() < l.limit }

func (l *Limiter) countRequests() int { return l.unansweredCount + int(math.Ceil(l.abandonedCount)) }

// CountUnanswered returns the requests between BeginRequest and EndRequest.
func (l *Limiter) CountUnanswered() int { return l.unansweredCount }

// Request is the state of the limiter when a request began.
type Request struct {
	startTime time.Duration
	// concurrency includes the request itself.
	concurrency int
}

// BeginRequest counts a request that the instance has been given.
func (l *Limiter) BeginRequest(now time.Duration) Request {
	l.unansweredCount++
	l.workSinceRequest = 0
	concurrency := l.countRequests()
	l.isShared = concurrency > 1
	return Request{now, concurrency}
}

// EndRequest counts a request's response head or failure, or that its client has left before those.
func (l *Limiter) EndRequest(request Request, isAbandoned bool, now time.Duration) {
	l.unansweredCount--
	latency := now - request.startTime
	if isAbandoned {
		l.abandonedCount++
	} else {
		l.recentAnswers++
		l.workSinceAnswer = 0
	}
	if !isAbandoned || latency.Seconds() > l.latencies.latency.mean { // An abandoned request gives only a lower bound.
		l.latencies.addAnswer(request, latency, !l.isShared || l.IsIdle())
	}
}

// isProbeDue reports whether the requests have had more CPU time than they should need. They may be long polls beside a
// background thread, which only the answer to a further request can show. The interval doubles while there is no answer.
func (l *Limiter) isProbeDue() bool {
	backoff := min(l.workSinceAnswer-l.workSinceRequest, maxUnansweredWork.Seconds())
	expectedWork := latencyFactor * max(TargetDelay.Seconds(), l.latencies.latency.mean)
	return min(l.workSinceRequest, l.workSinceAnswer) > max(backoff, expectedWork)
}

// IsBusy reports whether the instance was short of CPU in the latest sample.
func (l *Limiter) IsBusy() bool { return l.isBusy }

// IsIdle reports whether the instance has mostly slept for TargetDelay. One sample is no proof:
// time that a hypervisor steals from a running thread is in neither counter.
func (l *Limiter) IsIdle() bool { return l.idleDuration >= TargetDelay }

// GetUtilization returns the mean CPU use as a fraction of what one thread of the instance can get.
func (l *Limiter) GetUtilization() float64 {
	if l.meanCores == 0 {
		return 0
	}
	return min(1, l.meanCores/min(1, l.previous.CoreLimit))
}

// Interval describes the time between two samples. It is zero for the first sample.
type Interval struct {
	Duration time.Duration
	// UsedCores is the mean number of cores that the instance used. RunnableCores counts a wait for a CPU as one.
	UsedCores, RunnableCores float64
}

// AddSample updates the limit. It ignores a sample that is no newer than the previous one.
func (l *Limiter) AddSample(sample Sample) Interval {
	previous, isFirst := l.previous, !l.hasSample
	elapsed := sample.Time - previous.Time
	if elapsed <= 0 && !isFirst {
		return Interval{}
	}
	l.previous, l.hasSample = sample, true
	if isFirst {
		return Interval{}
	}
	usedCores := max(0, float64(sample.RunTime-previous.RunTime)/float64(elapsed))
	waitFraction := max(0, float64(sample.WaitTime-previous.WaitTime)/float64(elapsed))
	runnableCores := max(usedCores, min(1, usedCores+waitFraction))
	l.idleDuration += elapsed
	if l.isBusy || runnableCores >= IdleFraction {
		l.idleDuration = 0
	}
	l.isBusy = runnableCores >= busyFraction
	if l.isBusy {
		l.growthTime = sample.Time + TargetDelay
	} else if sample.Time < l.growthTime && l.recentAnswers < latencyFactor {
		// Each request costs about TargetDelay or more, so none is added on a sample that may only lack stolen time.
		l.isBusy = l.unansweredCount > 0
	}
	l.abandonedCount = max(0, l.abandonedCount-usedCores*float64(elapsed)/float64(maxUnansweredWork))
	if !l.isBusy {
		l.abandonedCount = 0
	}
	l.meanCores += (usedCores - l.meanCores) * min(1, float64(elapsed)/float64(averagingTime))
	l.recentAnswers *= float64(TargetDelay) / float64(TargetDelay+elapsed)

	work := min(1, usedCores) * min(elapsed, averagingTime).Seconds()
	l.workSinceRequest, l.workSinceAnswer = l.workSinceRequest+work, l.workSinceAnswer+work

	switch {
	case l.isBusy:
		l.AssumeBusy()
		if l.isProbeDue() {
			l.limit = max(l.limit, l.countRequests()+1)
		}
	case elapsed > averagingTime && !l.HasRoom():
		// A burst has just filled an idle instance, and the next sample shows what it costs.
	default:
		if sample.Time >= l.growthTime {
			l.headroom = min(2*l.headroom, l.unansweredCount+l.burstSize)
		}
		if l.IsIdle() {
			l.headroom = max(l.headroom, l.burstSize)
		}
		l.limit = l.unansweredCount + max(l.headroom, int(refillFactor*l.recentAnswers))
	}
	return Interval{Duration: elapsed, UsedCores: usedCores, RunnableCores: runnableCores}
}
