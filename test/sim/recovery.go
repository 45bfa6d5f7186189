package sim

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/membership"
)

const (
	// recoveryTimeout covers a straggling message followed by the survival timeout, with margin.
	recoveryTimeout = 2 * time.Minute
	// quiescenceInterval is longer than every periodic timer of the core.
	quiescenceInterval = 1500 * time.Millisecond
)

// isHealthy reports whether all nodes are members, have the store's state and have applied all deploys.
func (c *cluster) isHealthy() bool {
	state := c.store.current
	return !slices.ContainsFunc(c.hosts, func(h *host) bool {
		return !h.isDecommissioned && (h.view != state || !h.core.IsReady(h.readClock()) || state.findNode(h.name).State != membership.Active)
	}) && !slices.ContainsFunc(c.routers, func(r *router) bool {
		return r.view != state || slices.ContainsFunc(r.sessions, func(s *session) bool { return s.isSilent || !s.isHostResponsive() })
	}) && !slices.ContainsFunc(c.controllers, func(controller *controller) bool {
		return controller.plannedView != state
	}) && !slices.ContainsFunc(state.shards, func(shard shardRecord) bool {
		return len(shard.Joining) > 0
	}) && !slices.ContainsFunc(c.services, func(service *serviceHistory) bool { return !service.isAcknowledged() })
}

func (c *cluster) waitUntilHealthy() {
	if !c.runUntil(recoveryTimeout, c.isHealthy) {
		c.reportViolation(NoProgress, "the cluster is not healthy after %v without faults", recoveryTimeout)
	}
}

func (c *cluster) hasNoRequests() bool {
	return !slices.ContainsFunc(c.services, func(service *serviceHistory) bool { return len(service.requests) > 0 })
}

func (c *cluster) waitForResults() {
	if !c.runUntil(recoveryTimeout, c.hasNoRequests) {
		c.reportViolation(NoProgress, "some requests have no result after %v", recoveryTimeout)
	}
}

// hasTimer reports whether the core has any timer. Without one, it asks for its next tick in an hour.
func (h *host) hasTimer() bool { return h.isRunning() && h.nextTick-h.readClock() < 30*time.Minute }

// waitUntilIdle checks that an idle cluster has no lease, instance, extra holder, timer or escrow message.
func (c *cluster) waitUntilIdle() {
	var busyHost *host
	isIdle := func() bool {
		index := slices.IndexFunc(c.hosts, func(h *host) bool {
			totals := h.core.GetTotals()
			return h.isRunning() && (len(h.instances) > 0 || totals != gate.Totals{ServiceCount: totals.ServiceCount})
		})
		if index >= 0 {
			busyHost = c.hosts[index]
		}
		return index < 0
	}
	if !c.runUntil(time.Minute, isIdle) && busyHost != nil {
		c.reportViolation(Leak, "%s has %+v a minute after the last request", busyHost.address, busyHost.core.GetTotals())
	}
	activityCount, lastActivityAt := int64(-1), c.now
	isQuiescent := func() bool {
		if count := c.statistics[MessageCount] + c.statistics[TickCount] + c.store.current.revision; count != activityCount {
			activityCount, lastActivityAt = count, c.now
		}
		return c.now-lastActivityAt >= quiescenceInterval && c.now >= c.lastArrivalAt && !slices.ContainsFunc(c.hosts, (*host).hasTimer) && c.isHealthy()
	}
	if !c.runUntil(recoveryTimeout, isQuiescent) {
		c.reportViolation(Leak, "hosts still run timers or send messages %v after the last request", recoveryTimeout)
	}
	for _, shard := range c.store.current.shards {
		if len(shard.Holders)+len(shard.spreads) > 0 {
			c.reportViolation(Leak, "idle shard %d still has the holders %v and the spreads %v", shard.Index, shard.Holders, shard.spreads)
		}
	}
}

func (c *cluster) checkStandingGrants() {
	for _, service := range c.services {
		shard := c.store.current.findShard(service.key)
		for _, name := range removeNames(shard.Replicas, shard.Home) {
			expected := int(service.getLatestRecord().MaxConcurrency) / 4
			if name != shard.Standby {
				expected /= 2
			}
			if replica := c.findRegisteredHost(name); replica != nil && replica.grantedSlots[service.index] != expected {
				c.reportViolation(NoProgress, "the replica %s lacks the standing grant of %d for %s: %s", replica.address, expected, service.key, c.formatSlots(service))
			}
		}
	}
}

// checkFullCap sends one request more than the cap through arbitrary hosts. Exactly one must be refused.
// The others stay open until then, however long their instances take to start.
func (c *cluster) checkFullCap() {
	firstIndex := len(c.requests)
	for _, service := range c.services {
		for range service.getLatestRecord().MaxConcurrency + 1 {
			drawElement(c, c.routers...).startRequest(&request{service: service, duration: time.Hour, hints: c.drawStaleHint(service)})
		}
	}
	requests := c.requests[firstIndex:]
	isWaiting := func(r *request) bool { return !r.isFinished && r.deliveryCount == 0 }
	if !c.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(requests, isWaiting) }) {
		c.reportViolation(NoProgress, "a request is neither delivered nor refused after a minute")
	}
	var refusalCounts [maxServiceCount]int
	for _, request := range requests {
		if request.isFinished {
			refusalCounts[request.service.index]++
		} else {
			request.router.abortRequest(request)
		}
	}
	c.waitForResults()
	for _, service := range c.services {
		if refusalCounts[service.index] != 1 {
			c.reportViolation(FalseRefusal, "%s refused %d of cap + 1 requests, expected 1", service.key, refusalCounts[service.index])
		}
	}
}

// checkRecovery ends all faults and checks liveness.
func (c *cluster) checkRecovery() {
	c.repairAllFaults()
	for _, service := range c.services {
		for _, request := range slices.Clone(service.requests) {
			if request.duration > 2*time.Second && request.deliveryCount > 0 && !c.isFaultFree {
				request.router.abortRequest(request)
			}
		}
	}
	c.waitForResults()
	c.waitUntilHealthy()
	c.waitUntilIdle()
	c.checkStandingGrants()
	c.isFaultFree = true
	c.checkFullCap()
	c.waitUntilIdle()
	c.checkStandingGrants()
	if c.hasSuspension {
		c.checkResumes()
	}
}
