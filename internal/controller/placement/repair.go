package placement

import "slices"

// fitness ranks a replica for a duty. Lower values are better.
type fitness int

const (
	fitCaughtUp fitness = iota
	fitJoining
	fitSuspect
	fitDraining
	unfit
)

func (r replica) computeFitness() fitness {
	switch {
	case r.condition >= Fenced:
		return unfit
	case r.condition == Draining:
		return fitDraining
	case r.condition == Suspect:
		return fitSuspect
	case r.isJoining || r.lacksSnapshots:
		return fitJoining
	}
	return fitCaughtUp
}

// addMissingReplicas replaces lost replicas, within the copy budget, until s has targetLiveCount live ones.
func (p *planner) addMissingReplicas(s *shard, targetLiveCount int) {
	if s.leaving != nil && s.countStaying() < ReplicaCount {
		p.setLeaving(s, nil)
	}
	// The first replicas have no other replica to catch up with.
	isPlaced := len(s.replicas) > 0
	for s.countStaying() < ReplicaCount && s.countLive() < targetLiveCount {
		if isPlaced && s.countLive() > 0 && p.copyBudget <= 0 {
			break
		}
		host, _ := p.candidates.findBest(s, nil)
		if host == nil {
			break
		}
		p.addReplica(s, host, isPlaced)
	}
}

// repairShard restores the replica count, the home and the standby of s, and
// completes a move whose new replica has caught up.
func (p *planner) repairShard(s *shard) {
	p.addMissingReplicas(s, ReplicaCount)
	if s.countLive() == 0 {
		p.addSubstitute(s)
	}
	if p.isMostlyLive && s.leaving == nil && len(s.replicas) == ReplicaCount {
		p.replaceSecondFailure(s)
	}
	if s.leaving == nil && s.countStaying() > ReplicaCount {
		p.markSurplus(s)
	}
	if (s.leaving == nil || s.leaving.isDrainingPermanently()) && p.copyBudget > 0 {
		p.replaceStalledCopy(s)
	}
	p.dropReplicas(s)
	p.hasSubstitutes = p.hasSubstitutes || s.countStaying() > ReplicaCount
	previousHome := s.duties[homeDuty]
	s.repairHome()
	s.updateReturningHome(previousHome)
	s.repairStandby()
}

// updateReturningHome follows repairHome, and counts the result in the hosts.
func (s *shard) updateReturningHome(previousHome *host) {
	returning := s.returningHome
	if returning == nil && previousHome != nil && previousHome.mayReturn {
		returning = previousHome
	}
	isAwaited := func(r replica) bool { return r.host == returning && s.isStaying(r) && r.host != s.duties[homeDuty] }
	if !slices.ContainsFunc(s.replicas, isAwaited) {
		returning = nil
	}
	s.returningHome, s.isChanged = returning, s.isChanged || returning != s.returningHome
	if returning != nil {
		returning.lentHomeCount++
		s.duties[homeDuty].borrowedHomeCount++
	}
}

// addSubstitute gives a live replica to a shard whose replicas are all
// restarting. The limit keeps the first host of a restarting cluster from
// taking every shard at once.
func (p *planner) addSubstitute(s *shard) {
	if s.leaving != nil && s.leaving.condition <= Suspect {
		p.setLeaving(s, nil)
	} else if host, _ := p.candidates.findBest(s, nil); host != nil && host.joiningCount < maxJoiningPerHost {
		p.addReplica(s, host, true)
	}
}

// replaceSecondFailure replaces one of two failed replicas without waiting for
// its return, because the loss of one zone would now make the shard unavailable.
func (p *planner) replaceSecondFailure(s *shard) {
	hasFailure := false
	for _, r := range s.replicas {
		if r.condition >= Fenced && hasFailure {
			if host, _ := p.candidates.findBest(s, r.host); host != nil {
				p.addReplica(s, host, true)
				p.setLeaving(s, r.host)
			}
			return
		}
		hasFailure = hasFailure || r.condition >= Fenced
	}
}

// replaceStalledCopy starts a second copy if a draining host waits for a stalled one. The stalled replica
// stays until its successor has caught up, so a copy that is only slow is not restarted.
func (p *planner) replaceStalledCopy(s *shard) {
	stalledIndex := slices.IndexFunc(s.replicas, func(r replica) bool { return r.isStalled && r.isJoining && r.isLive() })
	if stalledIndex < 0 || !slices.ContainsFunc(s.replicas, func(r replica) bool { return r.isDrainingPermanently() && !r.isJoining }) {
		return
	}
	stalled := s.replicas[stalledIndex].host
	if host, _ := p.candidates.runSearch(candidateSearch{shard: s, excluded: stalled, skipsStalled: true}); host != nil {
		p.addReplica(s, host, true)
		p.setLeaving(s, stalled)
	}
}

