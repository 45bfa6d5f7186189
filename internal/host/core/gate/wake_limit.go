package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/transport/session"
)

// Config.MaxParallelRestores assumes that wakes can have all CPUs. Other hosts on the machine, a CPU
// quota, warm instances or the disk may leave them far less. So the limit follows what the wakes get.

const (
	// restoresPerCPU is enough that short wakes pass a few long ones. It is also the lowest limit.
	restoresPerCPU = 4
	// minWakeCPUShare is the share of a CPU below which a runnable wake is starved.
	minWakeCPUShare = 0.5 / restoresPerCPU
	// slowLoadDuration is the time after which a wake that still loads its working set is starved of the disk.
	slowLoadDuration = 250 * time.Millisecond
	// maxParallelLoads, or half of the CPUs if that is more, bounds the restores that a sudden burst starts before any sample can show a slow disk.
	maxParallelLoads = 16
)

func (g *Gate) getWakeLimit() int { return g.config.MaxParallelRestores - g.withheldWakeSlots }

// recordWakeSample leaves the limit unchanged if the sample shows neither starvation nor progress.
func (g *Gate) recordWakeSample(sampled *instance, sample limiter.Sample, interval limiter.Interval, now time.Duration) {
	if !sampled.isLoading {
		sampled.loadingSince = now
	}
	switch sampled.isLoading = sample.IsLoading; {
	case sampled.isLoading && now-sampled.loadingSince >= slowLoadDuration:
		g.adjustWakeLimit(sampled, true)
	case !sampled.isLoading && interval.Duration > 0:
		g.adjustWakeLimit(sampled, sampled.limiter.IsBusy() && interval.UsedCores < minWakeCPUShare*min(1, sample.CoreLimit))
	}
	sampled.isAppStarved = sampled.isWakeStarved && sample.IsAppRunning
	// The app's own code can run for any length of time, and would keep its slot while warm instances use the CPUs.
	isRestoringSnapshot := sampled.state == Restoring && sampled.pool.bootTimeout == 0 && !sampled.isResume && !sample.IsAppRunning
	if sampled.isWakeStarved && g.withheldWakeSlots > 0 && (isRestoringSnapshot || sampled.isLoading) {
		sampled.delayedAt = now
	}
}

// adjustWakeLimit withholds a slot if most wakes are starved, and returns one if sampled makes progress.
func (g *Gate) adjustWakeLimit(sampled *instance, isStarved bool) {
	sampled.isWakeStarved = isStarved
	if !isStarved {
		g.withheldWakeSlots = max(0, g.withheldWakeSlots-1)
		return
	}
	if occupiedCount, starvedCount := g.countWakeSlots(); starvedCount >= restoresPerCPU && 2*starvedCount > occupiedCount {
		limit := max(restoresPerCPU, min(g.getWakeLimit(), occupiedCount)-1)
		g.withheldWakeSlots = max(0, g.config.MaxParallelRestores-limit)
	}
}

func (g *Gate) countWakeSlots() (occupiedCount, starvedCount int) {
	for _, instance := range g.wakingInstances {
		if instance.occupiesWakeSlot() {
			occupiedCount++
		}
		if instance.isWakeStarved {
			starvedCount++
		}
	}
	return occupiedCount, starvedCount
}

func (g *Gate) hasFreeWakeSlot() bool {
	occupiedCount, _ := g.countWakeSlots()
	limit := min(g.getWakeLimit()+g.countSlowBoots(), g.config.MaxParallelRestores)
	return occupiedCount < limit && g.countPossibleLoads() < max(maxParallelLoads, g.config.CPUCount/2)
}

// countSlowBoots counts the boots that occupy a slot beyond Config.SlowRestoreTimeout. They use the withheld slots, so that a few cannot block all wakes.
func (g *Gate) countSlowBoots() (bootCount int) {
	for _, instance := range g.wakingInstances {
		if instance.state == Restoring && instance.isSlow && instance.occupiesWakeSlot() {
			bootCount++
		}
	}
	return bootCount
}

// countPossibleLoads counts the restores that load their working set or have had no time to show that they do not.
// The further instances of a pool share the working set of its first.
func (g *Gate) countPossibleLoads() (loadCount int) {
	for _, instance := range g.wakingInstances {
		if instance.state == Restoring && instance.pool.bootTimeout == 0 && instance.pool.instances[0] == instance && instance.occupiesWakeSlot() {
			loadCount++
		}
	}
	return loadCount
}

// shedWakeBehindSlowLoads refuses the requests of a queued wake once half of their wait timeout has
// passed, on any host. The wake would start too late to read its snapshot from a saturated disk.
func (g *Gate) shedWakeBehindSlowLoads(pool *pool, now time.Duration) {
	for pool.isQueued && len(pool.instances) == 0 && pool.waiters.head != nil {
		oldest := pool.waiters.head
		if !g.isDue(pool.service, oldest.arrivedAt+g.computeWaitTimeout(oldest)/2, now) ||
			!slices.ContainsFunc(g.wakingInstances, func(waking *instance) bool { return waking.isLoading && waking.isWakeStarved }) {
			return
		}
		g.shedWaiter(oldest, session.RetryElsewhere, now)
	}
}

// isWakePhaseSlow applies Config.SlowRestoreTimeout from startTime, or from when other wakes last delayed this one.
func (g *Gate) isWakePhaseSlow(waking *instance, startTime, now time.Duration) bool {
	return g.isDue(waking.pool.service, max(startTime, waking.delayedAt)+g.config.SlowRestoreTimeout, now)
}
