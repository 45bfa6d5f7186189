package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

// Wakes that share a CPU all finish late, so only Config.MaxParallelRestores run at once. A wake
// lasts until the instance's first response, which often costs more than the restore. It
// occupies no slot while it uses neither a CPU nor the disk, as in a download or a slow query.
//
// The others wait in Gate.restoreQueue, and the project that occupies the fewest slots goes first.
// A new wake is refused on arrival if one that would precede it has waited too long. As in
// CoDel, a burst may build a longer queue than a lasting overload.

func (i *instance) occupiesWakeSlot() bool { return i.isWaking && (i.isLoading || !i.limiter.IsIdle()) }

// endWake must be followed by startRestores.
func (g *Gate) endWake(ended *instance) {
	if ended.isWaking {
		ended.isWaking = false
		g.wakingInstances = slices.DeleteFunc(g.wakingInstances, func(other *instance) bool { return other == ended })
		if len(g.wakingInstances)+len(g.restoreQueue) == 0 {
			g.withheldWakeSlots = 0
		} else if !ended.isWakeStarved {
			g.withheldWakeSlots = max(0, g.withheldWakeSlots-1)
		}
	}
}

func (p *pool) getProject() string {
	project, _ := naming.SplitKey(p.service.Record.Key)
	return project
}

func (g *Gate) countWakeSlotsByProject() map[string]int {
	slotCounts := map[string]int{}
	for _, instance := range g.wakingInstances {
		if instance.occupiesWakeSlot() {
			slotCounts[instance.pool.getProject()]++
		}
	}
	return slotCounts
}

// estimateQueuedWork returns the time that the queue would need on the CPUs that the wake limit stands for.
func (g *Gate) estimateQueuedWork() time.Duration {
	timePerWake := limiter.TargetDelay / time.Duration(g.config.MaxParallelRestores)
	for _, instance := range g.wakingInstances {
		timePerWake = max(timePerWake, instance.cpuTime/time.Duration(g.config.CPUCount))
	}
	return timePerWake * time.Duration(len(g.restoreQueue)*g.config.MaxParallelRestores/g.getWakeLimit())
}

// admitWake reports whether arriving may join the queue, and otherwise records the overload.
func (g *Gate) admitWake(arriving *pool, now time.Duration) bool {
	if len(g.restoreQueue) == 0 {
		return true
	}
	slotCounts := g.countWakeSlotsByProject()
	slotCount, maxDelay := slotCounts[arriving.getProject()], limiter.MaxBurstDelay
	if now < g.wakeOverloadEndTime && slotCount >= g.refusedProjectSlotCount {
		maxDelay = limiter.TargetDelay
	} else if g.estimateQueuedWork() < maxDelay {
		return true // A long wait is then a stall behind other work.
	}
	isOverdue := slices.ContainsFunc(g.restoreQueue, func(queued *pool) bool {
		return now-queued.queuedAt > maxDelay && slotCounts[queued.getProject()] <= slotCount
	})
	if isOverdue {
		g.wakeOverloadEndTime, g.refusedProjectSlotCount = now+limiter.OverloadDuration, slotCount
	}
	return !isOverdue
}

// popRestoreQueue removes the oldest pool of the projects that occupy the fewest wake slots.
func (g *Gate) popRestoreQueue() *pool {
	next := g.restoreQueue[0]
	if len(g.restoreQueue) > 1 {
		slotCounts := g.countWakeSlotsByProject()
		next = slices.MinFunc(g.restoreQueue, func(a, b *pool) int { return slotCounts[a.getProject()] - slotCounts[b.getProject()] })
	}
	g.restoreQueue = slices.DeleteFunc(g.restoreQueue, func(queued *pool) bool { return queued == next })
	next.isQueued = false
	return next
}

// queueRestore adds pool to the queue, or sends its waiters to the other
// replicas. A download to any further host would add to the overload.
func (g *Gate) queueRestore(pool *pool, now time.Duration) {
	if len(pool.instances) > 0 || pool.isWarmingUp || g.admitWake(pool, now) {
		pool.isQueued, pool.queuedAt = true, now
		g.restoreQueue = append(g.restoreQueue, pool)
		return
	}
	for pool.waiters.head != nil {
		g.shedWaiter(pool.waiters.head, session.RetryElsewhere, now)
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
		pool := g.popRestoreQueue()
		switch requeued := pool.findRequeuedInstance(); {
		case requeued != nil:
			g.continueStart(requeued, now)
			g.planRestore(pool, now)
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
	started := &instance{id: g.lastInstance, pool: pool}
	started.sampleTimer.Fire = func(now time.Duration) { g.requestSample(started, now) }
	g.instances[started.id] = started
	pool.instances = append(pool.instances, started)
	g.beginWake(started, now)
	g.output.Restores = append(g.output.Restores, started.buildAction())
	if len(pool.instances) > 1 {
		pool.service.Observer.StartLoadMeasurement(now)
	}
}

func (g *Gate) beginWake(waking *instance, now time.Duration) {
	waking.startedAt, waking.isWaking = now, true
	waking.limiter, waking.sampling = limiter.New(g.config.InstanceBurstSize), samplingState{time: now}
	if len(g.wakingInstances) >= restoresPerCPU { // Fewer wakes cannot lower the limit.
		g.timers.ScheduleBy(&waking.sampleTimer, now+blockedSampleInterval)
	}
	g.wakingInstances = append(g.wakingInstances, waking)
	g.timers.ScheduleBy(&waking.pool.service.activity.timer, now+g.config.SlowRestoreTimeout)
}
