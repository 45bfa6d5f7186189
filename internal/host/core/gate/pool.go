package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
)

// pool holds the instances of one revision and the requests that wait for them.
type pool struct {
	service *Service
	// revision outlives its entry in the record, with weight zero.
	revision  Revision
	isRemoved bool
	// instances excludes Stopping ones and is ordered oldest first.
	instances []*instance
	// waiters is empty while findFreeInstance has a result.
	waiters leaseList
	// waitingSince is when waiters was last empty.
	waitingSince time.Duration
	// openCount counts the requests that hold a slot, and deliveredCount those of them that an instance has received.
	openCount, deliveredCount int
	// balancedCount is the number of instances that the pool's CPU use calls for.
	balancedCount int
	// Until overloadEndTime, which each returned request extends, the instances have OverloadedCPUWeight.
	overloadEndTime time.Duration
	// returningUntil is limiter.OverloadDuration after a request was last returned for lack of CPU.
	returningUntil time.Duration

	isQueued bool // in Gate.restoreQueue
	queuedAt time.Duration
	// isWarmingUp asks for a first instance although no request waits.
	isWarmingUp bool
	// bootTimeout is zero unless the instances boot: see ReportBoot.
	bootTimeout time.Duration
	// startDelay and startDelayEndsAt are the maxima over the calls of ReportStartDelay.
	startDelay, startDelayEndsAt time.Duration
	// failureCount counts consecutive failed restores.
	failureCount int
	// No restore starts before retryAt, for the reason retryCode.
	retryAt   time.Duration
	retryCode failure.Code

	nextHangRetirementAt time.Duration
}

func (s *Service) getOrCreatePool(revision *Revision) *pool {
	for _, pool := range s.activity.pools {
		if pool.revision.Number == revision.Number {
			return pool
		}
	}
	created := &pool{service: s, revision: *revision}
	s.activity.pools = append(s.activity.pools, created)
	return created
}

func (p *pool) getConcurrency() int { return max(1, int(p.revision.InstanceConcurrency)) }

// findFreeInstance balances leases over the first balancedCount instances. Beyond
// those it packs them onto the oldest, so that surplus instances go idle.
func (p *pool) findFreeInstance() (best *instance) {
	for index, instance := range p.instances {
		if best != nil && index >= p.balancedCount {
			break
		}
		if instance.hasFreeSlot() && instance.limiter.HasRoom() && (best == nil || instance.limiter.CountUnanswered() < best.limiter.CountUnanswered()) {
			best = instance
		}
	}
	return best
}

func (g *Gate) updatePool(pool *pool, now time.Duration) {
	service := pool.service
	if revision := service.findRevision(pool.revision.Number); revision != nil {
		pool.revision = *revision
	} else {
		pool.revision.Weight, pool.isRemoved, pool.isWarmingUp = 0, true, false
		g.rejectAll(&pool.waiters, failure.ServiceNotFound, now)
	}
	g.assignWaiters(pool, false, now)
	if pool.waiters.length > 0 {
		g.returnExpiredWaiters(pool, now)
	}
	g.stopUnusedInstances(pool, now)
	pool.instances = slices.DeleteFunc(pool.instances, func(instance *instance) bool {
		g.updateInstance(instance, now)
		return instance.state == Stopping
	})
	g.planRestore(pool, now)
	if pool.failureCount > 0 && g.isDue(service, pool.retryAt+failureRetention, now) {
		pool.failureCount = 0
	}
}

func (g *Gate) assignWaiters(pool *pool, isAfterRestore bool, now time.Duration) {
	for lease := pool.waiters.head; lease != nil; lease = pool.waiters.head {
		instance := pool.findFreeInstance()
		if instance == nil {
			return
		}
		pool.waiters.remove(lease)
		g.timers.Cancel(&lease.wakeTimer)
		g.waiterCount--
		decision := g.assignInstance(lease, instance, now)
		decision.Woke = isAfterRestore || lease.admittedAt < instance.readyAt
		g.output.Decisions = append(g.output.Decisions, decision)
	}
}
