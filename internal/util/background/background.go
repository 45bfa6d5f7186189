// Package background lets bulk work, such as hashing and copying, yield to a wake. Go's scheduler has
// no priorities, and a thread with a low priority in the kernel would stall the garbage collector.
package background

import (
	"sync"
	"sync/atomic"
	"time"
)

// A pause spends a budget of at most maxPauseDuration, which grows by budgetRate times
// the time between pauses. So bulk work runs at least a third of the time.
const (
	maxPauseDuration = 250 * time.Millisecond
	budgetRate       = 2
)

type pause struct {
	startTime time.Time
	wakeCount int // guarded by mutex
	timer     *time.Timer
	ended     chan struct{}
}

// The state is global, like the CPUs and the disk that it protects.
var (
	mutex sync.Mutex
	// currentPause is written under mutex.
	currentPause atomic.Pointer[pause]
	// zeroBudgetTime is when the budget would have been zero, had it grown without interruption.
	zeroBudgetTime time.Time
	// nextPauseStarted is nil until WaitForPause needs it.
	nextPauseStarted chan struct{}
)

// Pause blocks the callers of Yield until every caller of Pause has called resume, or
// the budget is spent. resume may be called repeatedly.
func Pause() (resume func()) {
	mutex.Lock()
	defer mutex.Unlock()
	p := currentPause.Load()
	if p == nil {
		p = startPauseLocked()
	}
	p.wakeCount++
	return sync.OnceFunc(func() {
		mutex.Lock()
		defer mutex.Unlock()
		if p.wakeCount--; p.wakeCount == 0 {
			p.endLocked()
		}
	})
}

func startPauseLocked() *pause {
	p := &pause{startTime: time.Now(), ended: make(chan struct{})}
	growthTime := min(p.startTime.Sub(zeroBudgetTime), maxPauseDuration/budgetRate)
	zeroBudgetTime = p.startTime.Add(-growthTime)
	p.timer = time.AfterFunc(growthTime*budgetRate, func() {
		mutex.Lock()
		defer mutex.Unlock()
		p.endLocked()
	})
	currentPause.Store(p)
	if nextPauseStarted != nil {
		close(nextPauseStarted)
		nextPauseStarted = nil
	}
	return p
}

func (p *pause) endLocked() {
	if !currentPause.CompareAndSwap(p, nil) {
		return
	}
	p.timer.Stop()
	close(p.ended)
	duration := time.Since(p.startTime) // exceeds maxPauseDuration if the process was stopped
	zeroBudgetTime = zeroBudgetTime.Add(duration + min(duration, maxPauseDuration)/budgetRate)
}

// WaitForPause returns true during a pause, or false once canceled is closed.
func WaitForPause(canceled <-chan struct{}) bool {
	mutex.Lock()
	if nextPauseStarted == nil {
		nextPauseStarted = make(chan struct{})
	}
	started, isPaused := nextPauseStarted, currentPause.Load() != nil
	mutex.Unlock()
	if !isPaused {
		select {
		case <-started:
		case <-canceled:
		}
	}
	select {
	case <-canceled:
		return false
	default:
		return true
	}
}

// Yield waits for the end of the current pause, if there is one. The caller must hold no lock that a wake needs.
func Yield() { YieldUntil(nil) }

// YieldUntil is Yield, but also returns when canceled is closed.
func YieldUntil(canceled <-chan struct{}) {
	if p := currentPause.Load(); p != nil {
		select {
		case <-p.ended:
		case <-canceled:
		}
	}
}
