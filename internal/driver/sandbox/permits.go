//go:build linux

package sandbox

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// permitTimeout keeps an operation that waits for a disk or for its CPU quota
// from delaying the others.
const permitTimeout = 25 * time.Millisecond

// A restore lets smaller ones pass for about as long as it takes itself on a busy host, up to maxPermitSlack.
const (
	permitSlackPerByte = 5 * time.Nanosecond
	maxPermitSlack     = 200 * time.Millisecond
)

// permits bounds the restores and preparations in progress, so that a burst of wakes leaves CPUs and event
// loops to warm requests. Its queue is earliest deadline first, which favors small restores and starves none.
type permits struct {
	count   int
	timeout time.Duration

	mutex     sync.Mutex
	usedCount int
	waiters   []permitWaiter // sorted by deadline; empty unless usedCount is count
}

type permitWaiter struct {
	deadline time.Time
	granted  chan struct{}
}

func newPermits(count int, timeout time.Duration) *permits {
	return &permits{count: count, timeout: timeout}
}

func getDefaultPermitCount() int { return max(2, runtime.NumCPU()/2) }

// acquire waits for a permit, which expires after the timeout. release may be called repeatedly.
func (p *permits) acquire() (release func()) { return p.acquireForLoad(0) }

// acquireForLoad is acquire for a restore that will load about loadBytes.
func (p *permits) acquireForLoad(loadBytes int64) (release func()) {
	waiter := permitWaiter{time.Now().Add(min(time.Duration(loadBytes)*permitSlackPerByte, maxPermitSlack)), make(chan struct{})}
	p.mutex.Lock()
	index := len(p.waiters)
	for index > 0 && p.waiters[index-1].deadline.After(waiter.deadline) {
		index--
	}
	p.waiters = slices.Insert(p.waiters, index, waiter)
	p.grantPermitsLocked()
	p.mutex.Unlock()
	<-waiter.granted
	return p.startExpiry()
}

func (p *permits) grantPermitsLocked() {
	for ; len(p.waiters) > 0 && p.usedCount < p.count; p.waiters = p.waiters[1:] {
		p.usedCount++
		close(p.waiters[0].granted)
	}
}

// tryAcquireSpare returns nil unless more than half of the permits are free.
func (p *permits) tryAcquireSpare() (release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count-p.usedCount <= p.count/2 {
		return nil
	}
	p.usedCount++
	return p.startExpiry()
}

func (p *permits) startExpiry() (release func()) {
	releaseOnce := sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.usedCount--
		p.grantPermitsLocked()
	})
	expiry := time.AfterFunc(p.timeout, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}
}
