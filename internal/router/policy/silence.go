package policy

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/router/routing"
)

// maxStallDuration is the longest silence that isStallTolerated attributes to a lack of CPU time.
const maxStallDuration = 2 * time.Second

// silenceHistory describes a host that has answered again after a silence, until expiryTime.
type silenceHistory struct {
	latestStartTime, expiryTime time.Duration
}

// HandleSilenceStart moves requests away from host.
func (s *Scheduler) HandleSilenceStart(host *routing.Host) {
	if history, isKnown := s.silences[host]; isKnown {
		history.latestStartTime = s.environment.Now()
		s.silences[host] = history
	}
	s.Tick()
}

// HandleSilenceEnd avoids the zone of host. A silence that ends indicates packet
// loss, which affects a whole zone and is too rare to show in a mean latency.
func (s *Scheduler) HandleSilenceEnd(host *routing.Host) {
	expiryTime := s.environment.Now() + historyDuration
	s.lossyZones[host.GetRecord().GetZone()], s.silences[host] = expiryTime, silenceHistory{expiryTime: expiryTime}
}

// checkHost is Environment.CheckHost, but never returns HostSilent.
func (s *service) checkHost(host *routing.Host) HostState {
	switch state := s.scheduler.environment.CheckHost(host); {
	case state != HostSilent:
		return state
	case s.isStallTolerated(host):
		return HostDegraded
	default:
		return HostUnusable
	}
}

// isStallTolerated reports whether requests stay on silentHost. While all replicas stall repeatedly,
// a failover finds no faster host, and adds a wake and a transfer of slots to their load.
func (s *service) isStallTolerated(silentHost *routing.Host) bool {
	now, silences := s.scheduler.environment.Now(), s.scheduler.silences
	hasNoRecentStall := func(host *routing.Host) bool { return now >= silences[host].expiryTime }
	if hasNoRecentStall(silentHost) || now >= silences[silentHost].latestStartTime+maxStallDuration {
		return false
	}
	replicas := s.scheduler.table.ListReplicas(s.key)
	return len(replicas) > 1 && !slices.ContainsFunc(replicas, hasNoRecentStall)
}
