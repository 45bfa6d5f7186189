package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

// Kind names the invariant that a run broke.
type Kind string

// The kinds of violation.
const (
	// OverAdmission: the open requests, or the slots that hosts could fill, exceed a limit.
	OverAdmission Kind = "over_admission"
	// Replay: a request reached two instances, or reached one and was refused.
	Replay Kind = "replay"
	// StaleRevision: a request was served from a record older than an acknowledged deploy.
	StaleRevision Kind = "stale_revision"
	// CutStream: the gate stopped an instance that had a request.
	CutStream Kind = "cut_stream"
	// Leak: a lease, an instance, a timer or a message remained in an idle cluster.
	Leak Kind = "leak"
	// FalseRefusal: without faults, a request below the cap was refused.
	FalseRefusal Kind = "false_refusal"
	// FencingBreach: a fenced host could admit, or a dead one had a request open.
	FencingBreach Kind = "fencing_breach"
	// ExcessRestore: a host started more instances than its demand calls for.
	ExcessRestore Kind = "excess_restore"
	// WrongResult: a request received two results, or a lease named an unusable instance.
	WrongResult Kind = "wrong_result"
	// StaleResume: a wake used an instance although another had run the service before the wake's request.
	StaleResume Kind = "stale_resume"
	// ImageReuse: the image of a suspended instance was resumed after it had run.
	ImageReuse Kind = "image_reuse"
	// MissingSignal: an instance that could have been resumed ended without exactly one SIGTERM.
	MissingSignal Kind = "missing_signal"
	// NeedlessBoot: a healthy cluster did not resume a sleeping service.
	NeedlessBoot Kind = "needless_boot"
	// NoProgress: the cluster did not recover after its faults had ended.
	NoProgress Kind = "no_progress"
)

// Violation is the first broken invariant of a run.
type Violation struct {
	Kind    Kind
	Seed    uint64
	Time    time.Duration
	Details string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%s with seed %d at %v: %s", v.Kind, v.Seed, v.Time, v.Details)
}

func (c *cluster) reportViolation(kind Kind, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = &Violation{Kind: kind, Seed: c.seed, Time: c.now, Details: fmt.Sprintf(format, arguments...)}
		c.logf("%v", c.violation)
	}
}

// checkHost runs after every call to a host's core and every change of a node record.
func (c *cluster) checkHost(h *host) {
	record := c.store.current.findNode(h.name)
	isRegistered := h.isRunning() && record.ProcessID == h.processID
	mayAdmit := isRegistered && record.Incarnation == h.incarnation && !record.State.IsFenced()
	if h.isRunning() && !mayAdmit && h.core.IsReady(h.readClock()) {
		c.reportViolation(FencingBreach, "%s admits as incarnation %d, but its record is %+v", h.address, h.incarnation, record)
	}
	if (!isRegistered || record.State >= membership.Dead) && h.openCounts != [maxServiceCount]int{} {
		c.reportViolation(FencingBreach, "%s has open requests %v, but its record is %+v", h.address, h.openCounts, record)
	}
	for _, service := range c.services {
		slots := 0
		if mayAdmit {
			slots = h.core.GetGrantedSlots(service.key)
		}
		if record.OpenRequestsKnown && h.openCounts[service.index] > int(record.OpenRequests[service.key]) {
			c.reportViolation(FencingBreach, "%s has %d requests of %s open, above the %d in its record",
				h.address, h.openCounts[service.index], service.key, record.OpenRequests[service.key])
		}
		hasGrown := slots > h.grantedSlots[service.index]
		h.grantedSlots[service.index] = slots
		if hasGrown {
			c.checkEscrow(service)
		}
	}
}

// computeCapRange returns the lowest and the highest cap of records.
func computeCapRange(records []*clusterv1.ServiceRecord) (lowest, highest int) {
	lowest = math.MaxInt
	for _, record := range records {
		lowest, highest = min(lowest, int(record.MaxConcurrency)), max(highest, int(record.MaxConcurrency))
	}
	return lowest, highest
}

// checkEscrow fails as soon as hosts could exceed the cap, whether or not requests arrive to do so.
func (c *cluster) checkEscrow(service *serviceHistory) {
	total, hasFreeSlot := 0, false
	for _, h := range c.hosts {
		openCount := h.countCappedRequests(service)
		total += max(h.grantedSlots[service.index], openCount)
		hasFreeSlot = hasFreeSlot || h.grantedSlots[service.index] > openCount
	}
	if _, highestCap := computeCapRange(service.listRecordsSince(service.acknowledgedCount)); hasFreeSlot && total > highestCap {
		c.reportViolation(OverAdmission, "%s has %d slots, above its cap of %d: %s", service.key, total, highestCap, c.formatSlots(service))
	}
}

// countCappedRequests omits the streams of a deleted service that had the same key.
func (h *host) countCappedRequests(service *serviceHistory) int {
	count := h.openCounts[service.index]
	for _, instance := range h.instances {
		if instance.Service == service.key && uint64(instance.Revision) < service.getLatestRecord().FirstRevision {
			count -= len(instance.streams)
		}
	}
	return count
}

func (c *cluster) formatSlots(service *serviceHistory) (text string) {
	for _, h := range c.hosts {
		text += fmt.Sprintf("[%s grant=%d open=%d]", h.address, h.grantedSlots[service.index], h.openCounts[service.index])
	}
	return text
}

