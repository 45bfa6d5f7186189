package home

import (
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/gate"
	"cirrus.example/cirrus/internal/timerheap"
)

const (
	scalingInterval = 100 * time.Millisecond
	// rateSmoothing is the weight of the latest interval in the request rate.
	rateSmoothing = 0.4
	// minimumSlotsPerHost keeps a service with a small cap on few hosts, where it needs no recalls.
	minimumSlotsPerHost = 8
	// A home that is short of CPU spreads this many times earlier. A CPU-bound
	// service shows as open requests more than as a high rate.
	busyRateFactor, busyInstanceFactor = 2, 8
	// overflowExclusion is how long a host that redirected a request is no spread target.
	overflowExclusion = 3 * time.Second
)

// scaler is the home's state for a service that is hot, is short of slots or does
// not fit on its home. It has a periodic timer and is discarded when the load ends.
type scaler struct {
	timer timerheap.Timer

	// recallUntil is not zero while all reserves are recalled, and is the earliest end of that state.
	recallUntil time.Duration
	// roundDeadline is not zero during a probe round, and roundCap is the cap at its start.
	roundDeadline time.Duration
	roundCap      int

	measuredAt       time.Duration
	localAdmissions  uint64 // the gate's cumulative count at measuredAt
	remoteAdmissions uint64 // reported since measuredAt
	requestRate      float64
	// The service has needed several hosts since burstStartedAt, for burstRequestCount requests.
	burstStartedAt    time.Duration
	burstRequestCount int

	// hostCount is the size of the spread, or zero if the service stays on its home. It shrinks at shrinkAt.
	hostCount int
	shrinkAt  time.Duration
	spread    []string
}

func (l *ledger) getSpread() []string {
	if l.scaler == nil {
		return nil
	}
	return l.scaler.spread
}

func (s *service) startScaler(now time.Duration) *scaler {
	if s.ledger.scaler == nil {
		started := &scaler{measuredAt: now, burstStartedAt: now, localAdmissions: s.GetUsage().AdmissionCount}
		started.timer.Fire = s.runScaler
		s.ledger.scaler = started
		s.shard.escrow.timers.ScheduleBy(&started.timer, now+scalingInterval)
	}
	return s.ledger.scaler
}

func (s *service) stopScaler() {
	if s.ledger.scaler != nil {
		s.shard.escrow.timers.Cancel(&s.ledger.scaler.timer)
		s.ledger.scaler = nil
	}
}

// recordOverflow moves the service away from the host whose exclusion ends at fullUntil.
func (s *service) recordOverflow(fullUntil *time.Duration, now time.Duration) {
	scaler := s.startScaler(now)
	isNew := now >= *fullUntil || scaler.hostCount == 0
	*fullUntil = now + overflowExclusion
	if scaler.hostCount <= 1 {
		scaler.hostCount, scaler.shrinkAt = 1, now+s.shard.escrow.config.ShrinkDelay
	}
	if isNew {
		s.updateSpread(scaler.hostCount, now)
	}
}

func (s *service) sumDemand() int {
	usage := s.GetUsage()
	demand := usage.OpenCount + usage.QueueLength
	for _, account := range s.ledger.accounts {
		demand += min(account.report.OpenCount+account.report.QueueLength, account.computeCharge(s.Record.Key))
	}
	return demand
}

