package placement

// maxGainedDutiesPerPlan bounds the takeovers that balancing starts on one host at once.
const maxGainedDutiesPerPlan = 64

// balanceShard makes at most one move in a settled shard. Each move strictly
// reduces the shared failure domains or the spread of a load, so balancing ends.
func (p *planner) balanceShard(s *shard) {
	if !p.hasSubstitutes && s.countStaying() == ReplicaCount && p.moveReplica(s) {
		return
	}
	if s.moveDuty(homeDuty) {
		s.repairStandby()
		return
	}
	s.moveDuty(standbyDuty)
}

// isImbalanced reports whether one unit of load should move from a host with
// load high to one with load low. It tolerates about 3%, to avoid needless moves.
func isImbalanced(high, low int) bool { return high-low >= 2+low/32 }

// moveReplica starts to replace the replica whose replacement gains most.
func (p *planner) moveReplica(s *shard) bool {
	var source, target *host
	bestCostGain, bestLoadGain := 0, 0
	for _, r := range s.replicas {
		candidate, cost := p.candidates.findBest(s, r.host)
		if candidate == nil || !candidate.acceptsMoves() {
			continue
		}
		costGain, loadGain := s.computeCost(r.host, r.host)-cost, r.replicaCount-candidate.replicaCount
		// A host can shed load through its other shards without a takeover.
		if costGain == 0 && (r.host == s.duties[homeDuty] || !isImbalanced(r.replicaCount, candidate.replicaCount)) {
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

// moveDuty gives duty to the replica that has it least often, if that evens out the load.
func (s *shard) moveDuty(duty int) bool {
	current := s.duties[duty]
	if current == nil {
		return false
	}
	best := current
	for _, r := range s.replicas {
		if r.condition == Available && r.host != s.duties[homeDuty] && r.dutyCounts[duty] < best.dutyCounts[duty] {
			best = r.host
		}
	}
	if !isImbalanced(current.dutyCounts[duty], best.dutyCounts[duty]) || best.gainedDutyCount >= maxGainedDutiesPerPlan {
		return false
	}
	best.gainedDutyCount++
	s.assignDuty(duty, best)
	return true
}
