package escrow

import (
	"math"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

const (
	// sheddingInterval leaves time for a change of the spread to show in the hosts' CPU samples.
	sheddingInterval = 500 * time.Millisecond
	// cpuSampleDelay is how long after the end of some work a host may still report that it is busy.
	cpuSampleDelay = 300 * time.Millisecond
	// A service is heavy at heavyRate requests per second and host, or at
	// heavyOpenCount open requests per host that turn over at heavyOpenRate.
	heavyRate, heavyOpenCount, heavyOpenRate = 50, 4, 4
	// A host that is busy for evictionSteps steps while most others are not is
	// busy for another reason. Its machine is then no target for evictionDuration.
	evictionSteps    = 3
	evictionDuration = 10 * time.Second
)

// loadState is what a home knows about the load of one host, which may be itself.
type loadState struct {
	isBusy bool
	// Until warmUpUntil, the host's CPU sample may cover its downloads, and is ignored.
	warmUpUntil time.Duration
	// The host is no spread target before fullUntil, and no host of its machine is before evictedUntil.
	fullUntil, evictedUntil time.Duration
}

// shedder sizes a spread by feedback from its hosts' CPU. Fixed rates cannot,
// because the cost of a request and the size of a machine vary a hundredfold.
type shedder struct {
	stepStartedAt time.Duration
	requestCount  int
	// latestRate covers a whole step. The scaler's faster estimate dips in each stall of an overloaded machine.
	latestRate float64
	// busySteps counts, by host name, the consecutive steps in which the host was busy with this service heavy.
	busySteps map[string]int
	// hostCount is the size that was last chosen, at the total rate requestRate.
	hostCount   int
	requestRate float64
}

// computeNeededHosts shrinks only with the traffic. Probing for a smaller size would overload a host each time.
func (s *shedder) computeNeededHosts() int {
	if s.hostCount == 0 {
		return 0
	}
	return int(math.Ceil(float64(s.hostCount) * min(1, s.latestRate/s.requestRate)))
}

// findLoad returns nil if name is no longer a host of the shard.
func (s *shard) findLoad(name string) *loadState {
	if escrow := s.escrow; name == escrow.name {
		escrow.load.isBusy = escrow.gate.GetLoad() == gate.LoadBusy
		return &escrow.load
	}
	if link := s.findLink(name); link != nil {
		return &link.load
	}
	return nil
}

// runShedder adds one host for each busy host of a heavy service, so a spread
// doubles while all are busy. Growth ends when the service is no longer heavy on
// any host, which bounds it when the whole cluster is busy.
func (s *service) runShedder(requestCount int, now time.Duration) {
	scaler := s.ledger.scaler
	shedder := &scaler.shedder
	shedder.requestCount += requestCount
	if now-shedder.stepStartedAt < sheddingInterval {
		return
	}
	rate := float64(shedder.requestCount) / (now - shedder.stepStartedAt).Seconds()
	previousSteps := shedder.busySteps
	shedder.stepStartedAt, shedder.requestCount, shedder.latestRate, shedder.busySteps = now, 0, rate, nil

	names := scaler.spread
	if len(names) == 0 {
		// Until the service has spread, the need lasts only as long as the home is busy.
		names, shedder.hostCount = []string{s.shard.escrow.name}, 0
	}
	hostRate := rate / float64(len(names))
	if hostRate < heavyRate && (hostRate < heavyOpenRate || s.sumDemand() < heavyOpenCount*len(names)) {
		return
	}
	shedder.busySteps = map[string]int{}
	for _, name := range names {
		if load := s.shard.findLoad(name); load != nil && load.isBusy {
			shedder.busySteps[name] = previousSteps[name] + 1
		}
	}
	isMinority := 2*len(shedder.busySteps) < len(names)
	addedCount := 0
	for _, name := range names {
		switch steps := shedder.busySteps[name]; {
		case isMinority && steps >= evictionSteps:
			s.shard.findLoad(name).evictedUntil = now + evictionDuration
		case steps > 1 || steps == 1 && !isMinority && len(names) > 1:
			// One busy step of one host may be a transient.
			addedCount++
		}
	}
	if addedCount > 0 {
		shedder.hostCount, shedder.requestRate = len(names)+addedCount, rate
	}
}
