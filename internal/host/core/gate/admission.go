package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/internal/transport/session"
)

// growthNoticeInterval is the number of requests between calls of Observer.StartLoadMeasurement.
const growthNoticeInterval = 256

// relayCPUTime estimates the CPU time that one request costs outside its instance.
const relayCPUTime = 100 * time.Microsecond

// Acquire admits, queues or rejects request. If the reaper has already claimed
// the last instance, the request waits for a new one.
func (g *Gate) Acquire(service *Service, request Request, now time.Duration) Decision {
	lease := g.leases.allocate()
	lease.service = service
	lease.session, lease.stream, lease.domain = request.Session, request.Stream, request.Domain
	lease.requestedRevision, lease.isPreview = request.Revision, request.IsPreview
	lease.arrivedAt, lease.acquiredAt = now-request.Age, now
	g.countArrivals(service, &request, now)

	if !g.CanAdmit(now) {
		return g.rejectLease(lease, failure.Unavailable, now)
	}
	if lease.hasUnlistedDomain() {
		// Either the router or this host is stale. The router retries, and resolves the domain again.
		return g.rejectLease(lease, failure.Unavailable, now)
	}
	g.applyRamp(lease, now)
	revision := lease.chooseRevision()
	if revision == nil {
		return g.rejectLease(lease, failure.ServiceNotFound, now)
	}
	if request.RejectsSuperseded && revision.Weight == 0 && !lease.isRamped {
		return g.finishRejection(lease, failure.Unavailable, session.RetryUnpinned, now)
	}
	activity := g.activateService(service)
	switch {
	case activity.openCount < service.grant.Slots:
		g.takeSlot(lease, revision, now)
		if instance := lease.pool.findFreeInstance(); instance != nil {
			return g.assignInstance(lease, instance, now)
		}
		g.waitForInstance(lease)
	case service.isKnownSaturated() && service.Record.QueueTimeout == 0:
		return g.rejectLease(lease, failure.ConcurrencyLimit, now)
	case request.MayRejectFull:
		decision := g.finishRejection(lease, failure.Unavailable, session.RetryFull, now)
		g.updateService(service, now)
		return decision
	case activity.slotQueue.length >= g.config.MaxQueueLength:
		return g.rejectLease(lease, failure.QueueFull, now)
	default:
		if !service.GetUsage().NeedsSaturationProof { // Otherwise rounds already follow each other.
			service.Observer.MarkDirty()
		}
		g.waitForSlot(lease)
	}
	g.waiterCount++
	return g.startWaiting(lease, now)
}

// HasUnlistedDomain reports whether the service of a lease has lost the custom domain of its request.
func (g *Gate) HasUnlistedDomain(id LeaseID) bool {
	lease := g.leases.find(id)
	return lease != nil && lease.hasUnlistedDomain()
}

func (l *lease) hasUnlistedDomain() bool {
	return l.domain != "" && !l.service.Record.Domains[l.domain]
}

// chooseRevision returns nil if no revision may serve the request.
func (l *lease) chooseRevision() *Revision {
	revision := l.service.chooseRevision(l.requestedRevision)
	if revision != nil && l.isPreview && revision.IsPreviewDisabled {
		return nil
	}
	return revision
}

func (g *Gate) countArrivals(service *Service, request *Request, now time.Duration) {
	count := uint64(request.ArrivalCount)
	service.counters.QueuedTime += request.QueuedTime
	service.counters.ArrivalCount += count
	if service.counters.ArrivalCount%growthNoticeInterval < count {
		service.Observer.StartLoadMeasurement(now)
	}
}

// startWaiting returns Pending, or the decision on lease if the update makes one at once.
func (g *Gate) startWaiting(lease *lease, now time.Duration) Decision {
	decision := g.buildPendingDecision(lease)
	start := len(g.output.Decisions)
	g.updateService(lease.service, now)
	for i := start; i < len(g.output.Decisions); i++ {
		if g.output.Decisions[i].Lease == decision.Lease {
			decision = g.output.Decisions[i]
			g.output.Decisions = slices.Delete(g.output.Decisions, i, i+1)
			break
		}
	}
	return decision
}

// Release ends a lease or cancels a pending request. It never cancels a restore.
func (g *Gate) Release(id LeaseID, outcome Outcome, now time.Duration) {
	lease := g.leases.find(id)
	if lease == nil {
		return
	}
	service, instance := lease.service, lease.instance
	if instance != nil {
		lease.leaveLimiter(outcome == Aborted, now)
		if outcome == Aborted && !lease.isDelivered {
			instance.undeliveredCount++
		}
	}
	g.detachLease(lease)
	g.leases.recycle(lease)
	if instance != nil {
		instance.lastUsedAt = now
		g.recordOutcome(instance, outcome, now)
		hasWaiters := service.activity.slotQueue.length > 0 || instance.pool.waiters.length > 0
		if instance.isWaking && outcome != Aborted { // An app works on after its client has left.
			g.endWake(instance)
		} else if !hasWaiters && instance.state == Ready && !g.isReapable(instance, now) {
			return
		}
	}
	g.updateService(service, now)
}

func (g *Gate) takeSlot(lease *lease, revision *Revision, now time.Duration) {
	service := lease.service
	lease.pool = service.getOrCreatePool(revision)
	lease.admittedAt = now
	lease.pool.openCount++
	service.activity.openCount++
	if lease.requestedRevision == 0 {
		service.splitPhase += goldenRatioStep
	}
}

