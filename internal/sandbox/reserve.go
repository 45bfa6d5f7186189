//go:build linux

package sandbox

import (
	"context"
	"slices"
	"time"
)

// maxConcurrentCreations bounds the slots being created for waiters. Kernel
// locks serialize much of that work, so more would only add threads.
const maxConcurrentCreations = 32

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

// growLocked creates slots for waiters in parallel. It refills the reserve one
// slot at a time, which leaves the CPUs to the burst that emptied it.
func (p *Pool) growLocked() {
	recyclingCount := len(p.drainedSlots) + p.recyclerCount
	expectedCount := min(len(p.waiters)-recyclingCount, maxConcurrentCreations)
	isForReserve := expectedCount <= 0
	if isForReserve && len(p.idle)+recyclingCount-len(p.waiters) < p.reserveCount && time.Since(p.pressureTime) > p.config.SurplusTimeout {
		expectedCount = 1
	}
	for p.creatingCount < expectedCount && p.context.Err() == nil {
		p.creatingCount++
		p.slots.Add(1)
		go p.addSlot(isForReserve)
	}
}

func (p *Pool) addSlot(isForReserve bool) {
	var result acquisition
	if !isForReserve || p.config.CanGrowReserve() {
		releasePermit := p.permits.acquire()
		result.sandbox, result.err = p.createSandbox(useForRestore)
		releasePermit()
	} else {
		p.slots.Done()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.creatingCount--
	if result.sandbox != nil {
		p.putSandboxLocked(result.sandbox)
	} else if result.err != nil {
		p.serveWaiterLocked(result)
	}
	// After a failure, the reserve waits for the next Acquire or SetReserve.
	if result.sandbox != nil || len(p.waiters) > 0 {
		p.growLocked()
	}
}

// recycleSlot puts a new sandbox in the slot of one that has exited.
func (p *Pool) recycleSlot(exited *Sandbox) {
	exited.close()
	if !exited.slot.waitUntilDrained(p.context) {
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
