package forwarder

import (
	"sync/atomic"
	"time"
)

const (
	// A request that starts beside fewer than maxReferenceCount unanswered ones is a reference.
	maxReferenceCount = 8
	// A response is late if it takes lateMargin more than 1.25 times the base time.
	lateMargin = 100 * time.Millisecond
	// The late fraction is a moving average over about lateAverageLength responses, in units of 1/fractionScale.
	lateAverageLength, fractionScale = 16, 1 << 10
	minLateFraction                  = fractionScale * 3 / 4
)

// QueueDetector tells requests that queue behind each other from requests that are
// slow by themselves, such as long polls. It compares them with references, which
// had no queue ahead of them. The endpoints of one service share it.
//
// The zero value is ready for concurrent use. A concurrent update of an average may be lost.
type QueueDetector struct {
	unansweredCount, referenceCount, lateFraction atomic.Int32
	// baseTime is a decaying maximum of the references' response times.
	baseTime atomic.Int64
}

// HasQueue reports whether most recent responses were late. It is false while a
// reference is unanswered, since the base time may then be too low.
func (d *QueueDetector) HasQueue() bool {
	return d.referenceCount.Load() == 0 && d.lateFraction.Load() >= minLateFraction
}

func (d *QueueDetector) beginRequest() (isReference bool) {
	if isReference = d.unansweredCount.Add(1) <= maxReferenceCount; isReference {
		d.referenceCount.Add(1)
	}
	return isReference
}

// endRequest takes the time until the response head, or until the request ended without one.
func (d *QueueDetector) endRequest(isReference bool, duration time.Duration) {
	baseTime, sample := time.Duration(d.baseTime.Load()), int32(0)
	if d.unansweredCount.Add(-1); isReference {
		d.baseTime.Store(int64(max(duration, baseTime-baseTime/maxReferenceCount)))
		d.referenceCount.Add(-1)
	} else if duration > lateMargin+baseTime+baseTime/4 {
		sample = fractionScale
	}
	if fraction := d.lateFraction.Load(); (sample-fraction)/lateAverageLength != 0 {
		d.lateFraction.Store(fraction + (sample-fraction)/lateAverageLength)
	}
}
