package promise

import (
	"math"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

// These repeat docs/internals/admission.md.
const (
	replicaCount = 3
	// The standby and the third replica keep the cap divided by these numbers.
	standbyDivisor, thirdReplicaDivisor = 4, 8
	// spareCPUFraction is what a service's hosts have left before it spreads further.
	spareCPUFraction = 0.15
	// placementWindow is how long before an outage a response still shows where its service runs.
	placementWindow = 10 * time.Second
	// minAdmissionSpan is longer than a stall of the home during which routers use its standby.
	minAdmissionSpan = time.Second
)

// exposure is the worst effect that an outage can have on one service.
type exposure struct {
	mayBeUnavailable bool
	mayLackCPU       bool
	// maxChargedSlots bounds the slots that the affected hosts keep from the others.
	maxChargedSlots int
	// routerLeases holds the periods in which requests through failed routers may have kept a slot.
	routerLeases *periods
	// hostLeases is nil until checkFailoverTime needs the result of indexHostLeases.
	hostLeases *periods
}

// checkRefusals requires a cause that can concern the service for each 503, and for each 429 below the cap.
func (c *checker) checkRefusals(service *service) {
	possiblyOpen, exposures := c.indexPossiblyOpen(service), map[*outage]*exposure{}
	for _, r := range service.requests {
		if r.Outcome != history.PlatformError || !r.isRefused() || !r.isValidError() {
			continue
		}
		o := c.findOutage(r)
		if exposures[o] == nil {
			exposures[o] = c.computeExposure(service, o)
		}
		e := exposures[o]
		if c.isRecoveryOverdue(o, r) {
			e = &exposure{routerLeases: e.routerLeases}
		}
		openCount := possiblyOpen.countOverlaps(r.StartTime, r.EndTime)
		var isExplained bool
		if errorStatuses[r.ErrorCode] == http.StatusTooManyRequests {
			isExplained = c.checkCapRefusal(service, r, e, openCount)
		} else if isExplained = c.isExplainedByOverload(r) || c.isUnavailabilityExplained(r, e); !isExplained {
			c.report.addViolation(UnexplainedError, r.Record, "%s", r.ErrorCode)
		}
		if isExplained {
			c.checkFailoverTime(service, r, o, e, openCount)
		}
	}
}

func (c *checker) isUnavailabilityExplained(r *request, e *exposure) bool {
	dependsOnFailedHosts := e.mayBeUnavailable || e.mayLackCPU && r.ErrorCode == "no_capacity"
	return c.hasFault(r.StartTime, r.EndTime, RecoveryTime, func(f *Fault) bool {
		return slices.Contains(f.FailedRouters, r.Router) || len(f.CorruptHosts) > 0 && r.ErrorCode == "restore_failed" ||
			dependsOnFailedHosts && (len(f.FailedHosts) > 0 || f.partitionAffects(r.Router))
	})
}

// checkCapRefusal checks the second half of promise 4. openCount is an upper bound.
func (c *checker) checkCapRefusal(service *service, r *request, e *exposure, openCount int) (isExplained bool) {
	lowestCap, _ := c.computeCapRange(service, r.StartTime, r.EndTime)
	chargedCount := 0
	if c.hasFault(r.StartTime, r.EndTime, RecoveryTime, func(f *Fault) bool { return len(f.FailedRouters)+len(f.FailedHosts)+len(f.PartitionedHosts) > 0 }) {
		chargedCount = min(e.maxChargedSlots, lowestCap) + e.routerLeases.countOverlaps(r.StartTime, r.EndTime)
	}
	if openCount+chargedCount < lowestCap {
		c.report.addViolation(RefusalBelowCap, r.Record, "at most %d open and %d charged to failed nodes with a cap of %d", openCount, chargedCount, lowestCap)
		return false
	}
	return true
}

// indexPossiblyOpen returns periods outside which admitted requests had no slot, unless their path failed.
func (c *checker) indexPossiblyOpen(service *service) (open periods) {
	for _, r := range service.requests {
		// Only a request that has a slot waits for an instance.
		if r.isRefused() && r.ErrorCode != "wake_timeout" || r.Outcome == history.ConnectFailed {
			continue
		}
		end := r.EndTime
		if r.Outcome != history.Complete || r.Kind == workload.KindWebSocket {
			end += int64(releaseDelay)
		}
		open.add(r.StartTime-int64(c.ClockSkew), end+int64(c.ClockSkew))
	}
	return open
}

// listServingHosts returns the hosts that admitted a request in the placementWindow
// before time, and those that had one open in that window or at any later time.
// admittingHosts is empty unless the admissions cover minAdmissionSpan.
func (s *service) listServingHosts(time int64) (admittingHosts, usedHosts map[string]bool) {
	windowStart := time - int64(placementWindow)
	admittingHosts, usedHosts = map[string]bool{}, map[string]bool{}
	firstStartTime, lastStartTime := time, windowStart
	for _, r := range s.requests {
		if r.hasAppResponse() && r.EndTime >= windowStart {
			usedHosts[r.host] = true
			if r.StartTime >= windowStart && r.FirstByteTime < time {
				admittingHosts[r.host] = true
				firstStartTime, lastStartTime = min(firstStartTime, r.StartTime), max(lastStartTime, r.StartTime)
			}
		}
	}
	if lastStartTime-firstStartTime < int64(minAdmissionSpan) {
		return nil, usedHosts
	}
	return admittingHosts, usedHosts
}

func (c *checker) computeExposure(service *service, o *outage) *exposure {
	e := &exposure{routerLeases: c.indexRouterLeases(service, o)}
	if len(o.affectedHosts) == 0 {
		return e
	}
	admittingHosts, usedHosts := service.listServingHosts(o.startTime)
	standbySlots, thirdReplicaSlots := service.maxConcurrency/standbyDivisor, service.maxConcurrency/thirdReplicaDivisor
	// A change of the cap can void grants, and a failed host may hold a share of the earlier cap.
	hasConstantCap := len(service.changes) == 0
	// Such a service has recalled no standing grant, and fits in the smallest.
	hasSpareSlots := hasConstantCap && service.peakOpenCount < thirdReplicaSlots
	usesOnlyWorkingHome := hasConstantCap && len(admittingHosts) == 1 && len(usedHosts) == 1 && countIntersection(usedHosts, o.affectedHosts) == 0
	hasLostCPU := func(lostHosts map[string]bool) bool {
		return float64(countIntersection(admittingHosts, lostHosts)) >= spareCPUFraction*float64(len(admittingHosts))
	}
	hasGrantOutside := func(lostHosts map[string]bool) bool {
		// The hosts of a spread keep serving from their grants, even without the home.
		hasWorkingSpread := len(admittingHosts) > replicaCount && !hasLostCPU(lostHosts)
		return hasSpareSlots && (hasWorkingSpread || c.hasReplicaOutside(lostHosts))
	}
	switch {
	case usesOnlyWorkingHome && len(o.affectedHosts) == 1:
		e.maxChargedSlots = standbySlots
	case usesOnlyWorkingHome:
		e.maxChargedSlots = standbySlots + thirdReplicaSlots
	case hasGrantOutside(o.affectedHosts):
		e.maxChargedSlots = service.maxConcurrency - thirdReplicaSlots
	default:
		e.maxChargedSlots = math.MaxInt
	}
	if !usesOnlyWorkingHome {
		e.mayLackCPU = hasLostCPU(o.unusableHosts)
		e.mayBeUnavailable = !hasGrantOutside(o.unusableHosts)
	}
	return e
}

// hasReplicaOutside reports whether every service must have a replica that is not in hosts.
func (c *checker) hasReplicaOutside(hosts map[string]bool) bool {
	return len(hosts) < replicaCount && countIntersection(hosts, c.hosts) < len(c.hosts)
}

func (c *checker) indexRouterLeases(service *service, o *outage) *periods {
	leases := &periods{}
	for _, fault := range o.faults {
		for _, r := range service.requests {
			if r.Outcome != history.ConnectFailed && slices.Contains(fault.FailedRouters, r.Router) && c.overlaps(fault, r.StartTime, r.EndTime+int64(releaseDelay), sessionRecoveryTime) {
				leases.add(r.StartTime-int64(c.ClockSkew), math.MaxInt64)
			}
		}
	}
	return leases
}
