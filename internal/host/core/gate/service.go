package gate

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/timerheap"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

// Observer connects a service to the cap escrow. Its methods must not change the gate.
type Observer interface {
	// MarkDirty reports that a request waits for a slot, that a slot can be returned or that a warm-up has ended.
	MarkDirty()
	// StartLoadMeasurement is called when the service has had many requests or needs a further instance.
	StartLoadMeasurement(now time.Duration)
	// CanGetSlots reports whether the home would move slots to this host for waiting requests.
	CanGetSlots() bool
	// IsAuthoritative reports whether a revision that the record lacks is certain not to exist.
	IsAuthoritative() bool
	// Redirect reports a rejection that is specific to this host, and returns the hosts to try instead.
	Redirect(code failure.Code, now time.Duration) []string
}

// Service is a row of the host's service table. A dormant service has nothing else.
type Service struct {
	// Record is read-only outside Gate.SetRecord.
	Record   Record
	Observer Observer

	grant    Grant
	counters Counters
	// splitPhase survives dormancy, so that sparse traffic is split by weight too.
	splitPhase uint32
	activity   *activity // nil while dormant
}

// activity is the state of a service that has requests, instances or a restore back-off.
type activity struct {
	timer timerheap.Timer
	pools []*pool
	// openCount counts the requests that hold a slot, with or without an instance.
	openCount int
	// slotQueue is empty unless openCount has reached the grant.
	slotQueue leaseList
	sampling  demandSampling
	ramp      ramp
	// slowRestoreEndedAt restarts Config.SlotTimeout, since no saturation is proven during a restore.
	slowRestoreEndedAt time.Duration
}

// SetRecord replaces the record of service, unless it already has a newer one.
func (g *Gate) SetRecord(service *Service, record Record, now time.Duration) {
	if record.Generation <= service.Record.Generation {
		return
	}
	if record.CapVersion != service.Record.CapVersion {
		service.grant.Slots = record.ConvertSlots(service.grant.Slots, service.Record.CapVersion)
	}
	service.grant.IsWholeCap = service.grant.IsWholeCap && service.grant.Slots == record.Cap
	isRecreated := record.FirstRevision != service.Record.FirstRevision
	service.Record = record
	if activity := service.activity; activity != nil {
		if isRecreated {
			service.releaseOrphanedSlots()
		}
		g.rejectUnlistedDomains(&activity.slotQueue, now)
		for _, pool := range activity.pools {
			g.rejectUnlistedDomains(&pool.waiters, now)
		}
	}
	g.startRamp(service, now)
	g.updateService(service, now)
}

// RemoveService sends the waiting requests of service to other hosts and stops
// its instances once they are idle. The caller must have cleared its grant, and must not use it afterwards.
func (g *Gate) RemoveService(service *Service, now time.Duration) {
	if service.activity == nil {
		return
	}
	g.rejectAll(&service.activity.slotQueue, failure.Unavailable, now)
	for _, pool := range service.activity.pools {
		g.rejectAll(&pool.waiters, failure.Unavailable, now)
	}
	service.Record.Revisions = nil
	g.updateService(service, now)
}

func (g *Gate) activateService(service *Service) *activity {
	if service.activity == nil {
		service.activity = &activity{}
		service.activity.timer.Fire = func(now time.Duration) { g.updateService(service, now) }
	}
	return service.activity
}

// updateService makes every transition that is due and schedules the next one.
// Only a warm acquire or release bypasses it.
func (g *Gate) updateService(service *Service, now time.Duration) {
	activity := service.activity
	if activity == nil {
		return
	}
	for {
		g.updateSlotQueue(service, now)
		activity.pools = slices.DeleteFunc(activity.pools, func(pool *pool) bool {
			g.updatePool(pool, now)
			return len(pool.instances) == 0 && pool.openCount == 0 && pool.failureCount == 0 && !pool.isWarmingUp
		})
		// A pool that rejects its waiters frees slots for queued requests.
		if activity.slotQueue.length == 0 || activity.openCount >= service.grant.Slots {
			break
		}
	}
	if len(activity.pools) == 0 && activity.slotQueue.length == 0 {
		g.timers.Cancel(&activity.timer)
		service.activity = nil
	}
	g.startRestores(now)
}

// isDue reports whether deadline has passed. If it has not, service is updated at deadline.
func (g *Gate) isDue(service *Service, deadline, now time.Duration) bool {
	if now < deadline {
		g.timers.ScheduleBy(&service.activity.timer, deadline)
	}
	return now >= deadline
}

func (s *Service) findRevision(number naming.Revision) *Revision {
	for i := len(s.Record.Revisions) - 1; i >= 0; i-- {
		if s.Record.Revisions[i].Number == number {
			return &s.Record.Revisions[i]
		}
	}
	return nil
}

// goldenRatioStep is 2^32 divided by the golden ratio. Its multiples cover the
// range evenly, so every run of requests is split almost exactly by weight.
const goldenRatioStep = 0x9E3779B9

// chooseRevision returns the revision number, or one chosen by weight if number
// is zero. It returns nil if the record has no such revision.
func (s *Service) chooseRevision(number naming.Revision) *Revision {
	if number != 0 {
		return s.findRevision(number)
	}
	revisions := s.Record.Revisions
	var totalWeight uint64
	for i := range revisions {
		totalWeight += uint64(revisions[i].Weight)
	}
	point := uint64(s.splitPhase) * totalWeight >> 32
	for i := len(revisions) - 1; i >= 0; i-- {
		if point < uint64(revisions[i].Weight) {
			return &revisions[i]
		}
		point -= uint64(revisions[i].Weight)
	}
	return nil
}
