package gate

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

const (
	// supersededIdleTimeout bounds the idle timeout of a revision without traffic.
	// It leaves time for the last request of each pinned connection.
	supersededIdleTimeout = time.Second
	// maxConsecutiveFailures is the number of failed requests in a row that retires an instance.
	maxConsecutiveFailures = 5
	// hangRetirementInterval separates the retirements of a pool's hung instances. A
	// dependency that stalls all of them must not cause as many restores at once.
	hangRetirementInterval = 10 * time.Second
)

type instance struct {
	state  InstanceState
	leases leaseList
	id     InstanceID
	pool   *pool

	// cpuTime is the sampled use since the restore began.
	cpuTime     time.Duration
	limiter     limiter.Limiter
	sampling    samplingState
	sampleTimer timerheap.Timer

	startedAt, readyAt, lastUsedAt time.Duration
	requestCount                   uint64
	undeliveredCount               uint64 // the part of requestCount that was aborted before MarkDelivered
	consecutiveFailures            int
	isPreempted                    bool // see InstanceAction.IsPreempted
	// isWaking lasts until the first response, or until the restore or that response is slow.
	isWaking bool
	// isWakeStarved means that the latest sample of the wake found it runnable with less than minWakeCPUShare, or loading for slowLoadDuration.
	isWakeStarved bool
	// isLoading is limiter.Sample.IsLoading, which has been set in every sample since loadingSince.
	isLoading    bool
	loadingSince time.Duration
	// delayedAt is the latest sample that found the restore or the load of the working set starved while the wake limit was lowered.
	delayedAt time.Duration
	// isSlow marks a restore that has passed SlowRestoreTimeout.
	isSlow bool
	// isAppStarved means that the last sample of the wake found the app's own code starved, so that its delay is no sign of a hang.
	isAppStarved bool
	// isResume is set by ReportResume.
	isResume bool
	// delayState is startNotDelayed except from ReportStartDelay until the instance is in Output.Continuations.
	delayState startDelayState
	// isVerified means that the restore has been counted as a success or a failure.
	isVerified bool
	// hasCrashed means that the instance exited without being stopped.
	hasCrashed bool
	// isPreviewed means that the latest lease came through a preview host name.
	isPreviewed bool
}

// RemoveInstance reports that a restored instance has exited. Its leases keep
// their slots until they are released.
func (g *Gate) RemoveInstance(id InstanceID, now time.Duration) {
	instance := g.instances[id]
	if instance == nil {
		return
	}
	delete(g.instances, id)
	if instance.state != Stopping {
		instance.hasCrashed = true
		if instance.leases.length == 0 { // otherwise a lease may yet report a response
			instance.recordRestoreFailure(now)
		}
		g.setInstanceState(instance, Stopping)
		g.updateService(instance.pool.service, now)
	}
}

// RetireHungInstance gives an instance no further lease, and stops it after its last
// one. It reports whether it did: a pool retires one instance per hangRetirementInterval.
func (g *Gate) RetireHungInstance(id InstanceID, now time.Duration) bool {
	instance := g.instances[id]
	if instance == nil || instance.state != Ready || now < instance.pool.nextHangRetirementAt {
		return false
	}
	instance.pool.nextHangRetirementAt = now + hangRetirementInterval
	g.setInstanceState(instance, Retiring)
	g.updateService(instance.pool.service, now)
	return true
}

// FailHungRestore stops a Ready instance that has accepted no connection within WakeTimeout.
// That has used up the time for an immediate retry, so the pool backs off at once.
func (g *Gate) FailHungRestore(id InstanceID, now time.Duration) {
	instance := g.instances[id]
	if instance == nil || instance.state == Stopping {
		return
	}
	instance.pool.failureCount = max(instance.pool.failureCount, 1)
	instance.recordRestoreFailure(now)
	g.stopInstance(instance)
	g.updateService(instance.pool.service, now)
}

