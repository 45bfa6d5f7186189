package placement

// maxGainedDutiesPerPlan bounds the takeovers that balancing starts on one host at once.
const maxGainedDutiesPerPlan = 64

// balanceShard makes at most one move in a settled shard. Each move strictly
// reduces the shared failure domains or the spread of a load, so balancing ends.
func (p *planner) balanceShard(s *shard) {
	if p.copyBudget > 0 && !p.hasSubstitutes && s.countStaying() == ReplicaCount && p.moveReplica(s) {
		return
	}
	if s.returnHome() || s.moveDuty(homeDuty) {
		s.repairStandby()
		return
	}
	s.moveDuty(standbyDuty)
}

// computeMarginalLoad returns what the last of count replicas or duties adds to count²/weight.
// Minimizing the sum of that term is the Sainte-Laguë method of proportional allocation.
func (h *host) computeMarginalLoad(count int) float64 { return float64(2*count-1) / float64(h.weight) }

// computeMoveGain is positive if one replica or duty should move from source, which has sourceCount
// of them, to target, which has targetCount. It tolerates about 3%, to avoid needless moves.
func computeMoveGain(source *host, sourceCount int, target *host, targetCount int) float64 {
	return source.computeMarginalLoad(sourceCount) - target.computeMarginalLoad(targetCount+1+targetCount/32)
}

// moveReplica starts to replace the replica whose replacement gains most.
func (p *planner) moveReplica(s *shard) bool {
	var source, target *host
	bestCostGain, bestLoadGain := 0, 0.0
	for _, r := range s.replicas {
		candidate, cost := p.candidates.findBest(s, r.host)
		if candidate == nil || !candidate.acceptsMoves() {
			continue
		}
		costGain, loadGain := s.computeCost(r.host, r.host)-cost, computeMoveGain(r.host, r.replicaCount, candidate, candidate.replicaCount)
		// A host can lose load through its other shards without a takeover.
		if costGain == 0 && (r.host == s.duties[homeDuty] || loadGain <= 0) {
			continue
		}
		if costGain > bestCostGain || (costGain == bestCostGain && loadGain > bestLoadGain) {
			source, target, bestCostGain, bestLoadGain = r.host, candidate, costGain, loadGain
		}
	}
	if source == nil {
		return false
	}
	p.setLeaving(s, source)
	p.addReplica(s, target, true)
	return true
}

// returnHome gives the home back to the host that has restarted.
func (s *shard) returnHome() bool {
	returning := s.returningHome
	if returning == nil || returning.condition != Available || returning.gainedDutyCount >= maxGainedDutiesPerPlan {
		return false
	}
	returning.gainedDutyCount++
	s.assignDuty(homeDuty, returning)
	s.returningHome = nil
	return true
}

// moveDuty gives duty to the replica that has it least often for its weight, if that evens out the load.
func (s *shard) moveDuty(duty int) bool {
	current := s.duties[duty]
	// Until a restarted host has its homes again, the counts of homes overstate the load of its substitutes and understate its own.
	if current == nil || duty == homeDuty && current.borrowedHomeCount > 0 {
		return false
	}
	best, bestGain := current, 0.0
	for _, r := range s.replicas {
		gain := computeMoveGain(current, current.dutyCounts[duty], r.host, r.dutyCounts[duty])
		if r.condition == Available && r.host != s.duties[homeDuty] && (duty != homeDuty || r.lentHomeCount == 0) && gain > bestGain {
			best, bestGain = r.host, gain
		}
	}
	if best == current || best.gainedDutyCount >= maxGainedDutiesPerPlan {
		return false
	}
	best.gainedDutyCount++
	s.assignDuty(duty, best)
	return true
}
