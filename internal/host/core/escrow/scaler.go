package escrow

import (
	"math"
	"time"

	"cirrus.example/cirrus/internal/host/core/timerheap"
)

const (
	scalingInterval = 100 * time.Millisecond
	// A service that has not spread is measured early, after minimumSampleCount requests and minimumSampleDuration.
	minimumSampleCount    = 200
	minimumSampleDuration = 20 * time.Millisecond
	// maxPollsPerInterval bounds the hosts of a spread that are polled per sheddingInterval.
	maxPollsPerInterval = 32
	// rateSmoothing is the weight of the latest interval in the request rate.
	rateSmoothing = 0.4
	// minimumSlotsPerHost keeps a service with a small cap on few hosts, where it needs no recalls.
	minimumSlotsPerHost = 8
	// saturatedBurstFactor extends BurstDuration near the cap, where the home already has all the instances that the cap can use.
	saturatedBurstFactor = 3
	// A load that arrives for longer than maxBurstArrivalDuration is probably no burst.
	maxBurstArrivalDuration = 750 * time.Millisecond
	// Above maxMeasurableLoad times one host's rate, routers already hold requests that the home has not
	// counted. The first spread is then doubled, which also drains the backlog that its start leaves.
	maxMeasurableLoad = 4
	// overflowExclusion is how long a host that redirected a request is no spread target.
	overflowExclusion = 3 * time.Second
)

// scaler is the home's state for a service that is hot, is short of slots or does
// not fit on its home. It has a periodic timer and is discarded when the load ends.
type scaler struct {
	timer timerheap.Timer

	// recallUntil is not zero while reserves are recalled, and is the earliest end of that state.
	recallUntil time.Duration
	// isRecallTotal means that the recall leaves no reserve, not even the standby's.
	isRecallTotal bool
	// roundDeadline is not zero during a probe round, and roundCap is the cap at its start.
	roundDeadline time.Duration
	roundCap      int

	measuredAt     time.Duration
	localArrivals  uint64 // the gate's cumulative count at measuredAt
	remoteArrivals uint64 // reported since measuredAt
	requestRate    float64
	// The service has needed several hosts since burstStartedAt, and has had at most peakDemand requests at once.
	burstStartedAt time.Duration
	peakDemand     int

	// hostCount is the size of the spread, or zero if the service stays on its home. It shrinks at shrinkAt.
	hostCount int
	shrinkAt  time.Duration
	// selected lists the hosts of the spread, and spread those of them that routers are told about.
	selected, spread []string
	shedder          shedder

	// surgeStartedAt is zero outside a surge, and openLimit is that of gate.Grant.
	surgeStartedAt time.Duration
	openLimit      int
}

func (l *ledger) getSpread() []string {
	if l.scaler == nil {
		return nil
	}
	return l.scaler.spread
}

func (s *service) startScaler(now time.Duration) *scaler {
	if s.ledger.scaler == nil {
		started := &scaler{measuredAt: now, burstStartedAt: now, localArrivals: s.GetUsage().ArrivalCount}
		started.timer.Fire, started.shedder.stepStartedAt = s.runScaler, now
		s.ledger.scaler = started
		s.shard.escrow.timers.ScheduleBy(&started.timer, now+scalingInterval)
	}
	return s.ledger.scaler
}

