package gate

import (
	"time"

	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// rampDuration is the time over which a spread's traffic shifts to a new revision. New instances
	// are slow until their pages are loaded and their code is compiled, and all hosts start them at once.
	rampDuration = 4 * time.Second
	// maxRampLead is the number of requests by which new connections may put the new revision ahead of
	// its share. Without it, a connection that was closed as superseded would often return to the old one.
	maxRampLead = 8
)

// ramp keeps a linearly falling share of the requests on a revision that has lost its traffic.
// The zero value is inactive.
type ramp struct {
	previous naming.Revision
	endsAt   time.Duration
	// deficit is the number of requests that the current revisions lack of their share.
	deficit float64
}

// IsRamping reports whether new connections may still reach a revision without traffic.
// A deploy must not be acknowledged until it is false.
func (s *Service) IsRamping(now time.Duration) bool {
	return s.activity != nil && now < s.activity.ramp.endsAt
}

// mayRamp needs slots, because a deploy does not wait for every host that has none.
func (s *Service) mayRamp() bool { return s.grant.IsSpread && s.grant.Slots > 0 }

// startRamp compares the pools, which must still have their previous weights, with the new record.
func (g *Gate) startRamp(service *Service, now time.Duration) {
	if service.activity == nil || !service.mayRamp() {
		return
	}
	for _, pool := range service.activity.pools {
		revision := service.findRevision(pool.revision.Number)
		if revision != nil && revision.Weight == 0 && pool.revision.Weight > 0 && pool.countInstances().ready > 0 {
			service.activity.ramp = ramp{previous: revision.Number, endsAt: now + rampDuration}
			g.WarmUp(service, now)
			return
		}
	}
}

// applyRamp assigns the request to the previous revision, unless the current ones have an instance and lack requests.
func (g *Gate) applyRamp(lease *lease, now time.Duration) {
	service := lease.service
	if !service.IsRamping(now) || lease.isPreview {
		return
	}
	ramp, isWarm := &service.activity.ramp, service.IsWarm()
	share := 1 - float64(ramp.endsAt-now)/float64(rampDuration)
	ramp.deficit = min(ramp.deficit+share, maxRampLead)
	switch {
	case service.findRevision(ramp.previous) == nil:
	case lease.requestedRevision == 0:
		lease.isRamped = ramp.deficit < 1-maxRampLead || !isWarm
	case lease.requestedRevision == ramp.previous:
		lease.isRamped = ramp.deficit < 1 || !isWarm
	}
	if lease.isRamped {
		lease.requestedRevision = ramp.previous
	} else {
		ramp.deficit = max(ramp.deficit-1, -maxRampLead)
	}
	if !isWarm { // The first instance may have reached its idle timeout before any client reconnected.
		g.WarmUp(service, now)
	}
}
