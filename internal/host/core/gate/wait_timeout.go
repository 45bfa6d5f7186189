package gate

import (
	"time"

	"cirrus.example/cirrus/internal/model/failure"
)

// computeWaitTimeout returns the time from the request's arrival at its router to its refusal.
// Only the waits that its service has asked for extend WakeTimeout: a boot, a predecessor's shutdown, and the queue for a slot.
func (g *Gate) computeWaitTimeout(lease *lease) time.Duration {
	timeout := g.config.WakeTimeout
	if lease.pool != nil && lease.pool.revision.Deadline > 0 {
		timeout = min(timeout, lease.pool.revision.Deadline)
	}
	return timeout + lease.computeWaitExtension()
}

func (l *lease) computeWaitExtension() time.Duration {
	queueTimeout := l.service.Record.QueueTimeout
	if l.pool != nil {
		return l.pool.computeStartExtension(l.arrivedAt) + min(queueTimeout, l.admittedAt-l.arrivedAt)
	}
	if awaited := l.service.activity.findAwaitedPool(); awaited != nil {
		return queueTimeout + awaited.computeStartExtension(l.arrivedAt)
	}
	return queueTimeout
}

// computeStartExtension returns what ReportBoot and ReportStartDelay add to the wake timeout of a request that arrived at arrivedAt.
func (p *pool) computeStartExtension(arrivedAt time.Duration) time.Duration {
	return p.bootTimeout + min(p.startDelay, max(0, p.startDelayEndsAt-arrivedAt))
}

func (d *Decision) extendDeadline(extension time.Duration) {
	if d.Deadline > 0 {
		d.Deadline += extension
	}
}

func (g *Gate) buildPendingDecision(lease *lease) Decision {
	decision := lease.buildDecision(Pending, lease.acquiredAt)
	decision.WaitTimeout = g.computeWaitTimeout(lease)
	decision.IsQueued = lease.pool == nil && lease.computeWaitExtension() > 0
	decision.extendDeadline(decision.WaitTimeout) // The wait ends in a refusal, which proves that nothing was delivered.
	if lease.pool != nil && g.isShortOfCPU(lease.pool) {
		decision.Revision = 0 // The request may be returned, so the router must count it in its window.
	}
	return decision
}

// reportWaitTimeout repeats the Pending decision after a start has extended the wait timeout. Once
// the timeout that a router knows has expired, a short silence of this host makes it abandon the request.
func (g *Gate) reportWaitTimeout(lease *lease) {
	g.output.Decisions = append(g.output.Decisions, g.buildPendingDecision(lease))
}

// waitForInstance gives lease a timer of its own, because a pool's waiters are not in the order of their arrival at routers.
func (g *Gate) waitForInstance(lease *lease) {
	if lease.pool.waiters.length == 0 {
		lease.pool.waitingSince = lease.admittedAt
	}
	lease.pool.waiters.pushBack(lease)
	lease.wakeTimer.Fire = func(now time.Duration) {
		if deadline := lease.arrivedAt + g.computeWaitTimeout(lease); now < deadline { // ReportBoot has extended it.
			g.timers.ScheduleBy(&lease.wakeTimer, deadline)
			return
		}
		service := lease.service
		g.rejectWaiter(lease, failure.WakeTimeout, now)
		g.updateService(service, now)
	}
	g.timers.ScheduleBy(&lease.wakeTimer, lease.arrivedAt+g.computeWaitTimeout(lease))
}
