package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/host/core/escrow"
)

// Counter is an index of Statistics.
type Counter int

// The counters show what the runs have exercised.
const (
	EventCount Counter = iota
	SimulatedSeconds
	RequestCount
	SuccessCount
	SpreadLeaseCount
	RestoreCount
	DeployCount
	FaultCount
	FenceCount
	HomeMoveCount
	SplitMoveCount
	HolderUpdateCount
	MessageCount
	TickCount
	// The following counters are zero without suspension.
	ResumeCount
	SuspensionMessageCount
	counterCount
)

var counterNames = [counterCount]string{
	"events", "simulated_seconds", "requests", "successes", "spread_leases", "restores", "deploys", "faults",
	"fences", "home_moves", "split_moves", "holder_updates", "escrow_messages", "core_ticks", "resumes", "suspension_messages",
}

// Statistics holds the counters of one or more runs.
type Statistics [counterCount]int64

// Add adds the counters of other.
func (s *Statistics) Add(other Statistics) {
	for index, count := range other {
		s[index] += count
	}
}

func (s Statistics) String() string {
	fields := make([]string, len(s))
	for index, count := range s {
		fields[index] = fmt.Sprintf("%s=%d", counterNames[index], count)
	}
	return strings.Join(fields, " ")
}

// RunSchedule runs the random schedule of seed and returns its first violation,
// or nil. One schedule in five has no faults, and no refusal below the cap is allowed in it.
func RunSchedule(seed uint64, hasSuspension bool, trace io.Writer) (Statistics, *Violation) {
	// The thresholds are low enough for a few dozen requests to spread a service.
	escrow := escrow.NewDefaultConfig()
	escrow.InstancesPerHost, escrow.ShrinkDelay = 2, time.Second
	c := newCluster(options{
		seed: seed, escrow: escrow, hasSuspension: hasSuspension, trace: trace,
		hostCount: []int{1, 2, 3, 3, 4, 5, 6}[seed%7], routerCount: 1 + int(seed%3),
		controllerCount: 1 + int(seed/2%2), shardCount: 1 + uint32(seed/4%4),
	})
	c.isFaultFree = seed%5 == 0
	changes, duration := faults, drawElement(c, 5*time.Second, 25*time.Second, 60*time.Second)
	for index := range 1 + c.random.IntN(2) {
		c.createService(fmt.Sprintf("service-%d", index), c.drawSettings())
	}
	if c.isFaultFree || c.drawBool(0.9) {
		c.waitUntilHealthy()
	}
	if c.isFaultFree {
		changes, duration = gracefulChanges, 5*time.Second
		c.network.maxDelay = drawElement(c, 200*time.Microsecond, 2*time.Millisecond, 20*time.Millisecond)
	} else if c.drawBool(0.5) {
		c.degradeNetwork()
	}

	startLoad := (*cluster).startBurst
	if hasSuspension {
		changes = append(slices.Clone(changes), (*cluster).buildRandomService, (*cluster).sendRandomPeerEvent)
		if !c.isFaultFree {
			changes = append(changes, (*cluster).restartRandomHost, (*cluster).restartRandomHost)
		}
		startLoad = func(c *cluster) { drawElement(c, c.startBurst, c.startWakes, c.startWakes)() }
	}

	// Changes and bursts come in clusters, so that they overlap at the scale of single messages too.
	c.faultsEndAt = c.now + duration
	scheduleNear := func(offset, window time.Duration, run func(*cluster)) {
		if delay := offset + c.drawDuration(window); delay < duration {
			c.schedule(delay, func() { run(c) })
		}
	}
	for range 3 + c.random.IntN(8) {
		offset, window := c.drawDuration(duration), drawElement(c, 10*time.Millisecond, 300*time.Millisecond, 10*time.Second)
		for range c.random.IntN(5) {
			scheduleNear(offset, window, drawElement(c, changes...))
		}
		for range 1 + c.random.IntN(2) {
			scheduleNear(offset, window, startLoad)
		}
	}
	c.runFor(duration)
	c.checkRecovery()
	c.statistics[SimulatedSeconds] = int64(c.now / time.Second)
	return c.statistics, c.violation
}
