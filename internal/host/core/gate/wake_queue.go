package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
)

// Wakes that share a CPU all finish late, so only Config.MaxParallelRestores run at once. A wake
// lasts until the instance's first response, which often costs more than the restore. It
// occupies no slot while it uses no CPU, as in a download or a slow query.
//
// The others wait in Gate.restoreQueue. While its head has waited too long, new wakes are refused
// on arrival. As in CoDel, a burst may build a longer queue than a lasting overload.
const (
	maxBurstWakeDelay    = 500 * time.Millisecond
	maxOverloadWakeDelay = limiter.TargetDelay
	// wakeOverloadDuration is how long maxOverloadWakeDelay applies after a refusal.
	wakeOverloadDuration = time.Second
)

func (i *instance) occupiesWakeSlot() bool { return i.isWaking && !i.limiter.IsIdle() }

// endWake must be followed by startRestores.
func (g *Gate) endWake(ended *instance) {
	if ended.isWaking {
		ended.isWaking = false
		g.wakingInstances = slices.DeleteFunc(g.wakingInstances, func(other *instance) bool { return other == ended })
	}
}

func (g *Gate) hasFreeWakeSlot() bool {
	occupiedCount := 0
	for _, instance := range g.wakingInstances {
		if instance.occupiesWakeSlot() {
			occupiedCount++
		}
	}
	return occupiedCount < g.config.MaxParallelRestores
}

func (g *Gate) isWakeQueueOverdue(now time.Duration) bool {
	maxDelay := maxBurstWakeDelay
	if now < g.wakeOverloadEndTime {
		maxDelay = maxOverloadWakeDelay
	}
	return len(g.restoreQueue) > 0 && now-g.restoreQueue[0].queuedAt > maxDelay
}

// queueRestore adds pool to the queue, or refuses its waiters. Unlike a lack of
// memory, that does not move the service: its download would add to the overload.
func (g *Gate) queueRestore(pool *pool, now time.Duration) {
	if len(pool.instances) > 0 || pool.isWarmingUp || !g.isWakeQueueOverdue(now) {
		pool.isQueued, pool.queuedAt = true, now
		g.restoreQueue = append(g.restoreQueue, pool)
		return
	}
	g.wakeOverloadEndTime = now + wakeOverloadDuration
	for lease := pool.waiters.head; lease != nil; lease = pool.waiters.head {
		g.detachLease(lease)
		lease.pool = nil
		decision := lease.buildDecision(Rejected, now)
		decision.Code, decision.IsWakeRefused = failure.NoCapacity, true
		g.output.Decisions = append(g.output.Decisions, decision)
		g.leases.recycle(lease)
	}
}

// startRestores starts one restore per queued pool in turn, so that no service delays the others.
func (g *Gate) startRestores(now time.Duration) {
	for len(g.restoreQueue) > 0 {
		if !g.hasFreeWakeSlot() {
			for _, instance := range g.wakingInstances {
				g.scheduleNextSample(instance, now)
			}
			return
		}
		pool := g.restoreQueue[0]
		g.restoreQueue[0] = nil
		g.restoreQueue = g.restoreQueue[1:]
		pool.isQueued = false
		switch {
		case !g.needsRestore(pool, pool.countInstances()):
		case g.checkRestoreAllowed(pool, now) != failure.None:
			g.timers.ScheduleBy(&pool.service.activity.timer, now)
		default:
			g.startInstance(pool, now)
			g.planRestore(pool, now)
		}
	}
}

func (g *Gate) startInstance(pool *pool, now time.Duration) {
	pool.isWarmingUp = false
	g.lastInstance++
	started := &instance{
		id: g.lastInstance, pool: pool, startedAt: now, isWaking: true,
		limiter: limiter.New(g.config.InstanceBurstSize), sampling: samplingState{time: now},
	}
	started.sampleTimer.Fire = func(now time.Duration) { g.requestSample(started, now) }
	g.instances[started.id] = started
	pool.instances = append(pool.instances, started)
	g.wakingInstances = append(g.wakingInstances, started)
	g.output.Restores = append(g.output.Restores, started.buildAction())
	g.timers.ScheduleBy(&pool.service.activity.timer, now+g.config.SlowRestoreTimeout)
	if len(pool.instances) > 1 {
		pool.service.Observer.NoteGrowth(now)
	}
}
