package escrow

import "time"

// A surge is a request rate far above what the announced hosts can serve. The home then
// sheds requests, which routers hold, because it needs its CPU to start the other hosts.
const (
	// A surge starts and ends at these ratios of needed to announced hosts.
	surgeStartRatio, surgeEndRatio = 4, 2
	// Routers refuse requests that they have held for 3 s. So if the spread is
	// late, a home that has CPU to spare stops shedding well before that.
	surgeTimeout, busySurgeTimeout = time.Second, 5 * time.Second
	// surgeBacklog is the work that the home accepts, at Config.RequestRatePerHost.
	surgeBacklog = 200 * time.Millisecond
)

// updateSurge sets the scaler's openLimit.
func (s *service) updateSurge(now time.Duration) {
	scaler, escrow := s.ledger.scaler, s.shard.escrow
	neededCount := min(scaler.hostCount, int(scaler.requestRate)/escrow.config.RequestRatePerHost)
	announcedCount := max(1, len(scaler.spread))
	if neededCount > surgeEndRatio*announcedCount {
		neededCount = escrow.countAvailableMachines(neededCount)
	}
	if neededCount <= surgeEndRatio*announcedCount {
		scaler.surgeStartedAt = 0
	} else if neededCount >= surgeStartRatio*announcedCount && scaler.surgeStartedAt == 0 {
		scaler.surgeStartedAt = now
	}
	timeout := surgeTimeout
	if s.shard.findLoad(escrow.name).isBusy {
		timeout = busySurgeTimeout
	}
	scaler.openLimit = 0
	if scaler.surgeStartedAt != 0 && now < scaler.surgeStartedAt+timeout {
		scaler.openLimit = max(1, int(float64(escrow.config.RequestRatePerHost)*surgeBacklog.Seconds()))
	}
}

func (l *ledger) getOpenLimit() int {
	if l.scaler == nil {
		return 0
	}
	return l.scaler.openLimit
}

// countAvailableMachines returns at most maxCount.
func (e *Escrow) countAvailableMachines(maxCount int) int {
	machines := map[string]bool{}
	for index := 0; index < len(e.hostList) && len(machines) < maxCount; index++ {
		if host := e.hostList[index]; host.isAvailable() {
			machines[host.Machine] = true
		}
	}
	return len(machines)
}
