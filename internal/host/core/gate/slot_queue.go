package gate

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// waitForSlot gives lease a timer of its own for the queue timeout, because a request
// that another host has returned arrived at its router before those ahead of it here.
func (g *Gate) waitForSlot(lease *lease) {
	service := lease.service
	g.lastSequenceNumber++
	lease.sequenceNumber = g.lastSequenceNumber
	service.activity.slotQueue.pushBack(lease)
	if service.Record.QueueTimeout == 0 {
		return
	}
	lease.wakeTimer.Fire = func(now time.Duration) {
		if deadline, code := g.computeQueueDeadline(lease); now >= deadline {
			g.rejectQueued(lease, code, now)
			g.updateService(service, now)
		} else { // The proof of saturation can arrive at any time.
			g.timers.ScheduleBy(&lease.wakeTimer, min(deadline, now+limiter.ControlInterval))
		}
	}
	g.timers.ScheduleBy(&lease.wakeTimer, lease.arrivedAt+service.Record.QueueTimeout)
}

// updateSlotQueue admits queued requests in order and refuses those that timed out.
func (g *Gate) updateSlotQueue(service *Service, now time.Duration) {
	activity := service.activity
	if !g.CanAdmit(now) || !service.Observer.CanGetSlots() {
		g.rejectAll(&activity.slotQueue, failure.Unavailable, now)
	}
	if service.isKnownSaturated() {
		activity.sampling.confirmedSequenceNumber = g.lastSequenceNumber
	}
	for lease := activity.slotQueue.head; lease != nil; lease = activity.slotQueue.head {
		revision := lease.chooseRevision()
		deadline, code := g.computeQueueDeadline(lease)
		switch {
		case revision == nil:
			g.rejectWaiter(lease, failure.ServiceNotFound, now)
		case activity.openCount < service.grant.Slots:
			activity.slotQueue.remove(lease)
			g.timers.Cancel(&lease.wakeTimer)
			g.takeSlot(lease, revision, now)
			g.waitForInstance(lease)
			if lease.pool.computeStartExtension(lease.arrivedAt) > 0 && lease.pool.findFreeInstance() == nil {
				g.reportWaitTimeout(lease)
			}
		case g.isDue(service, deadline, now):
			g.rejectQueued(lease, code, now)
		default:
			return
		}
	}
}

func (g *Gate) rejectQueued(lease *lease, code failure.Code, now time.Duration) {
	grant := lease.service.grant
	g.rejectWaiter(lease, code, now)
	switch decision := &g.output.Decisions[len(g.output.Decisions)-1]; {
	case grant.HasHomeFailed:
		decision.Retry = session.RetryNever
	case code == failure.Unavailable && grant.AwaitsRestore && !grant.IsStalled:
		decision.Code = failure.WakeTimeout // The router still tries other hosts, and keeps the code for its deadline.
	}
}

// computeQueueDeadline returns when, and with which code, a request that waits for a slot is refused.
func (g *Gate) computeQueueDeadline(lease *lease) (time.Duration, failure.Code) {
	activity, queueDeadline := lease.service.activity, lease.arrivedAt+lease.service.Record.QueueTimeout
	switch {
	case lease.sequenceNumber <= activity.sampling.confirmedSequenceNumber:
		return queueDeadline, failure.ConcurrencyLimit
	case lease.service.grant.IsStalled:
		return max(queueDeadline, lease.arrivedAt+StalledSlotTimeout), failure.Unavailable
	case activity.findAwaitedPool() != nil: // The requests that hold the slots may yet fail.
		return lease.arrivedAt + g.computeWaitTimeout(lease), failure.WakeTimeout
	}
	return max(queueDeadline, max(lease.acquiredAt, activity.slowRestoreEndedAt)+g.config.SlotTimeout), failure.Unavailable
}

// AwaitsRestore reports whether requests that have a slot on this host wait for a restore.
func (s *Service) AwaitsRestore() bool {
	return s.activity != nil && s.activity.findAwaitedPool() != nil
}

// findAwaitedPool returns a pool whose requests wait for a restore, or nil.
func (a *activity) findAwaitedPool() *pool {
	for _, pool := range a.pools {
		if pool.waiters.length == 0 {
			continue
		}
		if counts := pool.countInstances(); counts.restoring+counts.slow > 0 {
			return pool
		}
	}
	return nil
}
