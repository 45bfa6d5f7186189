package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
)

const (
	// The first failed restore is retried at once. Later ones back off exponentially,
	// and for at least as long as they took. One that found no memory is retried after minimumBackoff.
	minimumBackoff = 100 * time.Millisecond
	maximumBackoff = 5 * time.Second
	// failureRetention is how long after its back-off a pool remembers failures.
	failureRetention = 30 * time.Second
	// cpusPerBoot is the default CPU limit of an instance.
	cpusPerBoot = 2
)

// WarmUp starts one instance of each revision that has traffic and no instance.
// It returns false if the host takes no new work.
func (g *Gate) WarmUp(service *Service, now time.Duration) bool {
	canStart := g.CanAdmit(now)
	for i := range service.Record.Revisions {
		if revision := &service.Record.Revisions[i]; revision.Weight > 0 && canStart {
			g.activateService(service)
			pool := service.getOrCreatePool(revision)
			pool.isWarmingUp = len(pool.instances) == 0
			canStart = !pool.isWarmingUp || g.checkRestoreAllowed(pool, now) != failure.NoCapacity
		}
	}
	g.updateService(service, now)
	return canStart
}

// IsWarm reports whether a revision that has traffic has a Ready instance.
func (s *Service) IsWarm() bool {
	return s.activity != nil && slices.ContainsFunc(s.activity.pools, func(pool *pool) bool {
		return pool.revision.Weight > 0 && pool.countInstances().ready > 0
	})
}

// ReportBoot reports that a Restoring instance boots, which can take up to bootTimeout.
// That extends the wake and restore timeouts of its pool. A slow boot is no sign
// of a hang, so no second one starts beside it.
func (g *Gate) ReportBoot(id InstanceID, bootTimeout time.Duration) {
	if instance := g.instances[id]; instance != nil && instance.state != Stopping && instance.pool.bootTimeout != bootTimeout {
		instance.pool.bootTimeout = bootTimeout
		g.reportWaitTimeouts(instance.pool)
	}
}

func (g *Gate) reportWaitTimeouts(pool *pool) {
	for _, waiters := range []leaseList{pool.waiters, pool.service.activity.slotQueue} {
		for lease := waiters.head; lease != nil; lease = lease.next {
			g.reportWaitTimeout(lease)
		}
	}
}

// ReportResume reports that a Restoring instance continues a suspended one, or runs overdue timers. No second
// one starts beside it if it is slow, because that would lack its state, wait for its locks or repeat its work.
func (g *Gate) ReportResume(id InstanceID) {
	if instance := g.instances[id]; instance != nil {
		instance.isResume = true
	}
}

// StopUnusedResumes follows a start of service on another host, which has probably taken the request that
// caused a resume here. The resumed instance could hold a lock for which that start waits.
func (g *Gate) StopUnusedResumes(service *Service, now time.Duration) {
	if service.activity == nil {
		return
	}
	for _, pool := range service.activity.pools {
		for _, instance := range pool.instances {
			if instance.state == Ready && instance.isResume && instance.isUnused() {
				instance.isPreempted = true
				g.stopInstance(instance)
			}
		}
	}
	g.updateService(service, now)
}

// FinishRestore reports the result of a restore: None, NoCapacity or RestoreFailed.
// After a failure the instance is gone, and RemoveInstance is not needed.
func (g *Gate) FinishRestore(id InstanceID, code failure.Code, now time.Duration) {
	instance := g.instances[id]
	if instance == nil {
		return
	}
	if instance.state != Restoring {
		if code != failure.None {
			g.RemoveInstance(id, now)
		}
		return
	}
	pool := instance.pool
	if instance.isSlow {
		pool.service.activity.slowRestoreEndedAt = now
	}
	if code == failure.None {
		g.setInstanceState(instance, Ready)
		instance.readyAt, instance.lastUsedAt, instance.isLoading = now, now, false
		instance.limiter = limiter.New(g.config.InstanceBurstSize) // The CPU use of a boot says nothing about requests.
		if pool.service.grant.IsSpread {
			instance.limiter.AssumeBusy() // A burst would be seconds of work for a costly app on a shared CPU.
		}
		if instance.isSlow {
			pool.failureCount = 0 // Its waiters may be gone, so that no request will verify it.
		}
		if pool.waiters.length == 0 {
			pool.service.Observer.MarkDirty()
		}
		g.assignWaiters(pool, true, now)
	} else {
		g.setInstanceState(instance, Stopping)
		delete(g.instances, id)
		if code == failure.NoCapacity {
			pool.retryAt, pool.retryCode = now+minimumBackoff, code
		} else {
			instance.recordRestoreFailure(now)
		}
	}
	g.updateService(pool.service, now)
}

func (i *instance) recordRestoreSuccess() {
	if !i.isVerified {
		i.isVerified, i.pool.failureCount = true, 0
	}
}

