package suspension

import (
	"errors"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// handoverTimeout bounds how long a start waits for the exit of a predecessor, which can store data or hold a lock.
	handoverTimeout = 2 * time.Second
	// queuedStopDelay is added to it if the predecessor has had to wait for memory. It covers a delivery and a default
	// shutdown.
	queuedStopDelay = 11 * time.Second
	// abortTimeout bounds how long a start waits for a save to end. A boot beside the save would precede the saved
	// app's SIGTERM.
	abortTimeout = 10 * time.Second
	// maxUnannouncedDelay is how long a start waits for answers or an abort without DelayStart.
	maxUnannouncedDelay = 50 * time.Millisecond
)

var errAbortTimeout = errors.New("its save did not end in time for a wake")

// Spec describes a start.
type Spec struct {
	Service  string
	Revision naming.Revision
	// Contents differs between revisions with one number, which a deploy reuses after a failed one.
	Contents string
	// Promise is the escrow's, read after the arrival of the request that causes the start.
	Promise escrow.Promise
	// IsSuspendable is false if the settings or the app prevent the suspension of a new instance.
	IsSuspendable bool
	// ConnectedPredecessor is the result of FindLastInstance if that has an outbound connection, and so may hold a lock.
	ConnectedPredecessor ID
	// IsBuild marks the boots of a deploy or a rebuild. They have no revision until OfferBuild.
	IsBuild bool
}

// start is a request for an instance. It ends with Boot, Adopt or a successful Resume.
type start struct {
	id ID
	Spec
	service *service
	// query is set while the start waits for service.retained.
	query *markQuery
	// waitStartedAt is the beginning of the wait for service.retained, and later of that for the predecessors.
	waitStartedAt, announcedUntil time.Duration
}

// RequestStart returns the ID of a start, which gets Boot, Resume or Adopt. It fails after ReportFinalMarks.
func (s *State) RequestStart(spec Spec, now time.Duration) (ID, error) {
	if s.marks.isFinal {
		return 0, errDraining
	}
	s.lastID++
	row := s.getOrCreateService(spec.Service)
	requested := &start{id: s.lastID, Spec: spec, service: row}
	row.applyRecords(nil, now)
	row.addStart(requested, now)
	row.remoteStops.notifyHosts(row)
	row.advance(now)
	return requested.id, nil
}

// CancelStart withdraws a start, unless it has got Boot, Resume or Adopt.
func (s *State) CancelStart(id ID, now time.Duration) (isCanceled bool) {
	canceled := s.starts[id]
	if canceled != nil {
		canceled.remove()
		canceled.service.advance(now)
	}
	return canceled != nil
}

// MayResume reports whether the service has an instance that a start with spec may use.
func (s *State) MayResume(spec Spec) bool {
	row := s.services[spec.Service]
	return row != nil && row.retained != nil && row.retained.hasRevision(spec)
}

// FindLastInstance returns the service's last instance if that shuts down instead of being suspended, or zero.
func (s *State) FindLastInstance(key string) (found ID) {
	if row := s.services[key]; row != nil {
		for _, instance := range row.instances {
			if instance.wasLast && instance.state == exiting && instance.stop.cause == nil {
				found = instance.id
			}
		}
	}
	return found
}

func (s *Spec) hasRevision(other Spec) bool {
	return s.Revision == other.Revision && s.Contents == other.Contents
}

func (r *service) addStart(added *start, now time.Duration) {
	added.query, added.waitStartedAt = nil, now
	r.starts, r.state.starts[added.id] = append(r.starts, added), added
}

// advanceStarts lets only the oldest start act while an instance is retained, so that no boot overtakes its resume.
func (r *service) advanceStarts(now time.Duration) {
	if r.retained != nil && len(r.starts) > 0 {
		r.starts[0].claimRetained(r.retained, now)
	}
	if r.retained == nil {
		for _, waiting := range slices.Clone(r.starts) {
			waiting.bootAfterPredecessors(now)
		}
	}
}

