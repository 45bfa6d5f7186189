package policy

import (
	"math"
	"time"

	"cirrus.example/cirrus/internal/router/routing"
)

const (
	initialWindowSize = 4
	// latencySmoothing is the inverse of a sample's weight in the mean latency.
	latencySmoothing = 5
)

// window limits one service's requests to which one host has not replied, by slow
// start and AIMD as in TCP. A lease is a reply, so a slow app or a long poll does not fill it.
type window struct {
	host *routing.Host
	size float64
	// usedCount counts the requests in stateSent, and unansweredCount all without a response head.
	usedCount, unansweredCount int
	// decreaseTime is zero during slow start. Nothing is sent before resumeTime.
	decreaseTime, resumeTime time.Duration
	// latency is the moving average of the time to a response head, as of latencyTime.
	latency, latencyTime time.Duration
}

func (w *window) isOpen(now time.Duration) bool {
	return w.usedCount < int(w.size) && now >= w.resumeTime
}

func (w *window) isMostlyUsed() bool { return float64(2*w.usedCount) > w.size }

func (w *window) increaseSize() {
	switch {
	case !w.isMostlyUsed():
	case w.decreaseTime == 0:
		w.size++
	default:
		w.size += 1 / w.size
	}
}

// decreaseSize halves the window once for all requests that were sent before the previous decrease.
func (w *window) decreaseSize(sendTime, now time.Duration) {
	if sendTime >= w.decreaseTime {
		w.size, w.decreaseTime = max(1, w.size/2), now
	}
}

func (w *window) recordLatency(latency, now time.Duration) {
	if w.latency == 0 {
		w.latency = latency
	}
	w.latency += (latency - w.latency) / latencySmoothing
	w.latencyTime = now
}

// estimateDelay is the mean latency times the unanswered requests, including the
// next. The latency decays, so that a host that was slow is tried again.
func (w *window) estimateDelay(now time.Duration) float64 {
	decay := math.Exp(float64(w.latencyTime-now) / float64(historyDuration))
	return (float64(time.Millisecond) + float64(w.latency)*decay) * float64(w.unansweredCount+1)
}
