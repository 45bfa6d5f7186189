package clusterapi

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxConcurrentDownloads is the size of a slotPool. It bounds the blobs in memory.
	maxConcurrentDownloads = 32
	// A host gets a slot only while more than freeSlotsPerHeldSlot are free for each that it
	// holds. One host therefore holds at most 8, and it takes at least 10 hosts to exhaust a pool.
	freeSlotsPerHeldSlot = 3
	// queueProgressInterval is far below the idle timeout of a host's download.
	queueProgressInterval = 2 * time.Second
)

// slotPool shares download slots among hosts. The zero value is ready for use.
type slotPool struct {
	// sentBytes counts what the holders of slots have written.
	sentBytes atomic.Int64

	mutex           sync.Mutex
	heldCount       int
	heldCountByHost map[string]int
	waiters         []*slotWaiter
}

type slotWaiter struct {
	hostName string
	granted  chan struct{}
}

// acquireSlot waits for a slot. It calls onProgress after each queueProgressInterval in which sentBytes has grown.
func (p *slotPool) acquireSlot(ctx context.Context, hostName string, onProgress func()) (release func(), err error) {
	waiter, sentBytes := &slotWaiter{hostName, make(chan struct{})}, p.sentBytes.Load()
	p.addWaiter(waiter)
	for ticks := time.Tick(queueProgressInterval); ; {
		select {
		case <-waiter.granted:
			return func() { p.removeWaiter(waiter) }, nil
		case <-ctx.Done():
			p.removeWaiter(waiter)
			return nil, ctx.Err()
		case <-ticks:
			if current := p.sentBytes.Load(); current != sentBytes {
				sentBytes = current
				onProgress()
			}
		}
	}
}

func (p *slotPool) addWaiter(waiter *slotWaiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.heldCountByHost == nil {
		p.heldCountByHost = map[string]int{}
	}
	if !p.tryGrantLocked(waiter) {
		p.waiters = append(p.waiters, waiter)
	}
}

// removeWaiter releases the slot of waiter, or dequeues it if it has none.
func (p *slotPool) removeWaiter(waiter *slotWaiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.Index(p.waiters, waiter); index >= 0 {
		p.waiters = slices.Delete(p.waiters, index, index+1)
		return
	}
	p.heldCount--
	p.heldCountByHost[waiter.hostName]--
	if p.heldCountByHost[waiter.hostName] == 0 {
		delete(p.heldCountByHost, waiter.hostName)
	}
	p.waiters = slices.DeleteFunc(p.waiters, p.tryGrantLocked)
}

func (p *slotPool) tryGrantLocked(waiter *slotWaiter) bool {
	if maxConcurrentDownloads-p.heldCount <= freeSlotsPerHeldSlot*p.heldCountByHost[waiter.hostName] {
		return false
	}
	p.heldCount++
	p.heldCountByHost[waiter.hostName]++
	close(waiter.granted)
	return true
}
