package forwarder

import (
	"sync/atomic"
	"time"
)

const (
	// A request that starts beside fewer than maxReferenceCount unanswered ones is a reference.
	maxReferenceCount = 8
	// A response is late if it takes lateMargin more than 1.5 times the base time.
	lateMargin = 100 * time.Millisecond
	// The moving averages cover about so many references and responses.
	referenceAverageLength, responseAverageLength = 4, 16

	fractionScale   = 1 << 10
	minLateFraction = fractionScale * 3 / 4

	// A limit outlasts the lateness by limitRetention, which is less than routers hold a request.
	// For up to maxRenewalDuration, it is renewed while responses take less than maxLimitedTime.
	limitRetention     = 2 * time.Second
	maxRenewalDuration = 30 * time.Second
	maxLimitedTime     = 500 * time.Millisecond
	wakeLimitDuration  = time.Second
)

// QueueDetector tells requests that queue behind each other from requests that are
// slow by themselves, such as long polls. It compares them with references, which
// had no queue ahead of them. The endpoints of one service share it. See
// journal/190-slow-requests-are-no-queue.md.
//
// The zero value is ready for concurrent use.
type QueueDetector struct {
	unansweredCount, referenceCount atomic.Int32
	// baseTime averages the response times of references, and meanTime those of all requests.
	baseTime, meanTime, lateFraction movingAverage
	limitEndTime, renewalEndTime     time.Duration
}

// NewQueueDetector returns a detector that allows a limit for wakeLimitDuration without
// evidence. A sudden load would otherwise stay on the home before its first responses are late.
func NewQueueDetector(now time.Duration) *QueueDetector {
	return &QueueDetector{limitEndTime: now + wakeLimitDuration}
}

type movingAverage struct{ atomic.Int64 }

// addSample may lose a concurrent sample.
func (a *movingAverage) addSample(sample, length int64) {
	average := a.Load()
	if change := (sample - average) / length; change != 0 {
		a.Store(average + change)
	}
}

// CheckNeedsLimit reports whether most recent responses were late, or a limit has
// just made them prompt. hasAnswers covers the time since the previous call. Calls must not overlap.
func (d *QueueDetector) CheckNeedsLimit(hasAnswers bool, now time.Duration) bool {
	switch meanTime := d.meanTime.Load(); {
	case !hasAnswers:
	case d.referenceCount.Load() == 0 && d.lateFraction.Load() >= minLateFraction: // an unanswered reference may raise baseTime
		d.limitEndTime, d.renewalEndTime = now+limitRetention, now+maxRenewalDuration
	case now < min(d.limitEndTime, d.renewalEndTime) && time.Duration(meanTime) < maxLimitedTime:
		d.limitEndTime = now + limitRetention
		d.baseTime.Store(min(d.baseTime.Load(), meanTime)) // the references may have waited for a CPU too
	}
	return now < d.limitEndTime
}

func (d *QueueDetector) beginRequest() (isReference bool) {
	if isReference = d.unansweredCount.Add(1) <= maxReferenceCount; isReference {
		d.referenceCount.Add(1)
	}
	return isReference
}

// endRequest takes the time until the response head, or until the request ended without one.
func (d *QueueDetector) endRequest(isReference bool, duration time.Duration) {
	var lateness int64
	if d.unansweredCount.Add(-1); isReference {
		d.baseTime.addSample(int64(duration), referenceAverageLength)
		d.referenceCount.Add(-1)
	} else if duration > lateMargin+time.Duration(d.baseTime.Load())*3/2 {
		lateness = fractionScale
	}
	d.meanTime.addSample(int64(duration), responseAverageLength)
	d.lateFraction.addSample(lateness, responseAverageLength)
}
