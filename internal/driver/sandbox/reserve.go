//go:build linux

package sandbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/util/background"
)

// refillDelay lets the wakes that took from the reserve finish before it is
// refilled.
const refillDelay = 50 * time.Millisecond

// maxRefillers bounds the parallel refills. Kernel locks serialize much of their work.
const maxRefillers = 4

// minCreatorLimit slots may be created at once for waiting wakes, without permits: a creation mostly sleeps in the kernel.
const minCreatorLimit = 16

var errNoRoomForReserve = errors.New("descriptors, pids or memory are too scarce for an idle sandbox")

// SetReserve sets how many idle sandboxes the pool keeps without demand.
func (p *Pool) SetReserve(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reserveCount = count
	p.growLocked()
	p.scheduleShrinkLocked()
}

// CountIdle returns how many sandboxes are ready.
func (p *Pool) CountIdle() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.idle)
}

// takeSandbox returns the newest idle sandbox, so that a surplus ages, or else
// the next one that is created or recycled.
func (p *Pool) takeSandbox(ctx context.Context) (*Sandbox, error) {
	waiter := make(chan acquisition, 1)
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		waiter <- acquisition{sandbox: p.idle[last].sandbox}
		p.idle = slices.Delete(p.idle, last, last+1)
	} else if p.context.Err() != nil {
		waiter <- acquisition{err: ErrPoolClosed}
	} else {
		p.waiters = append(p.waiters, waiter)
	}
	p.growLocked()
	p.mutex.Unlock()

	var result acquisition
	select {
	case result = <-waiter:
	case <-ctx.Done():
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if index := slices.Index(p.waiters, waiter); index >= 0 {
			p.waiters = slices.Delete(p.waiters, index, index+1)
			return nil, context.Cause(ctx)
		}
		result = <-waiter
	}
	return result.sandbox, result.err
}

func (p *Pool) serveWaiterLocked(result acquisition) bool {
	if len(p.waiters) == 0 {
		return false
	}
	p.waiters[0] <- result
	p.waiters = p.waiters[1:]
	return true
}

func (p *Pool) putSandboxLocked(sandbox *Sandbox) {
	if p.context.Err() != nil {
		go p.destroySandbox(sandbox)
	} else if !p.serveWaiterLocked(acquisition{sandbox: sandbox}) {
		p.idle = append(p.idle, idleSandbox{sandbox, time.Now()})
		p.scheduleShrinkLocked()
	}
}

// growLocked creates slots for the waiters that no recycled slot will serve, and for the reserve.
func (p *Pool) growLocked() {
	if p.context.Err() != nil {
		return
	}
	for p.creatingCount < min(len(p.waiters)-len(p.drainedSlots)-p.recyclerCount, max(p.permits.count, minCreatorLimit)) {
		p.creatingCount++
		p.slots.Add(1)
		go p.createForWaiter()
	}
	for p.refillerCount < min(p.countMissingLocked(), p.permits.count/2, maxRefillers) {
		p.refillerCount++
		go p.refillReserve()
	}
}

// countMissingLocked returns how many slots the reserve lacks.
func (p *Pool) countMissingLocked() int {
	if p.context.Err() != nil || time.Since(p.pressureTime) < p.config.SurplusTimeout {
		return 0
	}
	return p.reserveCount - max(0, len(p.idle)+len(p.drainedSlots)+p.recyclerCount+p.creatingCount-len(p.waiters))
}

func (p *Pool) createForWaiter() {
	sandbox, err := p.createSandbox(useForRestore)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.creatingCount--
	if err == nil {
		p.putSandboxLocked(sandbox)
	} else {
		p.serveWaiterLocked(acquisition{err: err})
	}
	p.growLocked()
}

