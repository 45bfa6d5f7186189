package membership

// RenewRequest registers a process or renews its lease. It is idempotent.
type RenewRequest struct {
	Identity
	// Incarnation is the last one granted to this process, or zero.
	Incarnation int64
	Phase       Phase
	// Problem is the value for Record.Problem.
	Problem string
	// LacksSnapshots is the value for Record.LacksSnapshots.
	LacksSnapshots bool
	// LacksDiskSpace is the value for Record.LacksDiskSpace.
	LacksDiskSpace bool
	// WitnessVersion confirms that the host will never again use an older witness set.
	WitnessVersion int64
	// ConflictingIncarnation repeats the Incarnation of the newest NameInUse
	// reply. It proves that the sender was running after that registration.
	ConflictingIncarnation int64
}

// Verdict is a controller's answer to a RenewRequest.
type Verdict uint8

// The values equal those of cirrus.membership.v1.Verdict.
const (
	// Granted renews the admission lease and the survival deadline.
	Granted Verdict = iota + 1
	// NameInUse means that another process may still have open requests under
	// the name. The node keeps trying.
	NameInUse
	// Deregistered acknowledges the phase Stopped.
	Deregistered
	// NodeRemoved means that an operator removed the node.
	NodeRemoved
)

// RenewReply answers a RenewRequest. Granted sets all fields, and NameInUse sets
// Incarnation to that of the registered process.
type RenewReply struct {
	Verdict     Verdict
	Incarnation int64
	// Revision is that of the Active record on which the grant is based.
	Revision         int64
	Draining         bool
	RemovalRequested bool
	// Witnesses is nil if the request confirmed the current set.
	Witnesses *WitnessSet
}

// DecideRenewal answers request. record (zero if absent) and witnesses must come
// from one linearizable read that started after the request arrived. If write
// is not nil, reply is invalid: the caller attempts the write, reads again and
// repeats the call.
func DecideRenewal(request RenewRequest, record Record, witnesses WitnessSet) (reply RenewReply, write *Record) {
	isRegistered := record.State != Unregistered && record.ProcessID == request.ProcessID
	switch {
	case record.State == Removed && record.DiskID == request.DiskID:
		return RenewReply{Verdict: NodeRemoved}, nil
	case isRegistered && record.Phase == Stopped, !isRegistered && request.Phase == Stopped:
		return RenewReply{Verdict: Deregistered}, nil
	case !isRegistered && !canReplaceProcess(request, record):
		return RenewReply{Verdict: NameInUse, Incarnation: record.Incarnation}, nil
	case request.Phase == Stopped:
		record.Phase = Stopped
		return reply, new(record.withState(Dead))
	case !isRegistered || record.State.IsFenced():
		return reply, buildRegistration(request, record)
	case record.State == Suspect || request.Phase > record.Phase || request.Problem != record.Problem || request.LacksSnapshots != record.LacksSnapshots,
		request.LacksDiskSpace != record.LacksDiskSpace, record.DeclaredGone,
		request.StoreFormatVersion != record.StoreFormatVersion: // A controller of an earlier release omits it.
		record.StoreFormatVersion = request.StoreFormatVersion
		record.Phase, record.Problem = max(record.Phase, request.Phase), request.Problem
		record.LacksSnapshots, record.LacksDiskSpace, record.DeclaredGone = request.LacksSnapshots, request.LacksDiskSpace, false
		return reply, new(record.withState(Active))
	}
	reply = RenewReply{
		Verdict:          Granted,
		Incarnation:      record.Incarnation,
		Revision:         record.Revision,
		Draining:         record.IsDraining(),
		RemovalRequested: record.RemovalRequested,
	}
	if request.Role == RoleHost && request.WitnessVersion != witnesses.Version {
		reply.Witnesses = &witnesses
	}
	return reply, nil
}

// buildRegistration returns the record of a new incarnation.
func buildRegistration(request RenewRequest, previous Record) *Record {
	record := &Record{Identity: request.Identity, Revision: previous.Revision, State: Active, Phase: request.Phase, Problem: request.Problem, LacksSnapshots: request.LacksSnapshots}
	record.LacksDiskSpace = request.LacksDiskSpace
	if previous.State == Unregistered || previous.State == Removed {
		record.Restarted = previous.Role == RoleRouter && !previous.OpenRequestsKnown
		return record
	}
	record.PredecessorMayRun = previous.PredecessorMayRun || (request.Role == RoleRouter && !hasRouterExited(request, previous))
	record.Restarted = previous.Restarted || previous.ProcessID != request.ProcessID
	record.DrainRequested, record.RemovalRequested = previous.DrainRequested, previous.RemovalRequested
	return record
}

// hasRouterExited reports whether the process in previous is gone. A clone advertises
// the host name of its original, but has another lock and IP, and its original stays Active.
func hasRouterExited(request RenewRequest, previous Record) bool {
	if previous.State == Dead || request.hasLockOf(previous) || request.hasAddressOf(previous) {
		return true
	}
	return previous.ClusterAddress == request.ClusterAddress && (previous.LockID == request.LockID || previous.State != Active)
}

// canReplaceProcess reports whether the sender of request may take the name
// from the different process in record.
func canReplaceProcess(request RenewRequest, record Record) bool {
	switch {
	case record.State == Unregistered || record.State == Removed:
		return true
	case record.Role != request.Role:
		return false
	case request.ConflictingIncarnation != record.Incarnation:
		// This may be a delayed request of a process that has exited.
		return false
	case request.hasLockOf(record):
		return true
	case record.Role == RoleRouter:
		// Two running routers with one name must not replace each other repeatedly.
		return request.Incarnation == 0 || record.State != Active
	case record.DiskID == request.DiskID && request.hasAddressOf(record):
		// The machine has rebooted. Behind NAT a clone has the same addresses, but its original stays Active.
		return record.State != Active
	default:
		return record.State == Dead || (record.OpenRequestsKnown && len(record.OpenRequests) == 0)
	}
}

// hasLockOf reports whether the sender holds the lock of the process in record, which has therefore exited.
func (r RenewRequest) hasLockOf(record Record) bool {
	return r.mayBeRestartOf(record) && r.DiskID == record.DiskID && r.LockID == record.LockID
}

// hasAddressOf reports whether the sender has taken the network address of the process in record.
func (r RenewRequest) hasAddressOf(record Record) bool {
	return r.mayBeRestartOf(record) && r.ClusterAddress == record.ClusterAddress
}

// mayBeRestartOf is false for a sender that was registered before the process in record, and
// for a clone, whose files, host name and even boot ID may equal those of its original.
// A record of the first release has no SourceIP.
func (r RenewRequest) mayBeRestartOf(record Record) bool {
	return r.Incarnation == 0 && (r.SourceIP == record.SourceIP || record.SourceIP == "")
}
