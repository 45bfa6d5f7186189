package membership

import (
	"maps"
	"slices"
	"time"
)

// Status is what a Lease permits.
type Status struct {
	// Incarnation is zero until the node is registered. When it changes, the
	// host was fenced. It must then drop all grants and homes (open requests
	// continue) and load the store up to revision Incarnation before it admits.
	Incarnation int64
	// AdmissionDeadline is the time from which the host must not admit.
	AdmissionDeadline time.Time
	// SurvivalDeadline is the time at which the host's instances must be killed.
	SurvivalDeadline time.Time
	// Draining means that the node should take no new work.
	Draining bool
	// RemovalRequested means that the node should shut down gracefully.
	RemovalRequested bool
}

// Lease is a node's side of the protocol. Every RenewInterval the caller sends
// BuildRenewRequest to a controller and, while NeedsWitnesses is true,
// BuildWitnessRequest to each of ListWitnesses.
type Lease struct {
	timing   Timing
	identity Identity
	phase    Phase
	status   Status
	// revision and grantedAt are the record revision and the send time of the newest controller grant.
	revision  int64
	grantedAt time.Time
	witnesses WitnessSet
	// conflictingIncarnation is the value for RenewRequest.
	conflictingIncarnation int64
	// admittedAt and answeredAt hold, for each witness, the send time of the
	// newest request that it admitted and that it answered.
	admittedAt map[Endpoint]time.Time
	answeredAt map[Endpoint]time.Time
}

// NewLease returns the lease of a process that has not registered yet.
func NewLease(timing Timing, identity Identity) *Lease {
	return &Lease{timing: timing, identity: identity, admittedAt: map[Endpoint]time.Time{}, answeredAt: map[Endpoint]time.Time{}}
}

// Status returns what the lease permits now.
func (l *Lease) Status() Status { return l.status }

// AdvancePhase starts or completes a graceful shutdown. Stopped ends admission.
func (l *Lease) AdvancePhase(phase Phase) {
	l.phase = max(l.phase, phase)
	l.status.Draining = l.status.Draining || l.phase != Running
	if l.phase == Stopped {
		l.status.AdmissionDeadline = time.Time{}
	}
}

// BuildRenewRequest returns the next request to a controller.
func (l *Lease) BuildRenewRequest() RenewRequest {
	return RenewRequest{
		Identity:               l.identity,
		Incarnation:            l.status.Incarnation,
		Phase:                  l.phase,
		WitnessVersion:         l.witnesses.Version,
		ConflictingIncarnation: l.conflictingIncarnation,
	}
}

// ApplyRenewal applies a controller's reply to the request that this process sent at sentAt.
func (l *Lease) ApplyRenewal(reply RenewReply, sentAt time.Time) {
	if reply.Verdict == NameInUse {
		l.conflictingIncarnation = max(l.conflictingIncarnation, reply.Incarnation)
	}
	if reply.Verdict != Granted || reply.Revision < l.revision || l.phase == Stopped {
		return
	}
	l.revision = reply.Revision
	l.grantedAt = maxTime(l.grantedAt, sentAt)
	l.status = Status{
		Incarnation:       reply.Incarnation,
		AdmissionDeadline: maxTime(l.status.AdmissionDeadline, sentAt.Add(l.timing.AdmissionLease)),
		SurvivalDeadline:  maxTime(l.status.SurvivalDeadline, sentAt.Add(l.timing.SurvivalTimeout)),
		Draining:          reply.Draining || l.phase != Running,
		RemovalRequested:  reply.RemovalRequested,
	}
	if reply.Witnesses != nil && reply.Witnesses.Version > l.witnesses.Version {
		l.witnesses = *reply.Witnesses
		clear(l.admittedAt)
		clear(l.answeredAt)
	}
}

// NeedsWitnesses reports whether a controller's grant is overdue.
func (l *Lease) NeedsWitnesses(now time.Time) bool {
	return l.status.Incarnation != 0 && l.phase != Stopped && now.Sub(l.grantedAt) >= 3*l.timing.RenewInterval/2
}

// ListWitnesses returns the routers that can renew this lease.
func (l *Lease) ListWitnesses() []Endpoint {
	endpoints := make([]Endpoint, len(l.witnesses.Members))
	for index, member := range l.witnesses.Members {
		endpoints[index] = member.Endpoint
	}
	return endpoints
}

// BuildWitnessRequest returns the next request to a witness.
func (l *Lease) BuildWitnessRequest() RenewLeaseRequest {
	return RenewLeaseRequest{Host: l.identity.Name, Revision: l.revision}
}

// ApplyWitnessRenewal applies the reply of witness to the request that this process sent at sentAt.
func (l *Lease) ApplyWitnessRenewal(witness Endpoint, reply RenewLeaseReply, sentAt, now time.Time) {
	if l.phase == Stopped || !slices.Contains(l.ListWitnesses(), witness) {
		return
	}
	l.answeredAt[witness] = maxTime(l.answeredAt[witness], sentAt)
	l.extendDeadline(&l.status.SurvivalDeadline, l.answeredAt, l.timing.SurvivalTimeout)

	// A host is fenced only on answers that witnesses gave after its lease had
	// expired. A witness process that was already running at the expiry would
	// remember such an answer and refuse. One that started later may have forgotten.
	witnessStart := now.Add(-subtractDrift(reply.Uptime))
	if reply.Admitted && witnessStart.Before(l.status.AdmissionDeadline) {
		l.admittedAt[witness] = maxTime(l.admittedAt[witness], sentAt)
		l.extendDeadline(&l.status.AdmissionDeadline, l.admittedAt, l.timing.AdmissionLease)
	}
}

// extendDeadline moves deadline to duration after the latest time that a majority of sendTimes has reached.
func (l *Lease) extendDeadline(deadline *time.Time, sendTimes map[Endpoint]time.Time, duration time.Duration) {
	if index := len(sendTimes) - l.witnesses.countMajority(); index >= 0 {
		sorted := slices.SortedFunc(maps.Values(sendTimes), time.Time.Compare)
		*deadline = maxTime(*deadline, sorted[index].Add(duration))
	}
}
