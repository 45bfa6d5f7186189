package gate

import (
	"time"

	"cirrus.example/cirrus/internal/model/failure"
)

// computeWaitTimeout returns the time from the request's arrival at its router to its refusal.
// Only the waits that its service has asked for extend WakeTimeout: a boot, and the queue for a slot.
func (g *Gate) computeWaitTimeout(lease *lease) time.Duration {
	queueTimeout := lease.service.Record.QueueTimeout
	if lease.pool == nil {
		return g.config.WakeTimeout + queueTimeout
	}
	timeout := g.config.WakeTimeout + lease.pool.bootTimeout + min(queueTimeout, lease.admittedAt-lease.arrivedAt)
	if deadline := lease.pool.revision.Deadline; deadline > 0 {
		return min(timeout, deadline)
	}
	return timeout
}

// waitForInstance gives lease a timer of its own, because a pool's waiters are not in the order of their arrival at routers.
func (g *Gate) waitForInstance(lease *lease) {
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