func (h *host) isDrainingPermanently() bool { return h.condition == Draining && !h.mayReturn }

// markSurplus marks the newest live replica as leaving, unless it is the only
// live one. A shard has a surplus when a host returns after it got a successor.
func (p *planner) markSurplus(s *shard) {
	for index, r := range slices.Backward(s.replicas) {
		if r.isLive() && slices.ContainsFunc(s.replicas[:index], replica.isLive) {
			p.setLeaving(s, r.host)
			return
		}
	}
}

// isDropPostponed applies Shard.KeepsLeaving. A restarting replica is kept too, unless that would block replaceSecondFailure.
func (p *planner) isDropPostponed(s *shard, r replica) bool {
	return r.host == s.keptHost && !r.isJoining && (r.isLive() || (r.mayReturn && (!p.isMostlyLive || s.countLive() > 1)))
}

func (p *planner) dropReplicas(s *shard) {
	isCatchingUp := slices.ContainsFunc(s.replicas, func(r replica) bool { return r.isJoining && s.isStaying(r) })
	for {
		worstIndex := -1
		for index, r := range s.replicas {
			if !s.isStaying(r) && !p.isDropPostponed(s, r) && (worstIndex < 0 || r.condition > s.replicas[worstIndex].condition) {
				worstIndex = index
			}
		}
		if worstIndex < 0 {
			return
		}
		worst := s.replicas[worstIndex]
		isNeededAsSource := isCatchingUp && worst.condition <= Draining && !worst.isJoining
		if worst.condition != Removed && (len(s.replicas) <= ReplicaCount || isNeededAsSource) {
			return
		}
		if worst.host == s.leaving {
			p.setLeaving(s, nil)
		}
		p.candidates.addLoad(worst.host, -1)
		s.replicas, s.isChanged = slices.Delete(s.replicas, worstIndex, worstIndex+1), true
	}
}

// computeDutyFitness returns the fitness of the replica that has duty, and
// false if no replica has it.
func (s *shard) computeDutyFitness(duty int) (fitness, bool) {
	for _, r := range s.replicas {
		if r.host == s.duties[duty] {
			return r.computeFitness(), true
		}
	}
	return unfit, false
}

// findFittest returns the fittest replica other than excluded, and among equals
// the one that has duty least often for its weight.
func (s *shard) findFittest(duty int, excluded *host) (best *host, bestFitness fitness) {
	bestFitness = unfit
	computeLoad := func(h *host) float64 { return h.computeMarginalLoad(h.dutyCounts[duty] + 1) }
	for _, r := range s.replicas {
		fit := r.computeFitness()
		if r.host != excluded && (best == nil || fit < bestFitness || (fit == bestFitness && computeLoad(r.host) < computeLoad(best))) {
			best, bestFitness = r.host, fit
		}
	}
	return best, bestFitness
}

func (s *shard) repairHome() {
	current, isReplica := s.computeDutyFitness(homeDuty)
	// A joining replica became the home because no other could, and yields to one that has returned with a copy.
	isJoining := slices.Contains(s.replicas, replica{host: s.duties[homeDuty], isJoining: true})
	if current <= fitSuspect && (current != fitJoining || !isJoining) {
		return
	}
	best, bestFitness := s.findFittest(homeDuty, nil)
	if isReplica && bestFitness >= current {
		return
	}
	// After a failure the standby already runs the shard's instances.
	hasFailed := s.duties[homeDuty] != nil && s.duties[homeDuty].condition >= Fenced
	if standbyFitness, found := s.computeDutyFitness(standbyDuty); hasFailed && found && standbyFitness == bestFitness {
		best = s.duties[standbyDuty]
	}
	s.assignDuty(homeDuty, best)
}

func (s *shard) repairStandby() {
	if s.duties[standbyDuty] == s.duties[homeDuty] {
		s.assignDuty(standbyDuty, nil)
	}
	current, _ := s.computeDutyFitness(standbyDuty)
	if current == fitCaughtUp || current == fitSuspect {
		return
	}
	switch best, bestFitness := s.findFittest(standbyDuty, s.duties[homeDuty]); {
	case bestFitness == unfit:
		s.assignDuty(standbyDuty, nil)
	case bestFitness < current:
		s.assignDuty(standbyDuty, best)
	}
}
