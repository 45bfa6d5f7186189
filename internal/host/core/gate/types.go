// Package gate admits requests on one host. It owns the leases, the instances'
// lifecycles, the queues of waiting requests and the idle reaper.
//
// A revision has one restore at first, and then at most as many at once as it has
// ready instances or, if it boots, as the host has pairs of CPUs. A slow restore
// lets one more start beside it. A restore starts only while that keeps the revision
// within ceil(admitted/instance_concurrency)+1 instances. An instance that exits
// before its first response counts as a failed restore, which
// is retried once at once and then with back-off.
//
// The package has no I/O, goroutine, lock or clock. The caller serializes all
// calls and passes the time as a duration on one monotonic clock.
package gate

import (
	"time"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

// LeaseID identifies a request from Acquire until its release or rejection.
// Zero is never a valid ID, and a stale ID is ignored.
type LeaseID uint64

// InstanceID identifies an instance. IDs start at 1 and are never reused.
type InstanceID uint64

// SessionID identifies the router session that owns a lease. The caller assigns it.
type SessionID uint64

// Record is the part of a service's stored record that admission needs.
type Record struct {
	Key string
	// Generation orders the records of one service. An older record is ignored.
	Generation int64
	// CreateRevision is the store revision of the service's first record.
	CreateRevision int64
	// FirstRevision separates the service from deleted ones with the same key, whose revisions are lower.
	FirstRevision naming.Revision
	// CapVersion increases when Cap is lowered or the service is deleted, which
	// reduces the grants issued before: see ConvertSlots.
	CapVersion uint64
	Cap        int
	// PreviousCap is the highest Cap of the preceding CapVersion, or zero if that is unknown.
	PreviousCap  int
	QueueTimeout time.Duration
	// Revisions lists the retained revisions. A deleted service has none.
	Revisions []Revision
	// Domains is the set of the service's custom domains. It is nil if there is none.
	Domains map[string]bool
	// MovedDomains is ServiceRecord.moved_domains.
	MovedDomains []string
}

// ConvertSlots returns how many of slots, which were granted under capVersion, are safe to use under this record.
// All other hosts together have at most PreviousCap - slots, so the whole reduction of the cap is taken from slots.
func (r *Record) ConvertSlots(slots int, capVersion uint64) int {
	switch {
	case capVersion == r.CapVersion:
		return slots
	case capVersion+1 == r.CapVersion && r.PreviousCap > 0:
		return max(0, slots-max(0, r.PreviousCap-r.Cap))
	}
	return 0
}

// Revision holds the admission settings of one revision.
type Revision struct {
	Number naming.Revision
	// Weight is the revision's share of unpinned requests. Zero means superseded.
	Weight uint16
	// IsPreviewDisabled refuses requests through the revision's preview host name.
	IsPreviewDisabled   bool
	InstanceConcurrency uint32
	IdleTimeout         time.Duration
	// Deadline limits the duration of a lease.
	Deadline time.Duration
}

// Request asks for a lease.
type Request struct {
	// The strings of Acquire are not retained, so they may alias a read buffer.
	session.Acquire
	Session SessionID
	// Stream is an opaque value that every Decision on this request repeats.
	Stream uint64
}

// Status is the kind of a Decision.
type Status uint8

// A request may be Pending, again if a boot extends its WaitTimeout, and is then Leased or Rejected.
const (
	// Pending means that the request waits. Its next Decision arrives in
	// Output.Decisions. Revision is set if it has a slot and waits for a restore.
	Pending Status = iota + 1
	// Leased means that the request may be delivered. The caller must call Release.
	Leased
	// Rejected is final and needs no Release.
	Rejected
)

// Decision is the gate's answer to a Request.
type Decision struct {
	Status Status
	// Code is the reason for Rejected, and Retry what the router does next.
	Code  failure.Code
	Retry session.Retry
	// Superseded means that the client connection must close after this request.
	Superseded bool
	// IsQueued means that a Pending request waits for a slot under a queue timeout above zero, or behind a boot.
	IsQueued bool
	// HasQueueTimeoutExpired means that a request is Rejected at the cap after a queue timeout above zero.
	HasQueueTimeoutExpired bool
	// LoadFlags repeats fields of the service's Grant.
	session.LoadFlags
	// Woke means that the request waited for a restore.
	Woke     bool
	Lease    LeaseID
	Session  SessionID
	Stream   uint64
	Revision naming.Revision
	Instance InstanceID
	// Waited is the time since Acquire.
	Waited time.Duration
	// WaitTimeout is the limit on the time from the request's arrival at its router to its lease.
	WaitTimeout time.Duration
	// Deadline is the revision's limit on the lease's duration, which the caller enforces.
	Deadline time.Duration
	// Hosts lists, for Rejected, the hosts to try next.
	Hosts []string
}

// Outcome tells Release what a lease revealed about its instance.
type Outcome uint8

// The outcomes.
const (
	// Aborted means that the client, the session or the deadline ended the request before a response.
	Aborted Outcome = iota
	// Completed means that the instance sent response headers.
	Completed
	// Failed means that the instance closed the connection without a response.
	Failed
	// Unreachable means that the instance refused the connection.
	Unreachable
	// Truncated means that the instance failed after its response headers.
	Truncated
)

// InstanceAction asks the caller to restore or to stop an instance.
type InstanceAction struct {
	Instance InstanceID
	Service  string
	Revision naming.Revision
	// RequestCount is the number of leases that the instance has had.
	RequestCount uint64
	// IsBroken means that the instance was retired, or that its latest request failed.
	IsBroken bool
	// IsPreempted means that StopUnusedResumes stops the instance, so that it releases its locks.
	IsPreempted bool
}

// Output holds the actions that the caller must execute, in the order of the fields.
type Output struct {
	// Decisions holds the results of pending requests and the expired leases.
	Decisions []Decision
	// Restores are each answered by exactly one call of FinishRestore.
	Restores []InstanceAction
	// Continuations has the instances that have got a wake slot after RequeueStart.
	Continuations []InstanceID
	// Stops are each answered by RemoveInstance when the instance's processes are
	// gone. A stop of an instance that is still being restored cancels the restore.
	Stops   []InstanceAction
	Samples []SampleRequest
}

// LeaseInfo describes a lease or a waiting request to an operator.
type LeaseInfo struct {
	Lease    LeaseID
	Session  SessionID
	Stream   uint64
	Revision naming.Revision
	// Instance is zero while the request waits.
	Instance   InstanceID
	AcquiredAt time.Duration
	// Deadline is when the lease expires or the wait times out.
	Deadline time.Duration
}

// InstanceState is the lifecycle of an instance. It only moves forward.
type InstanceState uint8

// The states. Only Ready and Retiring instances have leases.
const (
	Restoring InstanceState = iota
	Ready
	// Retiring instances are broken. They take no new lease and stop after the last release.
	Retiring
	Stopping
)

// String returns the name that operators see.
func (s InstanceState) String() string {
	return [...]string{"restoring", "ready", "retiring", "stopping"}[s]
}

// InstanceInfo describes an instance to an operator.
type InstanceInfo struct {
	Instance     InstanceID
	Service      string
	Revision     naming.Revision
	State        InstanceState
	LeaseCount   int
	RequestCount uint64
	StartedAt    time.Duration
	// IdleDeadline is when the reaper stops the instance, if it is Ready and LeaseCount is zero.
	IdleDeadline time.Duration
}

// Totals counts the objects of the whole host.
type Totals struct {
	ServiceCount  int
	InstanceCount int
	// LeaseCount counts requests on instances, and WaiterCount those that wait for a slot or an instance.
	LeaseCount  int
	WaiterCount int
}
