package suspension

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

// A start counts its queries instead of elapsed time, so a pause of this process is no timeout.
// Their total of 1 s outlasts the stalls of a loaded host, and is below the time of a typical boot.
const (
	queryInterval = 50 * time.Millisecond
	maxQueryCount = 20
)

// The errors of a proof are predicates, whose subject is the instance.
var (
	errRemoteRun   = errors.New("ran beside one on another host, or slept while that ran")
	errOtherBallot = errors.New("started before the latest change of the service's home or shard")
)

// proof shows that no other host has run the service since an instance started.
//
// A failover cannot wait until its start notice reaches the home, so the home must ask before each resume. It asks
// every process that could have got a slot: a host gets its slots from the home, which has then seen its record. Those
// of another home come from a host that has promised a later ballot, which the answers show. Whatever the proof cannot
// exclude fails it.
type proof struct {
	// promise is the home's own when the instance started.
	promise      escrow.Promise
	dependencies []*dependency
	// failure is final. A failed proof has no dependencies.
	failure error
}

// dependency is a host process that must not have run the service.
type dependency struct {
	peer      *peer
	processID uint64 // zero until the host has a record
	// baseline is a run clock of the process from before the instance started, or before the process could get a slot.
	baseline uint64
	// confirmedQueryID is that of the latest query whose answer had a mark up to baseline.
	confirmedQueryID uint64
}

// newProof needs no message, so a boot waits for no other host.
func newProof(row *service, promise escrow.Promise, now time.Duration) proof {
	created := proof{promise: promise}
	if !promise.IsHome {
		created.fail(errOtherBallot)
	}
	created.applyRecords(row, now)
	return created
}

func (p *proof) fail(cause error) {
	if p.failure == nil {
		p.failure, p.dependencies = cause, nil
	}
}

func (p *proof) findDependency(host *peer) *dependency {
	for _, found := range p.dependencies {
		if found.peer == host {
			return found
		}
	}
	return nil
}

// applyRecords replaces the processes that have ended by their final marks, and adds those that may now get slots.
// It includes fenced hosts, whose instances may still run and store their data.
func (p *proof) applyRecords(row *service, now time.Duration) {
	var remaining []*dependency
	for _, required := range p.dependencies {
		host := required.peer
		if required.processID == 0 {
			required.processID = host.record.GetProcessId()
		}
		switch {
		case required.processID == host.record.GetProcessId() && !host.isDead():
			remaining = append(remaining, required)
		case required.processID != host.finalProcessID:
			p.fail(fmt.Errorf("may have missed a run on host %s, which has failed", host.name))
		case host.finalMarks[row.key] > required.baseline:
			p.fail(errRemoteRun)
		}
	}
	if row.shard != nil && row.shard.Epoch > p.promise.Ballot.Epoch {
		p.fail(errOtherBallot)
	}
	if p.failure != nil {
		return
	}
	p.dependencies = remaining
	for _, name := range row.listOtherHosts() {
		if host := row.state.peers.getOrCreatePeer(name); !host.isDead() && p.findDependency(host) == nil {
			p.dependencies = append(p.dependencies, &dependency{
				peer: host, processID: host.record.GetProcessId(), baseline: host.runClock,
			})
			row.state.peers.startProbes(now)
		}
	}
}

// deleteFormerHosts follows a confirmed query. A host that has left the shard and has no instance cannot start one.
func (p *proof) deleteFormerHosts(row *service) {
	names := row.listOtherHosts()
	p.dependencies = slices.DeleteFunc(p.dependencies, func(required *dependency) bool {
		return !slices.Contains(names, required.peer.name)
	})
}

// applyNotice takes a KindStart, whose StartSequence is a mark. A delayed one may describe a run before the instance's
// start.
func (p *proof) applyNotice(from *peer, notice escrow.Message) {
	required := p.findDependency(from)
	if required == nil || notice.ProcessID != required.processID || notice.StartSequence == 0 ||
		notice.StartSequence > required.baseline {
		p.fail(errRemoteRun)
	}
}

// applyAnswer takes a KindMarkAnswer to query.
func (p *proof) applyAnswer(from *peer, answer escrow.Message, query *markQuery) {
	switch required := p.findDependency(from); {
	case required == nil || answer.ProcessID != required.processID || answer.StartSequence != query.id:
	case answer.RunMark > required.baseline:
		p.fail(errRemoteRun)
	case answer.Ballot.IsAfter(p.promise.Ballot):
		p.fail(errOtherBallot)
	default:
		required.confirmedQueryID = query.id
	}
}

func (p *proof) isConfirmedBy(query *markQuery) bool {
	return p.failure == nil && !slices.ContainsFunc(p.dependencies, func(required *dependency) bool {
		return required.confirmedQueryID != query.id
	})
}

// checkHosts returns the proof's failure, or an error for the first host for which isSilent is true.
func (p *proof) checkHosts(isSilent func(*peer) bool) error {
	for _, required := range p.dependencies {
		if isSilent(required.peer) {
			return newSilenceError(required.peer)
		}
	}
	return p.failure
}

// checkSuspension returns an error if a save would probably be wasted.
func (p *proof) checkSuspension() error { return p.checkHosts((*peer).isUnresponsive) }

// checkRetention returns an error if the instance cannot be resumed, or could hold a lock that one behind a partition
// needs.
func (p *proof) checkRetention() error { return p.checkHosts((*peer).isPartitioned) }

func newSilenceError(host *peer) error {
	return fmt.Errorf("may have missed a run on host %s, which is unreachable or runs an earlier release", host.name)
}

// markQuery is one start's wait for answers. It follows the wake's request, and so every run that has answered an
// earlier one.
type markQuery struct {
	id        uint64
	sentCount int
	nextAt    time.Duration
}

// sendDueQueries returns an error if it gives up on a host.
func (q *markQuery) sendDueQueries(row *service, p *proof, now time.Duration) error {
	if p.isConfirmedBy(q) || !row.hasElapsed(q.nextAt, now) {
		return nil
	}
	for _, required := range p.dependencies {
		switch {
		case required.confirmedQueryID == q.id:
		case q.sentCount == maxQueryCount || required.peer.isUnresponsive() && q.sentCount > 0:
			return fmt.Errorf("it %w", newSilenceError(required.peer))
		default:
			row.state.sendMessage(required.peer.name, escrow.Message{
				Kind: escrow.KindMarkQuery, StartingService: row.key, StartSequence: q.id,
			})
		}
	}
	q.sentCount, q.nextAt = q.sentCount+1, now+queryInterval
	row.hasElapsed(q.nextAt, now)
	return nil
}