// recordOutcome retires broken instances. A restore counts as a success only at the
// instance's first response, so that an app that exits after each restore backs off too.
func (g *Gate) recordOutcome(instance *instance, outcome Outcome, now time.Duration) {
	switch outcome {
	case Aborted:
	case Completed:
		instance.consecutiveFailures = 0
		instance.recordRestoreSuccess()
	case Truncated:
		instance.consecutiveFailures++
		instance.recordRestoreSuccess()
	case Failed:
		instance.consecutiveFailures++
	case Unreachable:
		instance.consecutiveFailures = maxConsecutiveFailures
		instance.recordRestoreFailure(now)
	}
	if instance.hasCrashed && instance.leases.length == 0 {
		instance.recordRestoreFailure(now)
	}
	if instance.consecutiveFailures >= maxConsecutiveFailures && instance.state == Ready {
		g.setInstanceState(instance, Retiring)
	}
}

func (g *Gate) updateInstance(instance *instance, now time.Duration) {
	service := instance.pool.service
	switch instance.state {
	case Restoring:
		// A second restore beside a starved one would only halve its share.
		if !instance.isSlow && g.isWakePhaseSlow(instance, instance.startedAt, now) {
			instance.isSlow = true
			if instance.pool.bootTimeout == 0 {
				g.endWake(instance)
			}
		}
		if instance.delayState == startNotDelayed && g.isDue(service, instance.startedAt+g.config.RestoreTimeout+instance.pool.bootTimeout, now) {
			instance.recordRestoreFailure(now)
			g.stopInstance(instance)
		}
	case Ready, Retiring:
		if instance.isWaking && (instance.requestCount == 0 || g.isWakePhaseSlow(instance, instance.readyAt, now)) {
			g.endWake(instance)
		}
		if g.isReapable(instance, now) {
			g.stopInstance(instance)
		}
	}
}

// isUnused reports whether the instance has no lease, and no request can have reached it.
func (i *instance) isUnused() bool { return i.requestCount == i.undeliveredCount }

// stopUnusedInstances stops the surplus of a scale-out before the pool's last used instances. Only the instance
// that stops last can be suspended, and one that became ready after a burst would have the latest idle deadline.
func (g *Gate) stopUnusedInstances(pool *pool, now time.Duration) {
	hasUsedInstance := false
	for _, instance := range pool.instances {
		if instance.state == Ready && !instance.isUnused() {
			if hasUsedInstance = true; !g.isReapable(instance, now) {
				return
			}
		}
	}
	for _, instance := range pool.instances {
		if hasUsedInstance && instance.state == Ready && instance.isUnused() {
			g.stopInstance(instance)
		}
	}
}

// isReapable is the reaper's rule. It runs under the same serialization as
// Acquire, so a request either gets its lease first or finds the instance gone.
func (g *Gate) isReapable(instance *instance, now time.Duration) bool {
	return instance.leases.length == 0 && g.isDue(instance.pool.service, g.computeIdleDeadline(instance), now)
}

func (g *Gate) computeIdleDeadline(instance *instance) time.Duration {
	pool := instance.pool
	switch {
	case g.isDraining || pool.isRemoved || instance.state == Retiring:
		return instance.lastUsedAt
	case pool.revision.Weight == 0 && !instance.isPreviewed:
		return instance.lastUsedAt + min(pool.revision.IdleTimeout, supersededIdleTimeout)
	default:
		return instance.lastUsedAt + pool.revision.IdleTimeout
	}
}

func (g *Gate) stopInstance(instance *instance) {
	action := instance.buildAction()
	action.IsBroken = instance.state == Retiring || instance.consecutiveFailures > 0
	action.IsPreempted = instance.isPreempted
	g.setInstanceState(instance, Stopping)
	g.output.Stops = append(g.output.Stops, action)
}

func (g *Gate) setInstanceState(instance *instance, state InstanceState) {
	if state == Stopping {
		g.endWake(instance)
		g.timers.Cancel(&instance.sampleTimer)
	}
	instance.state = state
}

func (i *instance) buildAction() InstanceAction {
	return InstanceAction{
		Instance: i.id, Service: i.pool.service.Record.Key, Revision: i.pool.revision.Number, RequestCount: i.requestCount,
	}
}
