package membership

import (
	"maps"
	"slices"
	"time"
)

// evidence is what the Detector knows about one suspicion of one host.
type evidence struct {
	suspectRevision int64
	// since is a time from which the store has withheld renewals. A renewal
	// would have rewritten the record, and so fails the Detector's next write.
	since time.Time
	// withheld and silent hold, for each router, the latest interval in which it
	// certainly did not admit and did not answer the host.
	withheld map[Endpoint]interval
	silent   map[Endpoint]interval
	// openRequests holds the last complete report of each router, by router name.
	openRequests map[string]map[string]uint32
}

type interval struct{ start, end time.Time }

func newEvidence(suspectRevision int64, since time.Time) *evidence {
	return &evidence{
		suspectRevision: suspectRevision,
		since:           since,
		withheld:        map[Endpoint]interval{},
		silent:          map[Endpoint]interval{},
		openRequests:    map[string]map[string]uint32{},
	}
}

// merge returns the union of both intervals if they overlap, else the later one.
func (i interval) merge(next interval) interval {
	if next.end.Before(i.end) {
		return i
	}
	if !next.start.After(i.end) && i.start.Before(next.start) {
		next.start = i.start
	}
	return next
}

// buildInspections returns at most one request for each router.
func (d *Detector) buildInspections(isIsolated bool, now time.Time) []Inspection {
	var inspections []Inspection
	indexByRouter := map[Endpoint]int{}
	addQuery := func(router Endpoint, query HostQuery) {
		index, found := indexByRouter[router]
		if !found {
			index = len(inspections)
			indexByRouter[router] = index
			inspections = append(inspections, Inspection{Router: router, sentAt: now})
		}
		request := &inspections[index].Request
		if !found || request.Hosts[len(request.Hosts)-1] != query {
			request.Hosts = append(request.Hosts, query)
		}
	}
	for _, host := range d.hosts {
		if host.evidence == nil && (!isIsolated || !d.isOverdue(host, now)) {
			continue
		}
		query := HostQuery{
			Host:            host.Name,
			SuspectRevision: host.getSuspectRevision(),
			CountRequests:   host.State == Fenced && (!host.OpenRequestsKnown || len(host.OpenRequests) > 0),
		}
		for _, set := range d.listUsableSets(host) {
			for _, member := range set.Members {
				addQuery(d.resolveMember(member), query)
			}
		}
		for _, router := range d.routers {
			if query.CountRequests && router.State != Removed {
				addQuery(router.getEndpoint(), query)
			}
		}
	}
	return inspections
}

// ApplyInspection applies a router's reply, which arrived at now.
func (d *Detector) ApplyInspection(inspection Inspection, reply InspectReply, now time.Time) {
	if len(reply.Hosts) != len(inspection.Request.Hosts) {
		return
	}
	// The router answered at an unknown time between sentAt and now.
	computeInterval := func(duration time.Duration) interval {
		return interval{start: now.Add(-subtractDrift(duration)), end: inspection.sentAt}
	}
	router := inspection.Router
	for index, query := range inspection.Request.Hosts {
		host, report := d.nodesByName[query.Host], reply.Hosts[index]
		if host == nil {
			continue
		}
		host.inspectedAt = maxTime(host.inspectedAt, inspection.sentAt)
		host.witnessHeardAt = maxTime(host.witnessHeardAt, now.Add(-report.SilentFor))
		evidence := host.evidence
		if evidence == nil || evidence.suspectRevision != query.SuspectRevision {
			continue
		}
		evidence.withheld[router] = evidence.withheld[router].merge(computeInterval(report.WithheldFor))
		evidence.silent[router] = evidence.silent[router].merge(computeInterval(report.SilentFor))
		// The store has withheld renewals since before any witness saw the suspicion, so a new
		// leader continues the death delay. A Suspect host gets a whole FenceDelay to reach it.
		if start := computeInterval(report.SuspectedFor).start; host.State == Fenced && start.Before(evidence.since) {
			evidence.since = start
		}
		if query.CountRequests && d.isReportComplete(router.Name, reply) {
			evidence.openRequests[router.Name] = report.OpenRequests
		}
	}
}

// hasCommonInterval reports whether the store and a blocking quorum of every
// witness set that host may use all cover one interval of the given length.
func (d *Detector) hasCommonInterval(host *trackedNode, intervals map[Endpoint]interval, length time.Duration, now time.Time) bool {
	since := host.evidence.since
	if now.Sub(since) < length {
		return false
	}
	sets := d.listUsableSets(host)
	isCovered := func(start time.Time) bool {
		return !slices.ContainsFunc(sets, func(set WitnessSet) bool {
			count := 0
			for _, member := range set.Members {
				if covered := intervals[d.resolveMember(member)]; !covered.start.After(start) && covered.end.Sub(start) >= length {
					count++
				}
			}
			return count < set.countBlockingQuorum()
		})
	}
	for _, covered := range intervals {
		if covered.start.After(since) && isCovered(covered.start) {
			return true
		}
	}
	return isCovered(since)
}

// isReportComplete reports whether no request of an earlier process of the
// router can still be open on any host, so that reply covers them all. A host's
// heartbeat cannot shorten the wait: it may have been delayed since before the restart.
func (d *Detector) isReportComplete(routerName string, reply InspectReply) bool {
	router := d.nodesByName[routerName]
	if router == nil || router.PredecessorMayRun {
		return false
	}
	if !router.Restarted && router.ProcessID == reply.ProcessID {
		return true
	}
	return reply.Uptime >= d.timing.lostRequestLifetime()
}

// sumOpenRequests returns the bound on the open requests of a Fenced host that
// follows from the routers' reports, and whether it should be written.
func (d *Detector) sumOpenRequests(host *trackedNode, now time.Time) (sum map[string]uint32, changed bool) {
	// Every write is sent to all nodes, so updates are limited to two per RenewInterval.
	if host.State != Fenced || d.hasUnregisteredRouter || (host.OpenRequestsKnown && now.Sub(host.observedAt) < d.timing.RenewInterval/2) {
		return nil, false
	}
	sum = map[string]uint32{}
	for _, router := range d.routers {
		// A host that fell silent earlier may not have learned of the removal, and then keeps the router's sessions.
		if router.OpenRequestsKnown && router.Revision < host.evidence.suspectRevision {
			continue
		}
		report, found := host.evidence.openRequests[router.Name]
		if !found {
			return nil, false
		}
		for service, count := range report {
			sum[service] += count
			if host.OpenRequestsKnown {
				sum[service] = min(sum[service], host.OpenRequests[service])
			}
		}
	}
	maps.DeleteFunc(sum, func(_ string, count uint32) bool { return count == 0 })
	return sum, !host.OpenRequestsKnown || !maps.Equal(sum, host.OpenRequests)
}
