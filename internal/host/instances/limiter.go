package instances

import (
	"cmp"
	"math"
	"time"

	"cirrus.example/cirrus/internal/host/forwarder"
)

// A service is saturated when the machine is busy, and an instance has a delayed queue and
// always a runnable thread. Further requests would only queue inside the instance, where
// they can neither move to another host nor be refused. See journal/201-queues-in-instances.md.
const (
	// A request may take maxQueueDelay plus baselineFactor times what it takes without a queue.
	maxQueueDelay  = 100 * time.Millisecond
	baselineFactor = 1.25
	// A sample with a runnable thread adds 1 to a score, and one without subtracts idlePenalty.
	saturatedScore, maxScore, idlePenalty = 3, 5, 2
	// From largeBacklog on, the samples begin before a delay shows.
	largeBacklog = 32
	// Samples are expensive, so at a score of zero or maxScore they are settledSampleInterval apart.
	settledSampleInterval = 400 * time.Millisecond
	// A limit hides the delay. So it lasts until limitRetention after its latest
	// rejection, unless the app takes over maxLimitedBaseline without a queue.
	limitRetention     = 3 * time.Second
	maxLimitedBaseline = time.Second
)

// queueSample describes one service on this host.
type queueSample struct {
	forwarder.Baseline
	// delay is that of the longest queue.
	delay                    time.Duration
	queuedCount, waiterCount int
}

// limiter bounds a service's backlog: its requests that wait for an instance or are queued in one. It does no I/O.
type limiter struct {
	// limit is zero if there is none.
	limit                     int
	rejectionTime, updateTime time.Duration

	sample     queueSample
	sampleTime time.Duration
	// answerRate is a moving average, per second.
	answerRate float64
	// nextMinTime replaces minTime limitRetention after minUpdateTime.
	minTime, nextMinTime, minUpdateTime time.Duration
	// isDelayed means that the queue is too long, or would be without the limit.
	isDelayed bool

	runnableScore        int
	nextThreadSampleTime time.Duration
}

func computeAllowedDelay(baseline time.Duration) time.Duration {
	return maxQueueDelay + time.Duration(baselineFactor*float64(baseline))
}

func (l *limiter) needsCPUSample() bool {
	return l.isDelayed || l.sample.queuedCount+l.sample.waiterCount >= largeBacklog
}

// addQueueSample takes whether any service has been saturated within limitRetention. If so, the
// references behind sample.MeanTime have probably waited for a CPU too, and are ignored.
func (l *limiter) addQueueSample(sample queueSample, isHostOverloaded bool, now time.Duration) {
	if l.sampleTime != 0 {
		rate := float64(max(0, sample.AnswerCount-l.sample.AnswerCount)) / (now - l.sampleTime).Seconds()
		l.answerRate = (3*cmp.Or(l.answerRate, rate) + rate) / 4
	}
	// An instance that gets no CPU for a while is no slow app, so minTime rises late.
	if l.nextMinTime = min(l.nextMinTime, sample.MinTime); sample.MinTime <= l.minTime || l.sampleTime == 0 {
		l.minTime, l.nextMinTime, l.minUpdateTime = sample.MinTime, math.MaxInt64, now
	} else if now > l.minUpdateTime+limitRetention {
		l.minTime, l.nextMinTime, l.minUpdateTime = l.nextMinTime, math.MaxInt64, now
	}
	l.sample, l.sampleTime = sample, now
	baseline := sample.MeanTime
	if isHostOverloaded {
		baseline = l.minTime
	}
	// Before a delay shows, waiters would start instances, which take yet more CPU.
	isFlooded := sample.queuedCount >= forwarder.MinQueueLength && sample.waiterCount >= largeBacklog && l.runnableScore >= saturatedScore-1
	l.isDelayed = isFlooded || sample.delay > computeAllowedDelay(baseline) || l.isDelayed && l.runnableScore > 0 && l.minTime < maxLimitedBaseline
}

func (l *limiter) addCPUSample(isMachineBusy bool, hasRunnableThread func() bool, now time.Duration) {
	switch {
	case !isMachineBusy || !l.needsCPUSample():
		l.runnableScore = 0
		return
	case now < l.nextThreadSampleTime:
		return
	case hasRunnableThread():
		l.runnableScore = min(maxScore, l.runnableScore+1)
	default:
		l.runnableScore = max(0, l.runnableScore-idlePenalty)
	}
	if l.runnableScore == 0 || l.runnableScore == maxScore {
		l.nextThreadSampleTime = now + settledSampleInterval
	}
}

// updateLimit doubles a limit that rejects requests of a service that is not saturated.
func (l *limiter) updateLimit(now time.Duration) (isSaturated bool) {
	if l.limit == 0 {
		l.rejectionTime = now
	}
	switch {
	case now > l.rejectionTime+limitRetention:
		l.limit, l.isDelayed = 0, false
	case l.isDelayed && l.runnableScore >= saturatedScore:
		l.limit, isSaturated = max(forwarder.MinQueueLength, int(l.answerRate*computeAllowedDelay(l.minTime).Seconds())), true
	case l.rejectionTime >= l.updateTime:
		l.limit *= 2
	}
	l.updateTime = now
	return isSaturated
}
