package membership

// Role is the kind of a registered node.
type Role uint8

// The values equal those of cirrus.cluster.v1.NodeRole.
const (
	RoleRouter Role = 2
	RoleHost   Role = 3
)

// State is the controllers' view of a node. A router is never Fenced.
type State uint8

// The values equal those of cirrus.cluster.v1.NodeState.
const (
	// Unregistered is the state of the zero Record.
	Unregistered State = iota
	// Active nodes get their renewals granted.
	Active
	// Suspect nodes were silent. A Suspect host may still admit. Its next
	// renewal makes it Active again with the same incarnation.
	Suspect
	// Fenced hosts never admit again in this incarnation, but may have open requests.
	Fenced
	// Dead hosts are fenced and have no instances.
	Dead
	// Removed nodes count as Dead. Their data directory can never register again.
	Removed
)

// String returns the name that logs and metrics use.
func (s State) String() string {
	return [...]string{"unregistered", "active", "suspect", "fenced", "dead", "removed"}[s]
}

// IsFenced reports whether the incarnation has lost admission for good.
func (s State) IsFenced() bool { return s >= Fenced }

// Phase is a process's own progress through a graceful shutdown. It only increases.
type Phase uint8

const (
	// Running is the initial phase.
	Running Phase = iota
	// Stopping asks the controllers to hand the node's duties to other nodes.
	Stopping
	// Stopped declares that the node admits nothing and has no instances.
	Stopped
)

// Identity describes one process of a node.
type Identity struct {
	Name    string
	Role    Role
	Machine string
	Zone    string
	// Weight is the size of a host, to which its share of the shards is proportional. It is zero in the first release.
	Weight uint32
	// JoinTime is that of the node's certificate.
	JoinTime int64
	// DiskID identifies the data directory. A clone of the machine has the same value.
	DiskID string
	// LockID identifies the lock on the directory within one boot of one kernel.
	LockID string
	// SourceIP is the address from which the process called a controller, which sets it.
	SourceIP string
	// ProcessID is random and differs for each start of the node.
	ProcessID        uint64
	ClusterAddress   string
	SessionAddress   string
	ClientAddress    string
	TLSClientAddress string
	ListenerID       string
	Version          string
	// StoreFormatVersion is the process's version.StoreFormat.
	StoreFormatVersion uint32
}

// Record is the stored state of one node.
//
// Invariant: of all host processes named Name, only those on this process's machine can have open requests.
// A new incarnation starts without grants and homes, but not always without
// open requests: a Fenced process that reconnects keeps its streams.
type Record struct {
	Identity
	// Revision is the store revision of the last write, or zero if there is no
	// record. In a Record to be written, it is the revision to compare against.
	Revision int64
	// Incarnation is the store revision of the registration. In a Record to be
	// written, zero means the revision of that write.
	Incarnation int64
	State       State
	Phase       Phase
	// SuspectRevision is, in a Fenced record, the Revision of the Suspect record before it.
	SuspectRevision int64
	// Restarted is false only if no earlier process named Name can have open requests.
	Restarted bool
	// PredecessorMayRun marks a router that took Name from a process that is not
	// known to have exited. Nobody can report the requests of that process.
	PredecessorMayRun bool
	// Problem is the failed health check that the process last reported, or empty. Such a host
	// hands over its shards. It stops admitting requests only with DrainsForProblem.
	Problem          string
	DrainsForProblem bool
	// LacksSnapshots means that the host is still replacing the snapshots that it lost before its start.
	LacksSnapshots bool
	// LacksDiskSpace means that the host's last attempt to copy a shard failed because its disk is full, or because no controller has a blob.
	LacksDiskSpace bool
	// DrainRequested and RemovalRequested are set by an operator and outlive the process.
	DrainRequested   bool
	RemovalRequested bool
	// DeclaredGone lets the operator's word replace evidence that the node has stopped.
	// It implies RemovalRequested, and the node's next renewal clears it.
	DeclaredGone bool
	// OpenRequestsKnown is set in a Fenced record once every router has
	// reported. OpenRequests then bounds the host's open requests by service
	// key, and all other slots that were granted to the host are free.
	// In the record of a Removed router, it means that all its requests have ended.
	OpenRequestsKnown bool
	OpenRequests      map[string]uint32
}

// AssignRevision returns the record as the store holds it after a write at revision.
func (r Record) AssignRevision(revision int64) Record {
	r.Revision = revision
	if r.Incarnation == 0 {
		r.Incarnation = revision
	}
	return r
}

// RequestRemoval applies an operator's request. A silent node may still run, so only isForced declares it gone.
func (r *Record) RequestRemoval(isForced bool) {
	r.DeclaredGone = r.DeclaredGone || isForced
	r.RemovalRequested = true
}

// IsDraining reports whether the node should hand over its duties and get no new ones.
func (r Record) IsDraining() bool {
	return r.DrainRequested || r.RemovalRequested || r.DrainsForProblem || r.Phase != Running
}

// getSuspectRevision returns the store revision since which renewals are
// withheld, or zero if the record is neither Suspect nor Fenced.
func (r Record) getSuspectRevision() int64 {
	if r.State == Suspect {
		return r.Revision
	}
	return r.SuspectRevision
}

// withState returns the record to write for a transition to state.
func (r Record) withState(state State) Record {
	suspectRevision := r.getSuspectRevision()
	r.State, r.SuspectRevision, r.OpenRequestsKnown, r.OpenRequests = state, 0, false, nil
	if state == Fenced {
		r.SuspectRevision = suspectRevision
	}
	return r
}
