// Package background lets bulk work, such as hashing and copying, yield to a wake. Go's scheduler has
// no priorities, and a thread with a low priority in the kernel would stall the garbage collector.
package background

import (
	"sync"
	"sync/atomic"
	"time"
)

const maxPauseDuration = 40 * time.Millisecond

// The state is global, like the CPUs and the disk that it protects.
var (
	// resumed is non-nil during a pause, and is closed at its end.
	resumed atomic.Pointer[chan struct{}]

	mutex         sync.Mutex
	nextPauseTime time.Time
)

// Pause blocks the callers of Yield until resume is called, or for maxPauseDuration. It does nothing during
// another pause and for half as long afterwards, so bulk work runs at least a third of the time.
// resume may be called repeatedly.
func Pause() (resume func()) {
	mutex.Lock()
	defer mutex.Unlock()
	startTime, done := time.Now(), make(chan struct{})
	if startTime.Before(nextPauseTime) || !resumed.CompareAndSwap(nil, &done) {
		return func() {}
	}
	endPause := sync.OnceFunc(func() {
		mutex.Lock()
		defer mutex.Unlock()
		nextPauseTime = time.Now().Add(min(time.Since(startTime), maxPauseDuration) / 2)
		resumed.Store(nil)
		close(done)
	})
	timer := time.AfterFunc(maxPauseDuration, endPause)
	return func() {
		timer.Stop()
		endPause()
	}
}

// Yield waits for the end of the current pause, if there is one. The caller must hold no lock that a wake needs.
func Yield() {
	if done := resumed.Load(); done != nil {
		<-*done
	}
}
