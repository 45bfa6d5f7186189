package gate

import (
	"slices"
	"time"
)

// startDelayState follows a Restoring instance that has left its wake slot. It has no restore timeout meanwhile.
type startDelayState uint8

const (
	startNotDelayed startDelayState = iota
	startDelayed
	startRequeued // the instance's pool is in Gate.restoreQueue
)

// ReportStartDelay reports that a Restoring instance waits up to delay, as for its predecessor's exit. It has no wake slot until
// after RequeueStart. The delay extends the wake timeout of the requests that arrive until then. No second instance starts beside it.
func (g *Gate) ReportStartDelay(id InstanceID, delay, now time.Duration) {
	if instance := g.instances[id]; instance != nil && instance.state == Restoring {
		pool := instance.pool
		instance.isResume, instance.delayState = true, startDelayed
		pool.startDelay, pool.startDelayEndsAt = max(pool.startDelay, delay), max(pool.startDelayEndsAt, now+delay)
		g.reportWaitTimeouts(pool)
		g.endWake(instance)
		g.startRestores(now)
	}
}

// RequeueStart ends the wait of ReportStartDelay. The restore must not continue until the instance is in Output.Continuations or Output.Stops.
func (g *Gate) RequeueStart(id InstanceID, now time.Duration) {
	if instance := g.instances[id]; instance != nil && instance.state == Restoring && instance.delayState == startDelayed {
		instance.delayState = startRequeued
		g.requeuePool(instance.pool, now)
		g.startRestores(now)
	}
}

func (p *pool) findRequeuedInstance() *instance {
	for _, instance := range p.instances {
		if instance.state == Restoring && instance.delayState == startRequeued {
			return instance
		}
	}
	return nil
}

// requeuePool puts requeued before the pools that have not had their turn yet.
func (g *Gate) requeuePool(requeued *pool, now time.Duration) {
	if requeued.isQueued {
		return
	}
	index := slices.IndexFunc(g.restoreQueue, func(queued *pool) bool { return queued.findRequeuedInstance() == nil })
	if index < 0 {
		index = len(g.restoreQueue)
	}
	requeued.isQueued, requeued.queuedAt = true, now
	g.restoreQueue = slices.Insert(g.restoreQueue, index, requeued)
}

// continueStart gives a requeued instance a wake slot, and restarts its timeouts.
func (g *Gate) continueStart(continued *instance, now time.Duration) {
	continued.pool.service.activity.slowRestoreEndedAt = now
	continued.delayState, continued.isSlow = startNotDelayed, false
	g.beginWake(continued, now)
	g.output.Continuations = append(g.output.Continuations, continued.id)
	if continued.pool.findRequeuedInstance() != nil {
		g.requeuePool(continued.pool, now)
	}
}