func (i *instance) recordRestoreFailure(now time.Duration) {
	if i.isVerified {
		return
	}
	i.isVerified = true
	pool := i.pool
	pool.retryAt, pool.retryCode = now, failure.RestoreFailed
	if pool.failureCount > 0 {
		pool.retryAt += min(max(minimumBackoff<<min(pool.failureCount-1, 16), now-i.startedAt), maximumBackoff)
	}
	pool.failureCount++
}

type instanceCounts struct {
	ready, restoring, slow int
	// The rest count Ready instances. A limited one is selfLimited if it is busy although it gets
	// its CPU time: its threads or its quota are the bottleneck, and not the machine.
	busy, limited, selfLimited int
}

func (c *instanceCounts) addReady(instance *instance) {
	c.ready++
	if instance.limiter.IsBusy() {
		c.busy++
	}
	if instance.isLimited() {
		c.limited++
		if instance.limiter.IsBusy() && !instance.isStarved() {
			c.selfLimited++
		}
	}
}

// hasMaxBusyInstances reports whether further instances of a pool would only divide the CPUs.
func (g *Gate) hasMaxBusyInstances(counts instanceCounts) bool {
	return counts.busy > g.config.CPUCount
}

func (p *pool) countInstances() (counts instanceCounts) {
	for _, instance := range p.instances {
		switch {
		case instance.state == Ready:
			counts.addReady(instance)
		case instance.state == Restoring && instance.isSlow && !instance.isResume && !instance.isAppStarved && p.bootTimeout == 0:
			counts.slow++
		case instance.state == Restoring:
			counts.restoring++
		}
	}
	return counts
}

// needsRestore reports whether demand calls for a further restore now. The first
// is single-flight, and afterwards clones at most double per restore time,
// so that a burst of short requests drains before it starts instances it does not need.
func (g *Gate) needsRestore(p *pool, counts instanceCounts) bool {
	switch {
	case p.isWarmingUp:
		return true
	case p.waiters.length == 0 || g.hasMaxBusyInstances(counts):
		return false
	case counts.limited > 0:
		return counts.selfLimited == counts.limited && counts.restoring == 0 && counts.busy < g.config.CPUCount
	}
	concurrency := p.getConcurrency()
	requiredCount := (p.openCount + concurrency - 1) / concurrency
	return p.waiters.length > counts.restoring*concurrency &&
		counts.restoring < g.getMaxRestoringCount(p, counts) &&
		counts.ready+counts.restoring+counts.slow <= requiredCount
}

// getMaxRestoringCount lets the boots that follow a ready instance start together, because each doubling would
// take a whole boot. A boot uses up to cpusPerBoot CPUs, and further ones would starve the ready instances.
func (g *Gate) getMaxRestoringCount(p *pool, counts instanceCounts) int {
	if p.bootTimeout > 0 && counts.ready > 0 {
		return max(counts.ready, g.config.CPUCount/cpusPerBoot)
	}
	return max(1, counts.ready)
}

// checkRestoreAllowed returns None, or the reason why pool cannot start a restore.
func (g *Gate) checkRestoreAllowed(pool *pool, now time.Duration) failure.Code {
	switch {
	case now < pool.retryAt:
		return pool.retryCode
	case g.isMemoryFull:
		return failure.NoCapacity
	default:
		return failure.None
	}
}

// planRestore queues a restore for the waiters of pool. If none may start, it
// rejects the waiters that are better served by another host or by a prompt refusal.
func (g *Gate) planRestore(pool *pool, now time.Duration) {
	if pool.waiters.length == 0 && !pool.isWarmingUp {
		return
	}
	counts := pool.countInstances()
	if pool.failureCount > 1 && counts.ready == 0 && counts.slow > 0 {
		// This restore probably hangs like the last ones. It continues, but nothing waits for it.
		pool.isWarmingUp = false
		g.rejectAll(&pool.waiters, failure.RestoreFailed, now)
		return
	}
	code := g.checkRestoreAllowed(pool, now)
	if code == failure.None {
		if !pool.isQueued && g.needsRestore(pool, counts) {
			g.queueRestore(pool, now)
		}
		g.shedWakeBehindSlowLoads(pool, now)
		return
	}
	if counts == (instanceCounts{}) {
		pool.isWarmingUp = false
		g.rejectAll(&pool.waiters, code, now)
		return
	}
	coveredCount := (counts.restoring + counts.slow) * pool.getConcurrency()
	if code == failure.NoCapacity && pool.waiters.length > coveredCount && len(pool.service.Observer.Redirect(code, now)) > 0 {
		for pool.waiters.length > coveredCount {
			g.rejectWaiter(pool.waiters.tail, code, now)
		}
	}
	g.timers.ScheduleBy(&pool.service.activity.timer, max(pool.retryAt, now+minimumBackoff))
}
