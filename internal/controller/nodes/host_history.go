package nodes

import (
	"time"

	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/membership"
)

const (
	// replaceDelay is how long a host that failed or shut down stays a replica.
	// A restart within it copies no snapshot.
	replaceDelay = time.Minute
	// rebalanceDelay is how long a host that was fenced must be healthy before
	// homes move to it for balance, so that an unstable host attracts none.
	rebalanceDelay = 2 * time.Minute
	// copyStallTimeout is how long a host may complete none of its copies before it counts as stalled.
	copyStallTimeout = 30 * time.Second
)

// hostHistory is what the leader remembers about a host's recent failures. A
// new leader starts without it, which only delays repair or advances balancing.
type hostHistory struct {
	// unavailableSince is zero while the host is neither fenced nor draining.
	unavailableSince time.Time
	hasFailed        bool
	recoveredAt      time.Time
	// joiningCount is the number of the host's joining replicas. At copyProgressAt it last fell or left zero.
	joiningCount   int
	copyProgressAt time.Time
}

func (h *hostHistory) recordJoiningCount(joiningCount int, now time.Time) {
	if h.joiningCount == 0 || joiningCount < h.joiningCount {
		h.copyProgressAt = now
	}
	h.joiningCount = joiningCount
}

// describeHost updates the history with record and returns the input for placement.
func (h *hostHistory) describeHost(record membership.Record, now time.Time) placement.Host {
	if record.State == membership.Active && h.hasFailed {
		h.hasFailed, h.recoveredAt = false, now
	}
	h.hasFailed = (h.hasFailed || record.State == membership.Fenced) && record.State != membership.Removed

	host := placement.Host{Name: record.Name, Machine: record.Machine, Zone: record.Zone, Weight: int(record.Weight), LacksSnapshots: record.LacksSnapshots}
	switch {
	case record.State == membership.Removed:
		host.Condition = placement.Removed
	case record.State == membership.Dead:
		host.Condition = placement.Dead
	case record.State == membership.Fenced:
		host.Condition = placement.Fenced
	case record.IsDraining() || record.Problem != "":
		host.Condition = placement.Draining
	case record.State == membership.Suspect:
		host.Condition = placement.Suspect
	case now.Sub(h.recoveredAt) < rebalanceDelay || record.LacksSnapshots:
		host.Condition = placement.Recovering
	}

	if host.Condition < placement.Draining {
		h.unavailableSince = time.Time{}
	} else if h.unavailableSince.IsZero() {
		h.unavailableSince = now
	}
	host.MayReturn = now.Sub(h.unavailableSince) < replaceDelay && !record.DrainRequested && !record.RemovalRequested
	host.IsStalled = h.joiningCount > 0 && now.Sub(h.copyProgressAt) >= copyStallTimeout
	return host
}