func (g *Gate) assignInstance(lease *lease, instance *instance, now time.Duration) Decision {
	lease.instance = instance
	instance.leases.pushBack(lease)
	instance.requestCount++
	lease.limiterRequest = instance.limiter.BeginRequest(now)
	g.schedulePeriodicSample(instance, activeSampleInterval, now)
	instance.isPreviewed = lease.isPreview
	g.leaseCount++
	lease.service.counters.AdmittedCount++
	lease.service.counters.BusyTime += relayCPUTime
	lease.service.counters.CPUTime += relayCPUTime
	decision := lease.buildDecision(Leased, now)
	decision.Instance, decision.WaitTimeout = instance.id, g.computeWaitTimeout(lease)
	lease.deadlineExtension = min(decision.Waited, lease.computeWaitExtension())
	decision.extendDeadline(lease.deadlineExtension)
	return decision
}

// detachLease removes lease from its list and frees its slot.
func (g *Gate) detachLease(lease *lease) {
	service, activity := lease.service, lease.service.activity
	switch {
	case lease.instance != nil:
		lease.instance.leases.remove(lease)
		g.leaseCount--
	case lease.pool != nil:
		lease.pool.waiters.remove(lease)
		g.timers.Cancel(&lease.wakeTimer)
		g.waiterCount--
	default:
		activity.slotQueue.remove(lease)
		g.timers.Cancel(&lease.wakeTimer)
		g.waiterCount--
	}
	if lease.pool != nil {
		lease.pool.openCount--
		if lease.isDelivered {
			lease.pool.deliveredCount--
		}
		if !lease.pool.isOrphaned() {
			activity.openCount--
		}
	}
	demand := activity.openCount + activity.slotQueue.length
	activity.sampling.MinimumDemand = min(activity.sampling.MinimumDemand, int32(demand))
	if service.grant.IsWatched || lease.pool != nil && activity.openCount >= service.grant.Slots {
		service.Observer.MarkDirty()
	}
}

func (g *Gate) rejectAll(waiters *leaseList, code failure.Code, now time.Duration) {
	for waiters.head != nil {
		g.rejectWaiter(waiters.head, code, now)
	}
}

// rejectUnlistedDomains returns to their routers the waiters whose custom domain the service has lost.
func (g *Gate) rejectUnlistedDomains(waiters *leaseList, now time.Duration) {
	for lease := waiters.head; lease != nil; {
		next := lease.next
		if lease.hasUnlistedDomain() {
			g.rejectWaiter(lease, failure.Unavailable, now)
		}
		lease = next
	}
}

func (g *Gate) rejectWaiter(lease *lease, code failure.Code, now time.Duration) {
	g.detachLease(lease)
	g.output.Decisions = append(g.output.Decisions, g.rejectLease(lease, code, now))
}

// rejectLease is finishRejection with the retry and the hosts that follow from code.
func (g *Gate) rejectLease(lease *lease, code failure.Code, now time.Duration) Decision {
	service := lease.service
	if code == failure.ServiceNotFound {
		// A connection whose pinned revision is gone can still reach the service without its pin. Numbers are
		// never reused, so any host can tell. A revision above all of Record.Revisions has yet to arrive here.
		mayUnpin := !lease.isPreview && service.chooseRevision(0) != nil
		if mayUnpin && slices.ContainsFunc(service.Record.Revisions, func(r Revision) bool { return r.Number > lease.requestedRevision }) {
			retry := session.RetryUnpinned
			if lease.requestedRevision != 0 && len(service.Record.Revisions) >= retention.RevisionCount {
				retry = session.RetryNever // The revision was pruned, and the router has missed the notice to close the connection.
			}
			return g.finishRejection(lease, failure.Unavailable, retry, now)
		}
		if mayUnpin || !service.Observer.IsAuthoritative() {
			code = failure.Unavailable
		}
	}
	var hosts []string
	if code == failure.Unavailable || code == failure.NoCapacity || code == failure.RestoreFailed {
		hosts = service.Observer.Redirect(code, now)
	}
	decision := g.finishRejection(lease, code, session.RetryNever, now)
	if code == failure.Unavailable || len(hosts) > 0 {
		decision.Retry, decision.Hosts = session.RetryElsewhere, hosts
	}
	return decision
}

// finishRejection recycles lease, which must be in no list, and returns its rejection.
func (g *Gate) finishRejection(lease *lease, code failure.Code, retry session.Retry, now time.Duration) Decision {
	lease.pool = nil // A rejection names no revision.
	decision := lease.buildDecision(Rejected, now)
	decision.Code, decision.Retry = code, retry
	decision.HasQueueTimeoutExpired = code == failure.ConcurrencyLimit && lease.service.Record.QueueTimeout > 0
	g.leases.recycle(lease)
	return decision
}

// shedWaiter rejects a request that this host has no CPU time for. Unlike a lack of
// memory, that does not move the service away.
func (g *Gate) shedWaiter(lease *lease, retry session.Retry, now time.Duration) {
	g.detachLease(lease)
	g.output.Decisions = append(g.output.Decisions, g.finishRejection(lease, failure.NoCapacity, retry, now))
}

func (l *lease) buildDecision(status Status, now time.Duration) Decision {
	decision := Decision{Status: status, Lease: l.id, Session: l.session, Stream: l.stream, Waited: now - l.acquiredAt}
	decision.IsOverloaded, decision.UsesReplicas = l.service.grant.IsOverloaded, l.service.grant.UsesReplicas
	if l.pool != nil {
		decision.Revision = l.pool.revision.Number
		decision.Deadline = l.pool.revision.Deadline
		decision.Superseded = l.pool.revision.Weight == 0 && !l.isPreview && !l.isRamped
	}
	return decision
}