func (c *cluster) countOpenRequests(service *serviceHistory) (total int) {
	for _, h := range c.hosts {
		total += h.countCappedRequests(service)
	}
	return total
}

func (s *serviceHistory) getInstanceConcurrency(number naming.Revision) int {
	for _, record := range s.records {
		if record.LastRevision == uint64(number) {
			return int(record.Revisions[len(record.Revisions)-1].InstanceConcurrency)
		}
	}
	return 0
}

func (c *cluster) checkLease(s *stream, decision gate.Decision) bool {
	request := s.request
	hasTraffic := slices.ContainsFunc(request.service.listRecordsSince(request.acknowledgedCount), func(record *clusterv1.ServiceRecord) bool {
		return slices.ContainsFunc(record.Traffic, func(target *clusterv1.TrafficTarget) bool { return target.Revision == uint64(decision.Revision) })
	})
	switch instance := s.instance; {
	case instance == nil || !instance.isRestored || instance.isStopped || instance.Revision != decision.Revision || instance.Service != request.service.key:
		c.reportViolation(WrongResult, "request %d received %+v on instance %+v", request.id, decision, instance)
	case request.pinnedRevision != 0 && request.pinnedRevision != decision.Revision && !s.isEnded:
		c.reportViolation(WrongResult, "request %d is pinned to %v and received %v", request.id, request.pinnedRevision, decision.Revision)
	case !hasTraffic && !s.isEnded && (request.pinnedRevision == 0 || !request.isPreview && !decision.Superseded):
		c.reportViolation(StaleRevision, "request %d started after deploy %d of %s and received %+v", request.id, request.acknowledgedCount, request.service.key, decision)
	}
	return c.violation == nil
}

func (c *cluster) checkDelivery(s *stream) {
	request, service := s.request, s.request.service
	_, highestCap := computeCapRange(service.listRecordsSince(request.acknowledgedCount))
	switch {
	case request.deliveryCount > 1:
		c.reportViolation(Replay, "request %d reached %d instances", request.id, request.deliveryCount)
	case request.isFinished && request.code.Describe().Delivery == failure.DeliveryNone:
		c.reportViolation(Replay, "request %d reached an instance after its refusal with %v", request.id, request.code)
	case c.countOpenRequests(service) > highestCap:
		c.reportViolation(OverAdmission, "request %d takes %s above its cap of %d: %s", request.id, service.key, highestCap, c.formatSlots(service))
	case len(s.instance.streams) > service.getInstanceConcurrency(s.instance.Revision):
		c.reportViolation(OverAdmission, "instance %+v has %d requests, above its concurrency", s.instance.InstanceAction, len(s.instance.streams))
	}
}

// hasRetainedRevision reports whether every record that may govern the request has a revision for it.
func (r *request) hasRetainedRevision() bool {
	return r.acknowledgedCount > 0 && !slices.ContainsFunc(r.service.listRecordsSince(r.acknowledgedCount), func(record *clusterv1.ServiceRecord) bool {
		return record.Deleted || r.pinnedRevision != 0 && uint64(r.pinnedRevision) < record.Revisions[0].Revision
	})
}

func (c *cluster) checkResult(request *request, code failure.Code) {
	c.logf("request %d of %s ends: %v", request.id, request.service.key, code)
	c.statistics[RequestCount]++
	lowestCap, _ := computeCapRange(request.service.listRecordsSince(request.acknowledgedCount))
	switch {
	case request.isFinished:
		c.reportViolation(WrongResult, "request %d received %v after %v", request.id, code, request.code)
	case request.isAbandoned:
	case code == failure.None:
		c.statistics[SuccessCount]++
	case code.Describe().Delivery == failure.DeliveryNone && request.deliveryCount > 0:
		c.reportViolation(Replay, "request %d reached an instance and was refused with %v", request.id, code)
	case code == failure.ServiceNotFound:
		if lowestCap > 0 && request.acknowledgedCount > 0 && !request.isPreview {
			c.reportViolation(StaleRevision, "request %d received %v after deploy %d of %s", request.id, code, request.acknowledgedCount, request.service.key)
		}
	case code == failure.Unavailable && !request.hasRetainedRevision():
		// Only the home can tell that a revision does not exist, and it may be moving.
	case c.isFaultFree && (code != failure.ConcurrencyLimit || request.peakDemand <= lowestCap):
		c.reportViolation(FalseRefusal, "request %d received %v with at most %d concurrent requests and cap %d", request.id, code, request.peakDemand, lowestCap)
	}
}

// checkInstanceCount runs when a restore starts. With faults, broken instances are replaced before they are gone.
func (c *cluster) checkInstanceCount(h *host, started *instance) {
	if !c.isFaultFree {
		return
	}
	instanceCount, admittedCount := 0, 0
	for _, info := range h.core.ListInstances(started.Service) {
		if info.Revision == started.Revision && info.State != gate.Stopping {
			instanceCount++
		}
	}
	for _, s := range h.streams {
		if s.request.service.key == started.Service && (s.instance == nil || s.instance.Revision == started.Revision) {
			admittedCount++
		}
	}
	service := c.findService(started.Service)
	concurrency := service.getInstanceConcurrency(started.Revision)
	if instanceCount > (admittedCount+concurrency-1)/concurrency+1 {
		c.reportViolation(ExcessRestore, "%s has %d instances of %s for %d requests at concurrency %d",
			h.address, instanceCount, started.Service, admittedCount, concurrency)
	}
}
