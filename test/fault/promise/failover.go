package promise

import (
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/history"
)

// isBeforeRepair reports whether the nodes of fault were certainly still failed when r ended.
func (c *checker) isBeforeRepair(fault *Fault, r *request) bool {
	if fault.RepairTime.IsZero() {
		return fault.End.IsZero()
	}
	return r.EndTime+int64(c.ClockSkew) < fault.RepairTime.UnixNano()
}

// checkFailoverTime checks the durations in the table of promise 4 for the refusal r.
// It leaves out the time after a repair, since the return of a host moves slots again. openCount is an upper bound.
func (c *checker) checkFailoverTime(service *service, r *request, o *outage, e *exposure, openCount int) {
	isRepaired := func(fault *Fault) bool { return !c.isBeforeRepair(fault, r) }
	if r.ErrorCode != "concurrency_limit" && r.ErrorCode != "unavailable" || !o.hasWorkingHost || slices.ContainsFunc(o.faults, isRepaired) {
		return
	}
	if slices.ContainsFunc(o.faults, func(fault *Fault) bool { return slices.Contains(fault.FailedRouters, r.Router) }) {
		return
	}
	lowestCap, _ := c.computeCapRange(service, r.StartTime, r.EndTime)
	chargedCount, latestDeadline := e.routerLeases.countOverlaps(r.StartTime, r.EndTime), r.StartTime-int64(TimeTolerance+c.ClockSkew)
	switch {
	case o.deathTime < latestDeadline:
	case o.startTime+int64(fenceDelay) < latestDeadline && c.hasOnlyOneHostFailed(r) && len(service.changes) == 0:
		if e.hostLeases == nil {
			e.hostLeases = c.indexHostLeases(service, o)
		}
		chargedCount += e.hostLeases.countOverlaps(r.StartTime, r.EndTime)
	default:
		return
	}
	if openCount+chargedCount < lowestCap {
		c.report.addViolation(LateFailover, r.Record, "%s after %s, with at most %d open and %d charged to failed nodes and a cap of %d",
			r.ErrorCode, time.Duration(r.StartTime-o.startTime).Round(time.Millisecond), openCount, chargedCount, lowestCap)
	}
}

// hasOnlyOneHostFailed reports whether nothing else has failed from the start of the run until the end of r.
// After a restart or a clone, a router may be unable to count the requests that it has on a fenced host.
func (c *checker) hasOnlyOneHostFailed(r *request) bool {
	faults := c.selectFaults(0, r.EndTime, 0)
	if len(faults) != 1 {
		return false
	}
	fault := faults[0]
	return len(fault.FailedHosts) == 1 && len(fault.FailedRouters)+len(fault.PartitionedHosts)+len(fault.CorruptHosts) == 0 && !fault.AffectsControllers
}

// indexHostLeases returns the periods in which routers may count requests as open on the failed host of o.
func (c *checker) indexHostLeases(service *service, o *outage) *periods {
	leases := &periods{}
	for _, r := range service.requests {
		isNearFailure := r.EndTime+int64(releaseDelay+c.ClockSkew) >= o.startTime && r.StartTime <= o.startTime+int64(fenceDelay+TimeTolerance+c.ClockSkew)
		switch {
		case !isNearFailure || r.Outcome == history.ConnectFailed:
		case r.isRefused() || r.hasAppResponse() && !o.affectedHosts[r.host]: // It may have waited for that host.
			leases.add(r.StartTime-int64(c.ClockSkew), r.FirstByteTime+int64(releaseDelay+c.ClockSkew))
		default:
			leases.add(r.StartTime-int64(c.ClockSkew), math.MaxInt64)
		}
	}
	return leases
}
