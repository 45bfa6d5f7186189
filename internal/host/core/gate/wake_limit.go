package gate

import "cirrus.example/cirrus/internal/host/core/limiter"

// Config.MaxParallelRestores assumes that wakes can have all CPUs. Other hosts on the machine, a CPU
// quota, warm instances or the disk may leave them far less. So the limit follows what the wakes get.

const (
	// restoresPerCPU is enough that short wakes pass a few long ones. It is also the lowest limit.
	restoresPerCPU = 4
	// minWakeCPUShare is the share of a CPU below which a runnable wake is starved.
	minWakeCPUShare = 0.5 / restoresPerCPU
)

func (g *Gate) getWakeLimit() int { return g.config.MaxParallelRestores - g.withheldWakeSlots }

// adjustWakeLimit follows each sample of a waking instance. It withholds a
// slot if most wakes are starved, and returns one if this wake makes progress.
func (g *Gate) adjustWakeLimit(sampled *instance, interval limiter.Interval, coreLimit float64) {
	sampled.isWakeStarved = sampled.limiter.IsBusy() && interval.UsedCores < minWakeCPUShare*min(1, coreLimit)
	if !sampled.isWakeStarved {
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
	return occupiedCount < g.getWakeLimit()
}

// isDelayedByOtherWakes suspends Config.SlowRestoreTimeout until the instance's next sample.
func (g *Gate) isDelayedByOtherWakes(waking *instance) bool {
	return waking.isWakeStarved && g.withheldWakeSlots > 0
}
