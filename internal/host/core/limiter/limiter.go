// Package limiter is the concurrency limit of one instance. It has no I/O or clock.
//
// A request that queues inside an app can neither move to another host nor be refused, and
// the app works on it even after its client has left. So an instance that is short of CPU
// gets only as many requests as it answers in TargetDelay (Little's law). Any other instance
// is waiting for something else, such as a long poll, and its limit grows as in TCP's slow
// start. The signal is the kernel's CPU accounting, because latency cannot tell the two apart.
// The cost is that an app with a thread that never sleeps is limited too.
package limiter

import (
	"math"
	"time"
)

const (
	// TargetDelay is the queueing delay that is tolerated in an instance, and again before it.
	TargetDelay = 50 * time.Millisecond
	// busyFraction is the runnable share of a sample from which an instance is busy. The kernel
	// counts CPU time at its 4 ms tick, so a spinning app can show 80% of a 10 ms sample.
	busyFraction = 0.75
	// idleFraction is the runnable share below which an instance is idle.
	idleFraction = 0.25
	// minLimit keeps a second request ready when the app finishes the first.
	minLimit = 2
	// An app that computes and then waits stays above its limit until a sample shows that it has run
	// out of work. It then gets the work of refillFactor × TargetDelay, so that such gaps are rare.
	refillFactor = 3
	// An abandoned request counts until the instance is not busy, or has run for maxAbandonedWork.
	maxAbandonedWork = time.Second
	// averagingTime is the time constant of the mean CPU use. A longer sample is no evidence of the present load.
	averagingTime = 200 * time.Millisecond
)

// Sample is a reading of an instance's cumulative CPU counters, whose origin is arbitrary.
type Sample struct {
	Time time.Duration
	// RunTime is the CPU time of all threads. WaitTime is the time in which a thread was runnable and none ran.
	RunTime, WaitTime time.Duration
	// CoreLimit is the instance's CPU quota.
	CoreLimit float64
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
	meanCores     float64
	isBusy        bool
	// idleDuration covers the latest consecutive idle samples, except one that follows a busy sample.
	idleDuration time.Duration
	hasSample    bool
	previous     Sample
}

// New returns a limiter that lets an idle instance take burstSize requests before a sample.
func New(burstSize int) Limiter {
	return Limiter{burstSize: burstSize, limit: burstSize, headroom: burstSize}
}

// HasRoom reports whether the instance may get a further request.
func (l *Limiter) HasRoom() bool { return l.unansweredCount+int(math.Ceil(l.abandonedCount)) < l.limit }

// CountUnanswered returns the requests between BeginRequest and EndRequest.
func (l *Limiter) CountUnanswered() int { return l.unansweredCount }

// BeginRequest counts a request that the instance has been given.
func (l *Limiter) BeginRequest() { l.unansweredCount++ }

// EndRequest counts a request's response head or failure, or that its client has left before those.
func (l *Limiter) EndRequest(isAbandoned bool) {
	l.unansweredCount--
	if isAbandoned {
		l.abandonedCount++
	} else {
		l.recentAnswers++
	}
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
	// RunnableCores is the mean number of cores that the instance used, with a wait for a CPU counted as one.
	RunnableCores float64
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
	if l.isBusy || runnableCores >= idleFraction {
		l.idleDuration = 0
	}
	l.isBusy = runnableCores >= busyFraction
	if l.isBusy {
		l.growthTime = sample.Time + TargetDelay
	} else if sample.Time < l.growthTime && l.recentAnswers < minLimit {
		// Each request costs about TargetDelay or more, so none is added on a sample that may only lack stolen time.
		l.isBusy = runnableCores >= idleFraction
	}
	l.abandonedCount = max(0, l.abandonedCount-usedCores*float64(elapsed)/float64(maxAbandonedWork))
	if !l.isBusy {
		l.abandonedCount = 0
	}
	l.meanCores += (usedCores - l.meanCores) * min(1, float64(elapsed)/float64(averagingTime))
	l.recentAnswers *= float64(TargetDelay) / float64(TargetDelay+elapsed)

	switch {
	case l.isBusy:
		l.limit, l.headroom = max(minLimit, int(math.Round(minLimit*usedCores)), int(l.recentAnswers)), 1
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
	return Interval{Duration: elapsed, RunnableCores: runnableCores}
}
