package placement

import (
	"cmp"
	"slices"
)

// A duty is a job that one replica of each shard has.
const (
	homeDuty = iota
	standbyDuty
	dutyCount
)

// planner is the working state of one call of Plan.
type planner struct {
	hostsByName map[string]*host
	shards      []shard
	candidates  candidateIndex
	// hasSubstitutes suspends replica moves: temporary replicas distort the loads.
	hasSubstitutes bool
	// isMostlyLive is false while so many hosts are down that the whole cluster may be restarting.
	isMostlyLive bool
	// copyBudget is the number of further copies that may start. Exempt copies can make it negative.
	copyBudget int
}

type host struct {
	name           string
	machine, zone  int
	condition      Condition
	mayReturn      bool
	lacksSnapshots bool
	isStalled      bool
	weight         int
	// replicaCount excludes the shards that the host is leaving.
	replicaCount int
	joiningCount int
	dutyCounts   [dutyCount]int
	// gainedDutyCount counts the duties that balancing gave the host in this plan.
	gainedDutyCount int
	// lentHomeCount counts the shards whose returningHome the host is, and borrowedHomeCount those with one whose home it is.
	lentHomeCount, borrowedHomeCount int
	// tieBreaker and heapIndex belong to candidateIndex.
	tieBreaker uint64
	heapIndex  int
}

type replica struct {
	*host
	isJoining bool
}

type shard struct {
	replicas      []replica
	duties        [dutyCount]*host
	leaving       *host
	returningHome *host
	isChanged     bool
	// keptHost is the leaving host of the input, if Shard.KeepsLeaving is set.
	keptHost *host
}

func newPlanner(hosts []Host, shards []Shard) *planner {
	p := &planner{hostsByName: make(map[string]*host, len(hosts)), shards: make([]shard, len(shards))}
	states := make([]host, len(hosts))
	machines, zones := make(map[string]int, len(hosts)), map[string]int{}
	var countByCondition [Removed + 1]int
	averageWeight := computeAverageWeight(hosts)
	for index, input := range hosts {
		countByCondition[input.Condition]++
		states[index] = host{name: input.Name, machine: internName(machines, input.Machine), zone: internName(zones, input.Zone), condition: input.Condition, mayReturn: input.MayReturn}
		states[index].lacksSnapshots, states[index].isStalled = input.LacksSnapshots, input.IsStalled
		states[index].weight = cmp.Or(input.Weight, averageWeight)
		p.hostsByName[input.Name] = &states[index]
	}
	const maxFailedPercent = 10
	p.isMostlyLive = 100*(countByCondition[Fenced]+countByCondition[Dead]) < maxFailedPercent*(len(hosts)-countByCondition[Removed])
	p.copyBudget = max(minCopyBudget, (countByCondition[Available]+countByCondition[Recovering])/liveHostsPerCopy)
	const capacity = ReplicaCount + 1
	storage := make([]replica, capacity*len(shards))
	for index := range shards {
		input, shard := &shards[index], &p.shards[index]
		shard.replicas = storage[capacity*index : capacity*index : capacity*(index+1)]
		for _, name := range input.Replicas {
			host := p.getHost(name)
			isJoining := slices.Contains(input.Joining, name)
			shard.replicas = append(shard.replicas, replica{host: host, isJoining: isJoining})
			if isJoining {
				p.chargeCopy(host)
			}
			if name == input.Leaving {
				shard.leaving = host
			} else {
				host.replicaCount++
			}
			if name == input.ReturningHome {
				shard.returningHome = host
			}
			switch name {
			case input.Home:
				shard.assignDuty(homeDuty, host)
			case input.Standby:
				shard.assignDuty(standbyDuty, host)
			}
		}
		if input.KeepsLeaving {
			shard.keptHost = shard.leaving
		}
		shard.isChanged = false
	}
	p.candidates = newCandidateIndex(states, len(zones))
	return p
}

func computeAverageWeight(hosts []Host) int {
	totalWeight, weightedCount := 0, 0
	for _, host := range hosts {
		totalWeight, weightedCount = totalWeight+host.Weight, weightedCount+min(1, host.Weight)
	}
	return max(1, totalWeight/max(1, weightedCount))
}

func (p *planner) chargeCopy(target *host) {
	target.joiningCount++
	if target.condition <= Recovering && target.joiningCount <= maxChargedCopiesPerHost {
		p.copyBudget--
	}
}

// internName numbers distinct names from zero.
func internName(numbers map[string]int, name string) int {
	number, found := numbers[name]
	if !found {
		number = len(numbers)
		numbers[name] = number
	}
	return number
}

func (p *planner) getHost(name string) *host {
	found := p.hostsByName[name]
	if found == nil {
		found = &host{name: name, condition: Fenced, weight: 1}
		p.hostsByName[name] = found
	}
	return found
}

func (p *planner) isDead(name string) bool { return p.getHost(name).condition >= Dead }

func (p *planner) addReplica(s *shard, host *host, isJoining bool) {
	s.replicas = append(s.replicas, replica{host: host, isJoining: isJoining})
	s.isChanged = true
	if isJoining {
		p.chargeCopy(host)
	}
	p.candidates.addLoad(host, 1)
}

// setLeaving marks host, or no replica if it is nil, as the one to drop.
func (p *planner) setLeaving(s *shard, host *host) {
	if s.leaving != nil {
		p.candidates.addLoad(s.leaving, 1)
	}
	if host != nil {
		p.candidates.addLoad(host, -1)
	}
	s.leaving, s.isChanged = host, true
}

func (s *shard) assignDuty(duty int, host *host) {
	previous := s.duties[duty]
	if host == previous {
		return
	}
	if previous != nil {
		previous.dutyCounts[duty]--
	}
	if host != nil {
		host.dutyCounts[duty]++
	}
	s.duties[duty], s.isChanged = host, true
}

// isStaying reports whether r is meant to remain a replica.
func (s *shard) isStaying(r replica) bool { return (r.isLive() || r.mayReturn) && r.host != s.leaving }

func (r replica) isLive() bool { return r.condition <= Suspect }

func (s *shard) countStaying() int {
	count := 0
	for _, r := range s.replicas {
		if s.isStaying(r) {
			count++
		}
	}
	return count
}

// countLive returns the number of live replicas that are meant to remain.
func (s *shard) countLive() int {
	count := 0
	for _, r := range s.replicas {
		if r.isLive() && r.host != s.leaving {
			count++
		}
	}
	return count
}

// isQuiescent reports whether no move is in progress and no replica is Suspect or restarting.
func (s *shard) isQuiescent() bool {
	return s.leaving == nil && !slices.ContainsFunc(s.replicas, func(r replica) bool { return r.isJoining || r.condition == Suspect || r.mayReturn })
}

func (p *planner) exportShard(s *shard, previous Shard) Shard {
	output := Shard{Index: previous.Index, Home: s.duties[homeDuty].getName(), Standby: s.duties[standbyDuty].getName(), Leaving: s.leaving.getName()}
	output.ReturningHome = s.returningHome.getName()
	for _, r := range s.replicas {
		output.Replicas = append(output.Replicas, r.name)
		if r.isJoining {
			output.Joining = append(output.Joining, r.name)
		}
	}
	for _, name := range slices.Concat(previous.Holders, previous.Replicas) {
		if !slices.Contains(output.Replicas, name) && !slices.Contains(output.Holders, name) && !p.isDead(name) {
			output.Holders = append(output.Holders, name)
		}
	}
	return output
}

func (h *host) getName() string {
	if h == nil {
		return ""
	}
	return h.name
}