// refillReserve creates slots while few wakes are in progress. After a failure,
// the reserve waits for the next Acquire or SetReserve.
func (p *Pool) refillReserve() {
	time.Sleep(refillDelay)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for err := error(nil); err == nil && p.countMissingLocked() >= p.refillerCount; {
		p.slots.Add(1)
		p.mutex.Unlock()
		var sandbox *Sandbox
		sandbox, err = p.createForReserve()
		p.mutex.Lock()
		if sandbox != nil {
			p.putSandboxLocked(sandbox)
		}
	}
	p.refillerCount--
}

// createForReserve is createSandbox, but only sleeps and returns nil if the host is busy.
func (p *Pool) createForReserve() (*Sandbox, error) {
	releasePermit := p.permits.tryAcquireSpare()
	if releasePermit == nil {
		p.slots.Done()
		time.Sleep(refillDelay)
		return nil, nil
	}
	defer releasePermit()
	if !p.hasSpareDescriptors() || !p.config.CanGrowReserve() {
		p.slots.Done()
		return nil, errNoRoomForReserve
	}
	return p.createSandbox(useForRestore)
}

// hasSpareDescriptors stops the reserve's growth before descriptors become scarce.
func (p *Pool) hasSpareDescriptors() bool {
	const duplicateCount = 32 // more than the low numbers that temporary descriptors keep free
	var duplicates []int
	defer func() { closeDescriptors(duplicates) }()
	for range duplicateCount {
		duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return false
		}
		duplicates = append(duplicates, duplicate)
		if duplicate >= p.config.DescriptorLimit*8/10 {
			return false
		}
	}
	return true
}

// recycleSlot puts a new sandbox in the slot of one that has exited.
func (p *Pool) recycleSlot(exited *Sandbox) {
	if p.CountIdle() > 0 { // No wake waits for this slot.
		exited.releasePermit()
		background.YieldUntil(p.context.Done())
	}
	exited.close()
	isDrained := exited.slot.waitUntilDrained(p.context)
	p.drainingCount.Add(-1)
	if !isDrained {
		p.destroySlot(exited.slot)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.drainedSlots = append(p.drainedSlots, exited.slot)
	for len(p.drainedSlots) > 0 && p.recyclerCount < p.permits.count {
		next := p.drainedSlots[0]
		p.drainedSlots = p.drainedSlots[1:]
		p.recyclerCount++
		p.mutex.Unlock()
		releasePermit := p.permits.acquire()
		sandbox, err := p.forkSandbox(p.context, next, useForRestore)
		releasePermit()
		if err != nil {
			p.destroySlot(next)
		}
		p.mutex.Lock()
		p.recyclerCount--
		if err == nil {
			p.putSandboxLocked(sandbox)
		}
		p.growLocked()
	}
}

// relieveDescriptorPressure destroys one idle sandbox and pauses the growth of
// the reserve, which must never be the reason that a request is refused.
func (p *Pool) relieveDescriptorPressure() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pressureTime = time.Now()
	if len(p.idle) > 0 {
		go p.destroySandbox(p.takeOldestLocked())
	}
}

func (p *Pool) takeOldestLocked() *Sandbox {
	sandbox := p.idle[0].sandbox
	p.idle = slices.Delete(p.idle, 0, 1)
	return sandbox
}

// getSurplusAgeLocked returns for how long the pool has been above its reserve
// without interruption. idle is a stack, so that is the age of its first entry
// beyond the reserve.
func (p *Pool) getSurplusAgeLocked() time.Duration { return time.Since(p.idle[p.reserveCount].since) }

func (p *Pool) scheduleShrinkLocked() {
	if p.shrinkTimer == nil && len(p.idle) > p.reserveCount {
		p.shrinkTimer = time.AfterFunc(p.config.SurplusTimeout-p.getSurplusAgeLocked(), p.destroyOldestSurplus)
	}
}

func (p *Pool) destroyOldestSurplus() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) > p.reserveCount && p.getSurplusAgeLocked() >= p.config.SurplusTimeout {
		sandbox := p.takeOldestLocked()
		p.mutex.Unlock()
		p.destroySandbox(sandbox)
		p.mutex.Lock()
	}
	p.shrinkTimer = nil
	p.scheduleShrinkLocked()
}
