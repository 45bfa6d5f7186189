package dispatch

import (
	"math/rand/v2"
	"time"
)

// See journal/200-overload-with-many-routers.md.
const (
	// A window grows by one per response at first. A rejection resets that
	// increment to zero, and each response adds incrementStep to it.
	incrementStep = 1.0 / 32
	// A full window without a response or rejection for recoveryDelay holds slow
	// requests, such as long polls. It then doubles every throttleInterval.
	recoveryDelay = 500 * time.Millisecond

	// A rejection that leaves no request on the host starts a pause, because one
	// request from every router can be too many. The two factors balance at four
	// responses per rejection, whatever the number of routers.
	minPause, initialPause, maxPause = 10 * time.Millisecond, 70 * time.Millisecond, 2 * time.Second
	pauseGrowth, pauseDecay          = 1.4, 0.92
)

// window bounds a throttle's unanswered requests on one host.
type window struct {
	throttle        *throttle
	size, increment float64
	usedCount       int
	pause           time.Duration
	// Nothing is sent before resumeTime, and the size doubles from recoveryTime on.
	resumeTime, recoveryTime time.Duration
}

func (w *window) isFull() bool { return w.usedCount >= int(w.size) }

func (w *window) restartGrowth(now time.Duration) {
	w.size, w.increment, w.recoveryTime = 1, 1, now+recoveryDelay
}

func (w *window) recordAnswer() {
	now := w.throttle.dispatcher.loop.Now()
	w.throttle.progressTime, w.recoveryTime = now, max(w.recoveryTime, now+recoveryDelay)
	w.pause = max(minPause, time.Duration(float64(w.pause)*pauseDecay))
	if w.increment = min(1, w.increment+incrementStep); 2*w.usedCount >= int(w.size) {
		w.size += w.increment
	}
}

func (w *window) recordRejection(now time.Duration) {
	w.size = max(1, min(w.size, float64(w.usedCount)))
	if w.usedCount == 0 && now >= w.resumeTime {
		pause := min(maxPause, time.Duration(float64(w.pause)*pauseGrowth))
		if w.throttle.isOverloadReported { // A host that is back from a fault must be found soon.
			w.pause, pause = pause, pause/2+rand.N(pause/2)
		}
		w.resumeTime = now + pause
	}
	w.recoveryTime = max(now, w.resumeTime) + recoveryDelay
	w.throttle.expiryTime = max(w.throttle.expiryTime, w.recoveryTime)
}

func (a *admission) releaseWindow() {
	if a.window != nil {
		a.window.usedCount--
		a.window.throttle.deferUpdate()
		a.window = nil
	}
}
