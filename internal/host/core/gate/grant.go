package gate

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
)

// StalledSlotTimeout replaces Config.SlotTimeout while Grant.IsStalled.
const StalledSlotTimeout = limiter.MaxBurstDelay

// minBacklogDuration is how long requests must have waited for the instances of a pool to count as its backlog.
const minBacklogDuration = time.Second

// Grant is this host's share of a service's cap.
type Grant struct {
	// Slots is the bound on open requests. A request gets a slot only below it.
	Slots int
	// IsWholeCap means that Slots is the cap, so that its exhaustion proves saturation.
	IsWholeCap bool
	// HasHomeFailed makes a refusal under IsStalled final, since the request would wait as long on every other host.
	HasHomeFailed bool
	Signals
}

// Signals holds the flags that a home sends with each grant.
type Signals struct {
	// IsWatched makes every release call Observer.MarkDirty.
	IsWatched bool `json:"watched,omitempty"`
	// IsStalled means that neither slots nor a proof of saturation can be expected,
	// because the home has failed or cannot collect an earlier holder.
	IsStalled bool `json:"stalled,omitempty"`
	// IsSpread means that this host is a member of the service's spread.
	IsSpread bool `json:"spread,omitempty"`
	// IsOverloaded means that the service needs more hosts and can get none.
	IsOverloaded bool `json:"overloaded,omitempty"`
	// UsesReplicas tells routers to use all replicas, although the shard record does not list them as ready.
	UsesReplicas bool `json:"uses_replicas,omitempty"`
	// IsWarmUp asks the holder to call WarmUp before routers are told about it.
	IsWarmUp bool `json:"warm_up,omitempty"`
	// AwaitsRestore means that undelivered requests fill the cap, and that those on the home wait for a restore.
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
}

// HasSignal reports whether any flag is set.
func (s Signals) HasSignal() bool { return s != Signals{} }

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
	// While requests are returned, a starved instance counts for all cores.
	BusyTime time.Duration
	// CPUTime is BusyTime without the waits for a CPU or a page.
	CPUTime time.Duration
}

// DemandSample is one host's part of the proof that a service was at its cap. It covers the time since the previous sample.
type DemandSample struct {
	// MinimumDemand is the lowest number of requests that held or awaited a slot. If the intervals
	// of several hosts overlap, the sum of their values is a lower bound on the demand at one instant.
	MinimumDemand int32 `json:"minimum_demand,omitempty"`
	// DeliveredCount counts the requests that are open in an instance, have just ended, or are in a backlog.
	DeliveredCount int32 `json:"delivered,omitempty"`
}

type demandSampling struct {
	DemandSample
	startedAt time.Duration
	// The last sequence numbers issued before the latest sample and before the one that preceded it.
	latestSequenceNumber, previousSequenceNumber uint64
	// Requests up to confirmedSequenceNumber are known to have found the service at its cap.
	confirmedSequenceNumber uint64
	// Requests that had a slot at confirmedAt have caused refusals.
	confirmedAt time.Duration
}

// GetGrant returns the current grant, whose Slots may have shrunk since SetGrant.
func (s *Service) GetGrant() Grant { return s.grant }

// GetUsage returns the current usage.
func (s *Service) GetUsage() Usage {
	usage := Usage{Counters: s.counters}
	if activity := s.activity; activity != nil {
		usage.OpenCount = activity.openCount
		usage.QueueLength = activity.slotQueue.length
		usage.NeedsSaturationProof = usage.QueueLength > 0 && activity.slotQueue.tail.sequenceNumber > activity.sampling.confirmedSequenceNumber
	}
	return usage
}

// CountInstances returns the instances of all revisions that are not stopping.
func (s *Service) CountInstances() (instanceCount int) {
	if s.activity != nil {
		for _, pool := range s.activity.pools {
			instanceCount += len(pool.instances)
		}
	}
	return instanceCount
}

// CountSpreads returns the number of services with Grant.IsSpread.
func (g *Gate) CountSpreads() int { return g.spreadCount }

// SetGrant replaces the grant of service and admits the requests that fit.
func (g *Gate) SetGrant(service *Service, grant Grant, now time.Duration) {
	if grant.IsSpread && !service.grant.IsSpread {
		g.spreadCount++
	} else if !grant.IsSpread && service.grant.IsSpread {
		g.spreadCount--
	}
	service.grant = grant
	if service.activity == nil {
		return
	}
	if !service.mayRamp() {
		service.activity.ramp = ramp{}
	}
	if service.activity.slotQueue.length > 0 {
		g.updateService(service, now)
	}
}

// MarkDelivered reports that the instance of a lease is sent its request. Until then
// the request can still move to another host or be refused, and leave its slot unused.
func (g *Gate) MarkDelivered(id LeaseID, now time.Duration) {
	if lease := g.leases.find(id); lease != nil && lease.instance != nil && !lease.isDelivered {
		service := lease.service
		lease.isDelivered = true
		lease.pool.deliveredCount++
		sampling := &service.activity.sampling
		sampling.DeliveredCount = min(sampling.DeliveredCount+1, int32(service.Record.Cap))
		if service.activity.slotQueue.length > 0 && service.isKnownSaturated() {
			g.updateService(service, now)
		}
	}
}

func (s *Service) countDelivered() (deliveredCount int) {
	for _, pool := range s.activity.pools {
		if !pool.isOrphaned() {
			deliveredCount += pool.deliveredCount
		}
	}
	return deliveredCount
}

// countBacklog counts the requests that wait behind delivered ones of the same revision. Unlike a wake, which may
// fail, a backlog lasts as long as the instances are too few, and the requests above the cap would time out behind it.
// Requests that wait while the starts of further instances fail are no backlog.
func (s *Service) countBacklog(now time.Duration) (waiterCount int) {
	for _, pool := range s.activity.pools {
		if pool.deliveredCount > 0 && pool.failureCount == 0 && now-pool.waitingSince >= minBacklogDuration {
			waiterCount += pool.waiters.length
		}
	}
	return waiterCount
}

// isKnownSaturated reports whether a refusal needs no proof from the home.
func (s *Service) isKnownSaturated() bool {
	return s.grant.IsWholeCap && s.countDelivered() >= s.grant.Slots
}

// SampleDemand ends the interval of a DemandSample, and starts the next.
func (g *Gate) SampleDemand(service *Service, now time.Duration) DemandSample {
	activity := service.activity
	if activity == nil {
		return DemandSample{}
	}
	sampling := &activity.sampling
	result := sampling.DemandSample
	sampling.DemandSample = DemandSample{MinimumDemand: int32(activity.openCount + activity.slotQueue.length), DeliveredCount: int32(service.countDelivered())}
	if now-sampling.startedAt > limiter.TargetDelay { // Those that have ended may precede the waiters of other hosts.
		result.DeliveredCount = sampling.DeliveredCount
	}
	result.DeliveredCount += int32(service.countBacklog(now))
	sampling.startedAt = now
	sampling.previousSequenceNumber, sampling.latestSequenceNumber = sampling.latestSequenceNumber, g.lastSequenceNumber
	return result
}

// ConfirmSaturation records that demand exceeded the cap between the last two
// samples. Requests that waited throughout are refused at their queue timeout.
func (g *Gate) ConfirmSaturation(service *Service, now time.Duration) {
	if activity := service.activity; activity != nil {
		activity.sampling.confirmedSequenceNumber = max(activity.sampling.confirmedSequenceNumber, activity.sampling.previousSequenceNumber)
		activity.sampling.confirmedAt = now
		g.updateService(service, now)
	}
}
