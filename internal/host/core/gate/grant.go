package gate

import "time"

// Grant is this host's share of a service's cap.
type Grant struct {
	// Slots is the bound on open requests. A request gets a slot only below it.
	Slots int
	// Reserve is the number of slots that the gate retains while they are unused.
	// Above it, Slots shrinks to the number of open requests.
	Reserve int
	// OpenLimit, unless zero, is the number of open requests at which further ones are shed.
	OpenLimit int
	// IsWholeCap means that Slots is the cap, so that its exhaustion proves saturation.
	IsWholeCap bool
	// IsWatched makes every release call Observer.NoteUsage.
	IsWatched bool
	// IsOverloaded means that the service needs more hosts and can get none.
	IsOverloaded bool
	// UsesReplicas tells routers to use all replicas, although the shard record does not list them as ready.
	UsesReplicas bool
	// Spread is the value of Decision.Hosts in a lease.
	Spread []string
}

// Usage describes how a service uses its grant.
type Usage struct {
	// OpenCount counts the requests that hold a slot, and QueueLength those that wait for one.
	OpenCount   int
	QueueLength int
	// NeedsSaturationProof means that some request waits for a slot without proof that the service was at its cap.
	NeedsSaturationProof bool
	Counters
}

// Counters holds the cumulative load of a service on this host, from which its home sizes the spread.
type Counters struct {
	// ArrivalCount counts the requests that reached routers, and AdmittedCount those that reached an instance.
	ArrivalCount, AdmittedCount uint64
	// QueuedTime is the sum of Request.QueuedTime.
	QueuedTime time.Duration
	// BusyTime is the runnable time of the ready instances, summed over cores, plus the host process's time for the service.
	BusyTime time.Duration
}

// probeState supports the proof that a service was at its cap. Demand is the
// number of requests that hold a slot or wait for one.
type probeState struct {
	minimumDemand int
	// The last tickets issued before the latest probe and before the one that preceded it.
	latestTicket, previousTicket uint64
	// Requests up to confirmedTicket are known to have found the service at its cap.
	confirmedTicket uint64
}

// GetGrant returns the current grant, whose Slots may have shrunk since SetGrant.
func (s *Service) GetGrant() Grant { return s.grant }

// GetUsage returns the current usage.
func (s *Service) GetUsage() Usage {
	usage := Usage{Counters: s.counters}
	if activity := s.activity; activity != nil {
		usage.OpenCount = activity.openCount
		usage.QueueLength = activity.slotQueue.length
		usage.NeedsSaturationProof = usage.QueueLength > 0 && activity.slotQueue.tail.ticket > activity.probe.confirmedTicket
	}
	return usage
}

// CountArrivalsSinceWake returns the requests since the service was last dormant on this host.
func (s *Service) CountArrivalsSinceWake() int {
	if s.activity == nil {
		return 0
	}
	return int(s.counters.ArrivalCount - s.activity.arrivalsAtWake)
}

// SetGrant replaces the grant of service and admits the requests that fit.
func (g *Gate) SetGrant(service *Service, grant Grant, now time.Duration) {
	service.grant = grant
	if service.isAtOpenLimit() {
		g.ShedWaiters(service, service.activity.openCount-grant.OpenLimit, now)
	} else if service.activity != nil && service.activity.slotQueue.length > 0 {
		g.updateService(service, now)
	}
	service.shrinkGrant(service.GetUsage().OpenCount)
}

func (s *Service) isAtOpenLimit() bool {
	return s.grant.OpenLimit > 0 && s.activity != nil && s.activity.openCount >= s.grant.OpenLimit
}

func (s *Service) shrinkGrant(openCount int) {
	s.grant.Slots = min(s.grant.Slots, max(s.grant.Reserve, openCount))
}

// ProbeDemand returns the lowest number of requests that held or awaited a slot
// since the previous probe. If the intervals of several hosts overlap, the sum
// of their results is a lower bound on the demand at one instant.
func (g *Gate) ProbeDemand(service *Service) int {
	activity := service.activity
	if activity == nil {
		return 0
	}
	probe := &activity.probe
	minimumDemand := probe.minimumDemand
	probe.minimumDemand = activity.openCount + activity.slotQueue.length
	probe.previousTicket, probe.latestTicket = probe.latestTicket, g.lastTicket
	return minimumDemand
}

// ConfirmSaturation records that demand exceeded the cap between the last two
// probes. Requests that waited throughout are refused at their queue timeout.
func (g *Gate) ConfirmSaturation(service *Service, now time.Duration) {
	if activity := service.activity; activity != nil {
		activity.probe.confirmedTicket = max(activity.probe.confirmedTicket, activity.probe.previousTicket)
		g.updateService(service, now)
	}
}
