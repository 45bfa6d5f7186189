package promise

import (
	"math"
	"slices"
)

// witnessMajority is the majority of the largest witness set.
const witnessMajority = 4

// outage is the combined effect of the faults that can bear on a request: those
// that overlap it, and those from which the cluster had not recovered when they began.
type outage struct {
	faults []*Fault
	// startTime is the earliest start of faults.
	startTime int64
	// deathTime is when all failed hosts must be dead, if a witness majority works.
	deathTime int64
	// unusableHosts may be unable to admit a request from the router.
	unusableHosts map[string]bool
	// affectedHosts also holds the hosts that only other routers have lost.
	affectedHosts  map[string]bool
	hasWorkingHost bool
}

type outageKey struct {
	router                        string
	firstStartTime, lastStartTime int64
}

// findOutage returns the same pointer for requests with the same router and faults.
func (c *checker) findOutage(r *request) *outage {
	key := outageKey{router: r.Router, firstStartTime: math.MaxInt64}
	for _, fault := range c.selectFaults(r.StartTime, r.EndTime, RecoveryTime) {
		key.firstStartTime = min(key.firstStartTime, fault.Start.UnixNano())
	}
	faults := c.selectFaults(min(key.firstStartTime, r.StartTime), r.EndTime, RecoveryTime)
	for _, fault := range faults {
		key.lastStartTime = max(key.lastStartTime, fault.Start.UnixNano())
	}
	if c.outages[key] == nil {
		c.outages[key] = c.newOutage(faults, r.Router)
	}
	return c.outages[key]
}

func (c *checker) newOutage(faults []*Fault, router string) *outage {
	o := &outage{faults: faults, startTime: math.MaxInt64, unusableHosts: map[string]bool{}, affectedHosts: map[string]bool{}}
	for _, fault := range faults {
		o.startTime = min(o.startTime, fault.Start.UnixNano())
		o.deathTime = max(o.deathTime, fault.computeDeathTime())
		addAll(o.affectedHosts, fault.FailedHosts, fault.PartitionedHosts)
		addAll(o.unusableHosts, fault.FailedHosts)
		if fault.partitionAffects(router) {
			addAll(o.unusableHosts, fault.PartitionedHosts)
		}
	}
	if len(o.unusableHosts) == 0 {
		return o
	}
	// A host without a witness majority loses its admission lease whenever it also lacks the controllers.
	for host := range c.hosts {
		if o.countLostRouters(host) >= min(witnessMajority, (len(c.routers)+1)/2) {
			o.unusableHosts[host], o.affectedHosts[host] = true, true
		}
		o.hasWorkingHost = o.hasWorkingHost || !o.affectedHosts[host]
	}
	return o
}

func (f *Fault) computeDeathTime() int64 {
	switch {
	case !f.AffectsControllers && len(f.PartitionedHosts) == 0: // A partitioned host can stay alive.
		return f.Start.Add(deathDelay).UnixNano()
	case f.End.IsZero():
		return math.MaxInt64
	}
	return f.End.Add(deathDelay).UnixNano()
}

// isRecoveryOverdue reports whether the working hosts must have taken over from the failed ones before r.
func (c *checker) isRecoveryOverdue(o *outage, r *request) bool {
	return o.hasWorkingHost && r.StartTime-int64(RecoveryTime+c.ClockSkew) > o.deathTime
}

func (o *outage) countLostRouters(host string) int {
	routers := map[string]bool{}
	for _, fault := range o.faults {
		addAll(routers, fault.FailedRouters)
		if slices.Contains(fault.PartitionedHosts, host) {
			addAll(routers, fault.PartitionedRouters)
		}
	}
	return len(routers)
}

func addAll(set map[string]bool, lists ...[]string) {
	for _, name := range slices.Concat(lists...) {
		set[name] = true
	}
}

func countIntersection(first, second map[string]bool) (count int) {
	for name := range first {
		if second[name] {
			count++
		}
	}
	return count
}