// advanceScaler runs the scaler at once if the request rate has doubled.
func (s *service) advanceScaler(now time.Duration) {
	scaler := s.startScaler(now)
	requestCount, elapsed := s.GetUsage().ArrivalCount-scaler.localArrivals, now-scaler.measuredAt
	if len(scaler.spread) == 0 && requestCount >= minimumSampleCount && float64(requestCount) > 2*scaler.requestRate*elapsed.Seconds() {
		s.shard.escrow.timers.ScheduleBy(&scaler.timer, scaler.measuredAt+minimumSampleDuration)
	}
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
		s.updateSpread(now)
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
	arrivalCount := s.GetUsage().ArrivalCount
	requestCount := arrivalCount - scaler.localArrivals + scaler.remoteArrivals
	latestRate := float64(requestCount) / (now - scaler.measuredAt).Seconds()
	if scaler.requestRate == 0 || scaler.openLimit > 0 && latestRate > scaler.requestRate {
		scaler.requestRate = latestRate
	}
	scaler.requestRate += rateSmoothing * (latestRate - scaler.requestRate)
	scaler.measuredAt, scaler.localArrivals, scaler.remoteArrivals = now, arrivalCount, 0

	s.runShedder(int(requestCount), now)
	neededCount := s.computeNeededHosts()
	if neededCount == 0 {
		scaler.burstStartedAt, scaler.peakDemand = now, 0
	}
	scaler.peakDemand = max(scaler.peakDemand, s.sumDemand())
	if allowedCount := min(neededCount, s.computeHostLimit(latestRate, now)); allowedCount > max(1, scaler.hostCount) {
		scaler.hostCount = allowedCount
	} else if now >= scaler.shrinkAt && neededCount < scaler.hostCount {
		scaler.hostCount = neededCount
	}
	if neededCount >= scaler.hostCount {
		scaler.shrinkAt = now + escrow.config.ShrinkDelay
	}

	if scaler.recallUntil != 0 && scaler.roundDeadline == 0 {
		s.tryEndRecall(now)
	}
	s.updateSpread(now)
	mayShed := s.shard.findLoad(escrow.name).isBusy && (scaler.shedder.stepStartedAt != now || len(scaler.shedder.busySteps) > 0)
	if neededCount == 0 && scaler.hostCount == 0 && scaler.recallUntil == 0 && !mayShed {
		s.stopScaler()
	} else if len(scaler.spread) > 0 {
		// Each run exchanges a message with every host of the spread.
		escrow.timers.ScheduleBy(&scaler.timer, now+sheddingInterval*time.Duration(1+(len(scaler.spread)-1)/maxPollsPerInterval))
	} else {
		escrow.timers.ScheduleBy(&scaler.timer, now+scalingInterval)
	}
}

// computeHostLimit returns the hosts that the service may use while its load may be a short burst.
func (s *service) computeHostLimit(latestRate float64, now time.Duration) int {
	scaler, config := s.ledger.scaler, &s.shard.escrow.config
	// The instances for peakDemand exist already, and the new hosts may start as many again.
	unusedSlots := s.Record.Cap - 2*scaler.peakDemand
	elapsed, burstDuration := now-scaler.burstStartedAt, config.BurstDuration
	if scaler.recallUntil != 0 || unusedSlots < 0 && s.CountArrivalsSinceWake() > s.Record.Cap {
		burstDuration *= saturatedBurstFactor
	}
	if s.CountArrivalsSinceWake() >= config.BurstRequestCount || elapsed >= burstDuration {
		return config.MaxSpreadHosts
	}
	// A high latestRate only suggests a lasting load, because routers report the requests that they hold late.
	if elapsed < maxBurstArrivalDuration || latestRate <= float64(config.RequestRatePerHost) {
		unusedSlots = 0
	}
	return max(unusedSlots, s.Record.Cap-config.BurstRequestCount) / s.getConcurrency()
}

// getConcurrency returns the highest instance concurrency of the revisions that have traffic.
func (s *service) getConcurrency() int {
	concurrency := 1
	for _, revision := range s.Record.Revisions {
		if revision.Weight > 0 {
			concurrency = max(concurrency, int(revision.InstanceConcurrency))
		}
	}
	return concurrency
}

// computeNeededHosts returns the number of hosts that the load calls for, or zero if one is enough.
func (s *service) computeNeededHosts() int {
	escrow := s.shard.escrow
	rateLoad := s.ledger.scaler.requestRate / float64(escrow.config.RequestRatePerHost)
	instanceLoad := float64(s.sumDemand()) / float64(s.getConcurrency()*escrow.config.InstancesPerHost)
	neededCount := max(int(math.Ceil(max(rateLoad, instanceLoad))), s.ledger.scaler.shedder.computeNeededHosts())
	if s.ledger.scaler.hostCount == 0 && rateLoad > maxMeasurableLoad {
		neededCount *= 2
	}
	neededCount = min(neededCount, escrow.config.MaxSpreadHosts, s.Record.Cap/minimumSlotsPerHost)
	if neededCount <= 1 {
		return 0
	}
	return neededCount
}