func (s *service) runScaler(now time.Duration) {
	scaler, escrow := s.ledger.scaler, s.shard.escrow
	admissionCount := s.GetUsage().AdmissionCount
	requestCount := admissionCount - scaler.localAdmissions + scaler.remoteAdmissions
	latestRate := float64(requestCount) / (now - scaler.measuredAt).Seconds()
	if scaler.requestRate == 0 {
		scaler.requestRate = latestRate
	}
	scaler.requestRate += rateSmoothing * (latestRate - scaler.requestRate)
	scaler.measuredAt, scaler.localAdmissions, scaler.remoteAdmissions = now, admissionCount, 0

	neededCount := s.computeNeededHosts()
	scaler.burstRequestCount += int(requestCount)
	if neededCount == 0 {
		scaler.burstStartedAt, scaler.burstRequestCount = now, 0
	}
	// A service that is at its cap has no further request to place on another host.
	isSustained := scaler.burstRequestCount >= escrow.config.BurstRequestCount ||
		now-scaler.burstStartedAt >= escrow.config.BurstDuration && scaler.recallUntil == 0
	if neededCount > scaler.hostCount && isSustained || now >= scaler.shrinkAt && neededCount < scaler.hostCount {
		scaler.hostCount = neededCount
	}
	if neededCount >= scaler.hostCount {
		scaler.shrinkAt = now + escrow.config.ShrinkDelay
	}

	budget, _ := s.computeBudget()
	if now >= scaler.recallUntil && scaler.roundDeadline == 0 && s.sumDemand() <= budget-budget/standingGrantDivisor {
		scaler.recallUntil = 0
	}
	s.updateSpread(max(neededCount, scaler.hostCount), now)
	if neededCount == 0 && scaler.hostCount == 0 && scaler.recallUntil == 0 {
		s.stopScaler()
	} else {
		escrow.timers.ScheduleBy(&scaler.timer, now+scalingInterval)
	}
}

// computeNeededHosts returns the number of hosts that the load calls for, or zero if one is enough.
func (s *service) computeNeededHosts() int {
	escrow := s.shard.escrow
	concurrency := 1
	for _, revision := range s.Record.Revisions {
		if revision.Weight > 0 {
			concurrency = max(concurrency, int(revision.InstanceConcurrency))
		}
	}
	rateLoad := s.ledger.scaler.requestRate / float64(escrow.config.RequestRatePerHost)
	instanceLoad := float64(s.sumDemand()) / float64(concurrency*escrow.config.InstancesPerHost)
	if escrow.gate.GetLoad() == gate.LoadBusy {
		rateLoad, instanceLoad = rateLoad*busyRateFactor, instanceLoad*busyInstanceFactor
	}
	neededCount := min(int(math.Ceil(max(rateLoad, instanceLoad))), escrow.config.MaxSpreadHosts, s.Record.Cap/minimumSlotsPerHost)
	if neededCount <= 1 {
		return 0
	}
	return neededCount
}

// updateSpread selects the spread's hosts, replicas first. It keeps preparedCount
// hosts listed, so that a spread that is about to grow does not wait for the store.
func (s *service) updateSpread(preparedCount int, now time.Duration) {
	scaler, shard, escrow := s.ledger.scaler, s.shard, s.shard.escrow
	var names []string
	if escrow.gate.CanAdmit(now) && now >= escrow.fullUntil {
		names = append(names, escrow.name)
	}
	joiningCount := 0
	for _, link := range shard.links {
		switch {
		case len(names) >= preparedCount || !link.host.isAvailable() || now < link.fullUntil || link.isSilent(now):
		case link.canReceiveSlots(now):
			names = append(names, link.host.Name)
			link.lastUsedAt = now
		default:
			joiningCount++
		}
	}
	shard.addHolders(preparedCount-len(names)-joiningCount, s.Record.Key, now)

	s.assignSpread(names[:min(len(names), scaler.hostCount)], now)
}

// assignSpread divides the spare slots among the selected hosts, and announces
// those that are warm. A host that must first download the snapshot would
// otherwise collect waiting requests until they filled the cap.
func (s *service) assignSpread(selected []string, now time.Duration) {
	scaler := s.ledger.scaler
	for _, account := range s.ledger.accounts {
		account.spreadReserve, account.isWarming, account.needsWarmUp = 0, false, false
	}
	budget, _ := s.computeBudget()
	spareSlots := max(0, budget-budget/standingGrantDivisor-s.sumDemand())
	var names []string
	for _, name := range selected {
		if link := s.shard.findLink(name); link != nil {
			account := s.ledger.getOrCreateAccount(link)
			if !account.report.IsWarm && !slices.Contains(scaler.spread, name) {
				account.isWarming, account.needsWarmUp = true, true
				continue
			}
			account.spreadReserve = account.report.OpenCount + spareSlots/len(selected)
		}
		names = append(names, name)
	}
	if len(names) == 1 && names[0] == s.shard.escrow.name {
		names = nil
	}
	if !slices.Equal(names, scaler.spread) {
		scaler.spread = names
	}
	s.NoteUsage()
}
