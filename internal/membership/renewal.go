package membership

// RenewRequest registers a process or renews its lease. It is idempotent.
type RenewRequest struct {
	Identity
	// Incarnation is the last one granted to this process, or zero.
	Incarnation int64
	Phase       Phase
	// WitnessVersion confirms that the host will never again use an older witness set.
	WitnessVersion int64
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

// RenewReply answers a RenewRequest. Only Verdict is set unless it is Granted.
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
		return RenewReply{Verdict: NameInUse}, nil
	case request.Phase == Stopped:
		record.Phase = Stopped
		return reply, new(record.withState(Dead))
	case !isRegistered || record.State.IsFenced():
		return reply, &Record{
			Identity:         request.Identity,
			Revision:         record.Revision,
			State:            Active,
			Phase:            request.Phase,
			Restarted:        record.Restarted || (!isRegistered && record.State != Unregistered),
			DrainRequested:   record.DrainRequested && record.State != Removed,
			RemovalRequested: record.RemovalRequested && record.State != Removed,
		}
	case record.State == Suspect || request.Phase > record.Phase:
		record.Phase = max(record.Phase, request.Phase)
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

// canReplaceProcess reports whether the sender of request may take the name
// from the different process in record.
func canReplaceProcess(request RenewRequest, record Record) bool {
	// A process that was registered before is older than the one in record, so
	// its request proves nothing about that one.
	isNewProcess := request.Incarnation == 0
	switch {
	case record.State == Unregistered || record.State == Removed:
		return true
	case record.Role != request.Role:
		return false
	case record.Role == RoleRouter:
		return isNewProcess || record.State != Active
	case record.DiskID == request.DiskID:
		return isNewProcess || record.State.IsFenced()
	default:
		return record.State == Dead || (record.OpenRequestsKnown && len(record.OpenRequests) == 0)
	}
}
