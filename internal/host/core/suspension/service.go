package suspension

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/naming"
)

// service is the row of a service that has a start, an instance, a refusal or an unfinished exchange of messages.
// Each input changes its fields and then calls advance, which derives the actions from them.
type service struct {
	state *State
	key   string
	timer timerheap.Timer
	// shard is the latest record that this host has seen, or nil. It outlives the host's membership.
	shard    *escrow.Shard
	isMember bool

	starts    []*start // in the order of their requests
	instances []*instance
	// retained is the instance that the next start may use. It is idle, saving, suspended or delivering.
	retained    *instance
	refusal     refusal
	notices     noticeSender
	remoteStops remoteStopList
}

// refusal is why the last instance of a revision was not suspended or resumed.
type refusal struct {
	revision naming.Revision
	reason   string
	// blockedUntil keeps the revision's instances from being suspended.
	blockedUntil time.Duration
}

// Status describes a revision.
type Status struct {
	// Suspended is zero if the revision has no suspended instance. Reason then says why, unless none has become idle.
	Suspended ID
	Reason    string
}

// GetStatus returns the status of a revision of the service key.
func (s *State) GetStatus(key string, revision naming.Revision) Status {
	if err := s.checkRevision(key, s.config.Records.FindShard(key), revision); err != nil {
		return Status{Reason: err.Error()}
	}
	switch row := s.services[key]; {
	case row == nil:
	case row.retained != nil && row.retained.state == suspended:
		return Status{Suspended: row.retained.id}
	case row.retained != nil:
		return Status{Reason: "the instance is being saved"}
	case row.refusal.revision == revision:
		return Status{Reason: row.refusal.reason}
	case row.isAwake():
		return Status{Reason: "the service is awake"}
	}
	return Status{}
}

// BlockRevision keeps the revision's instances from being suspended for at least duration.
func (s *State) BlockRevision(key string, revision naming.Revision, reason string, duration, now time.Duration) {
	row := s.getOrCreateService(key)
	if !row.isBlocked(revision, now+duration) {
		row.refusal = refusal{revision: revision, reason: reason, blockedUntil: now + duration}
	}
	row.advance(now)
}

// checkRevision returns nil if the records let this host keep a suspended instance of the revision.
func (s *State) checkRevision(key string, shard *escrow.Shard, revision naming.Revision) error {
	switch {
	case shard == nil || shard.Home != s.config.Name:
		return errNotHome
	case s.peers.isDrainedWithoutSuccessor:
		return errDrained
	}
	return s.config.Records.CheckRevision(key, revision)
}

func (r *service) checkRevision(revision naming.Revision) error {
	if !r.isMember {
		return errNotHome
	}
	return r.state.checkRevision(r.key, r.shard, revision)
}

func (r *service) isBlocked(revision naming.Revision, now time.Duration) bool {
	return r.refusal.revision == revision && now < r.refusal.blockedUntil
}

// recordRefusal keeps the reason of a BlockRevision that is in force.
func (r *service) recordRefusal(revision naming.Revision, reason string, now time.Duration) {
	if !r.isBlocked(revision, now) {
		r.refusal = refusal{revision: revision, reason: reason}
	}
}

// loadShard finds the shard's record in Config.Records or, if this host has just left the shard, in changed.
func (r *service) loadShard(changed []escrow.Shard) {
	current := r.state.config.Records.FindShard(r.key)
	if r.isMember = current != nil; r.isMember {
		r.shard = current
		return
	}
	for _, record := range changed {
		if r.shard != nil && record.Index == r.shard.Index {
			r.shard = &record
		}
	}
}

func (r *service) applyRecords(changed []escrow.Shard, now time.Duration) {
	r.loadShard(changed)
	for _, instance := range r.instances {
		instance.proof.applyRecords(r, now)
	}
}

// listOtherHosts returns the other hosts that may start or build the service.
func (r *service) listOtherHosts() []string {
	if r.shard == nil {
		return nil
	}
	return slices.DeleteFunc(r.shard.ListServiceHosts(r.key), func(name string) bool { return name == r.state.config.Name })
}

// isAwake reports whether the service has a start, a build or an instance for requests.
func (r *service) isAwake() bool {
	return len(r.starts) > 0 || slices.ContainsFunc(r.instances, func(i *instance) bool {
		return i.state == running || i.state == resuming
	})
}

// isActive reports whether the service has anything but a suspended instance.
func (r *service) isActive() bool {
	return len(r.starts) > 0 || slices.ContainsFunc(r.instances, func(i *instance) bool { return i.state != suspended })
}

func (r *service) isEmpty() bool {
	return len(r.starts)+len(r.instances)+len(r.remoteStops) == 0 && r.refusal.reason == "" && !r.notices.hasPendingNotice()
}

// hasElapsed reports whether now has reached deadline. Otherwise it makes advance run again at deadline.
func (r *service) hasElapsed(deadline, now time.Duration) bool {
	if now < deadline {
		r.state.timers.ScheduleBy(&r.timer, deadline)
	}
	return now >= deadline
}

func (r *service) advance(now time.Duration) {
	r.state.timers.Cancel(&r.timer)
	r.remoteStops.deleteExpired(r, now)
	if r.retained != nil {
		if err := r.retained.checkRetention(now); err != nil {
			r.retained.requestStop(err, now)
		}
	}
	r.advanceStarts(now)
	if r.retained != nil && r.retained.state == idle && len(r.starts) == 0 {
		r.retained.saveWhenAlone(now)
	}
	for _, instance := range r.instances {
		instance.disconnectIfOverdue(now)
	}
	r.notices.sendDueNotices(r, now)
	if r.refusal.reason != "" && r.checkRevision(r.refusal.revision) != nil {
		r.refusal = refusal{}
	}
	if r.isEmpty() {
		r.state.timers.Cancel(&r.timer)
		delete(r.state.services, r.key)
	}
}