// claimRetained takes retained, stops it, or waits for the answers and the end of its save.
func (s *start) claimRetained(retained *instance, now time.Duration) {
	if err := s.checkClaim(retained, now); err != nil {
		retained.requestStop(err, now)
		return
	}
	retained.abortWork()
	row := s.service
	if !retained.proof.isConfirmedBy(s.query) {
		s.announceLongDelay(s.waitStartedAt+maxQueryCount*queryInterval, now)
		return
	}
	switch retained.state {
	case idle:
		retained.state = running
		row.state.addAction(Action{Kind: Adopt, Start: s.id, Instance: retained.id})
	case suspended:
		retained.state, retained.waker = resuming, s
		row.state.addAction(Action{Kind: Resume, Start: s.id, Instance: retained.id})
	default:
		if row.hasElapsed(s.waitStartedAt+abortTimeout, now) {
			retained.requestStop(errAbortTimeout, now)
		} else {
			s.announceLongDelay(s.waitStartedAt+abortTimeout, now)
		}
		return
	}
	row.retained, retained.Spec, retained.wasLast = nil, s.Spec, false
	retained.IsSuspendable = true
	retained.proof.deleteFormerHosts(row)
	s.remove()
}

// checkClaim returns why the start cannot use retained, or nil. It sends the queries that are due.
func (s *start) checkClaim(retained *instance, now time.Duration) error {
	switch {
	case s.IsBuild:
		return errBooting
	case !retained.hasRevision(s.Spec), retained.IsBuild:
		return errOtherStart // The process of a build logs to that build until its first save.
	case s.Promise != retained.proof.promise:
		return errNotHome
	}
	if s.query == nil {
		// An answer to an earlier process of this host must not match.
		s.service.state.lastID++
		s.query = &markQuery{id: s.service.state.config.ProcessID + uint64(s.service.state.lastID)}
	}
	return s.query.sendDueQueries(s.service, &retained.proof, now)
}

func (s *start) announceLongDelay(deadline, now time.Duration) {
	if s.service.hasElapsed(s.waitStartedAt+maxUnannouncedDelay, now) {
		s.announceDelay(deadline, now)
	}
}

// announceDelay sends one DelayStart for each timeout that the start may reach.
func (s *start) announceDelay(deadline, now time.Duration) {
	if deadline > max(now, s.announcedUntil) {
		s.announcedUntil = deadline
		s.service.state.addAction(Action{Kind: DelayStart, Start: s.id, Delay: deadline - now})
	}
}

// bootAfterPredecessors waits, for a bounded time unless the start is a build, until no predecessor can hold a lock or
// store data.
func (s *start) bootAfterPredecessors(now time.Duration) {
	row := s.service
	if s.query != nil {
		s.query, s.waitStartedAt = nil, now
	}
	switch timeout := s.computePredecessorTimeout(); {
	case timeout == timerheap.Never:
		return
	case !row.hasElapsed(s.waitStartedAt+timeout, now):
		s.announceDelay(s.waitStartedAt+timeout, now)
		return
	}
	booted := &instance{id: s.id, Spec: s.Spec, service: row, proof: newProof(row, s.Promise, now)}
	for _, sibling := range row.instances {
		sibling.overlapsSibling, booted.overlapsSibling = true, true
	}
	row.instances, row.state.instances[s.id] = append(row.instances, booted), booted
	row.state.addAction(Action{Kind: Boot, Start: s.id, Instance: s.id})
	s.remove()
}

func (s *start) computePredecessorTimeout() (timeout time.Duration) {
	row, isFirst := s.service, true
	for _, predecessor := range row.instances {
		isFirst = isFirst && predecessor.state != running
		switch mayHoldLock := predecessor.stop.cause != nil && !predecessor.stop.isDisconnected; {
		case s.IsBuild && mayHoldLock:
			return timerheap.Never
		case s.IsBuild:
		case predecessor.stop.wasLimited:
			timeout = max(timeout, queuedStopDelay+handoverTimeout)
		case mayHoldLock, predecessor.wasLast && (predecessor.IsSuspendable || predecessor.id == s.ConnectedPredecessor):
			timeout = max(timeout, handoverTimeout)
		}
	}
	if s.IsBuild {
		return 0
	}
	// An instance that runs beside a remote shutdown cannot be suspended, but only a first one has another chance.
	return max(timeout, row.remoteStops.computeTimeout(s.IsSuspendable && isFirst))
}

func (s *start) remove() {
	s.service.starts = slices.DeleteFunc(s.service.starts, func(other *start) bool { return other == s })
	delete(s.service.state.starts, s.id)
}
