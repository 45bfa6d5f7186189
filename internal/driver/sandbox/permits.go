//go:build linux

package sandbox

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// permitTimeout keeps an operation that waits for a disk or for its CPU quota
// from delaying the others.
const permitTimeout = 25 * time.Millisecond

// permits bounds the restores and preparations in progress, so that a burst of
// wakes leaves CPUs and event loops to warm requests (journal 155).
type permits struct {
	count     int
	timeout   time.Duration
	semaphore *semaphore.Weighted
}

func newPermits(count int, timeout time.Duration) *permits {
	return &permits{count, timeout, semaphore.NewWeighted(int64(count))}
}

func getDefaultPermitCount() int { return max(2, runtime.NumCPU()/2) }

// acquire waits for a permit, in order of arrival. The permit expires after the
// timeout. release may be called repeatedly.
func (p *permits) acquire() (release func()) {
	_ = p.semaphore.Acquire(context.Background(), 1) // fails only if its context ends
	return p.startExpiry()
}

// tryAcquireSpare returns nil unless more than half of the permits are free.
func (p *permits) tryAcquireSpare() (release func()) {
	half := int64(p.count / 2)
	if !p.semaphore.TryAcquire(half + 1) {
		return nil
	}
	p.semaphore.Release(half)
	return p.startExpiry()
}

func (p *permits) startExpiry() (release func()) {
	releaseOnce := sync.OnceFunc(func() { p.semaphore.Release(1) })
	expiry := time.AfterFunc(p.timeout, releaseOnce)
	return func() {
		expiry.Stop()
		releaseOnce()
	}
}
