package policy

import (
	"cmp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/router/routing"
)

const (
	// maxAttemptCount is the attempt that waits for a slot on a full host. It also bounds the retries on one host.
	maxAttemptCount = 3
	// maxHostsPerRound bounds a chain of hints.
	maxHostsPerRound = 16
	// sampleSize is the number of hosts that are compared for one request.
	sampleSize = 3
	// lossyZonePenalty is finite, because one stalled host also marks its zone, whose CPUs may be needed.
	lossyZonePenalty = retryInterval
)

// choice is where a queued request goes next.
type choice struct {
	// window is nil if the request must wait.
	window *window
	// usableCount counts the usable candidates, up to maxAttemptCount.
	usableCount int
	isFailover  bool
}

// chooseHost chooses among the hosts of the service's spread, or else takes its home. If
// none is usable, it takes the next replica. It uses avoided only if it has no alternative.
func (s *service) chooseHost(avoided *routing.Host, now time.Duration) choice {
	replicas, candidates := s.scheduler.table.ListServiceHosts(s.key)
	switch {
	case now < s.replicaUseEndTime:
		candidates = slices.Clip(candidates)
		for _, replica := range replicas {
			if !slices.Contains(candidates, replica) {
				candidates = append(candidates, replica)
			}
		}
	case len(candidates) == 0:
		candidates = replicas[:min(1, len(replicas))]
	}
	if usableCount := s.countUsable(candidates); usableCount > 0 {
		return choice{window: s.chooseBestOfSample(candidates, avoided, now), usableCount: usableCount}
	}
	return choice{window: s.chooseFirstUsable(replicas, avoided, now), usableCount: s.countUsable(replicas), isFailover: true}
}

func (s *service) isUsable(host *routing.Host) bool {
	return s.checkHost(host) != HostUnusable
}

func (s *service) countUsable(hosts []*routing.Host) (usableCount int) {
	for index := 0; index < len(hosts) && usableCount < maxAttemptCount; index++ {
		if s.isUsable(hosts[index]) {
			usableCount++
		}
	}
	return usableCount
}

func (s *service) findOpenWindow(host *routing.Host, now time.Duration) *window {
	if found := s.ensureWindow(host); found.isOpen(now) {
		return found
	}
	return nil
}

func (s *service) chooseFirstUsable(hosts []*routing.Host, avoided *routing.Host, now time.Duration) (chosen *window) {
	for _, host := range hosts {
		if s.isUsable(host) {
			chosen = s.findOpenWindow(host, now)
			if host != avoided {
				break
			}
		}
	}
	return chosen
}

// chooseBestOfSample compares the first sampleSize open windows from a random index on. Neighbors
// in a spread are mostly in different zones, so one bad zone does not supply them all. The window
// of avoided or of a degraded host is only a fallback. One of hosts must be usable.
func (s *service) chooseBestOfSample(hosts []*routing.Host, avoided *routing.Host, now time.Duration) *window {
	if len(hosts) == 1 {
		return s.findOpenWindow(hosts[0], now)
	}
	var best, fallback *window
	offset, sampledCount := s.scheduler.random.IntN(len(hosts)), 0
	for index := 0; index < len(hosts) && sampledCount < sampleSize; index++ {
		candidate := s.findOpenWindow(hosts[(offset+index)%len(hosts)], now)
		if candidate == nil {
			continue
		}
		switch state := s.checkHost(candidate.host); {
		case state == HostUnusable:
		case state == HostDegraded || candidate.host == avoided:
			if fallback == nil || fallback.host == avoided {
				fallback = candidate
			}
		default:
			sampledCount++
			if best == nil || s.scheduler.computeCost(candidate, now) < s.scheduler.computeCost(best, now) {
				best = candidate
			}
		}
	}
	return cmp.Or(best, fallback)
}

func (s *Scheduler) computeCost(w *window, now time.Duration) float64 {
	cost := w.estimateDelay(now)
	if now < s.lossyZones[w.host.GetRecord().GetZone()] {
		cost += float64(lossyZonePenalty)
	}
	return cost
}

// findUntriedHost returns the first usable host of hints and then of the replicas that this round has not tried, or nil.
func (r *Request) findUntriedHost() *routing.Host {
	table := r.service.scheduler.table
	isCandidate := func(host *routing.Host) bool {
		return host != nil && !slices.Contains(r.triedHosts, host) && r.service.isUsable(host)
	}
	for _, name := range r.hints {
		if host := table.GetHost(name); len(r.triedHosts) < maxHostsPerRound && isCandidate(host) {
			return host
		}
	}
	replicas := table.ListReplicas(r.service.key)
	if index := slices.IndexFunc(replicas, isCandidate); index >= 0 {
		return replicas[index]
	}
	return nil
}
