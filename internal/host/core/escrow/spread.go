package escrow

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/scaler"
)

const (
	// joinTimeout is how long the home expects a selected host to accept, and how long
	// it selects only replicas after another host has declined, which limits writes to the store.
	joinTimeout = 2 * holderUpdateInterval
	// warmUpTimeout is the time after which a selected host without an instance is replaced.
	warmUpTimeout = time.Minute
)

// memberState is the progress of a host through a spread.
type memberState uint8

const (
	// memberJoining hosts have been selected and have not answered.
	memberJoining memberState = iota
	// memberWarming hosts have accepted, and download the files and start an instance.
	memberWarming
	// memberReady hosts are published to routers.
	memberReady
	// memberLeaving hosts keep their share until the shard record no longer lists them as ready.
	memberLeaving
)

type member struct {
	host       *Host
	state      memberState
	selectedAt time.Duration
	// latest is the host's last reading, and sampled the one that ended the previous sample.
	latest, sampled Load
}

// spread is the set of hosts that the home has selected for a service. Initially that is the home alone.
type spread struct {
	scaler    scaler.Scaler
	target    scaler.Target
	sampledAt time.Duration
	// backlog is scaler.Sample.Backlog as of sampledAt.
	backlog int
	// members is in the order of selection. Surplus ones leave from its end.
	members       []*member
	membersByHost map[*Host]*member
	// excludedUntil has the hosts that have declined.
	excludedUntil map[*Host]time.Duration
	// nextSelectionAt is the earliest selection of a host beyond the replicas.
	nextSelectionAt time.Duration
	// progressAt is when a host last accepted, or none was missing.
	progressAt time.Duration
}

func (s *service) newSpread(now time.Duration) spread {
	escrow := s.shard.escrow
	created := spread{
		scaler: scaler.Scaler{ShrinkDelay: escrow.config.ShrinkDelay}, target: scaler.Target{MinCount: 1, MaxCount: 1},
		sampledAt: now, progressAt: now, membersByHost: map[*Host]*member{}, excludedUntil: map[*Host]time.Duration{},
	}
	created.addMember(escrow.hosts[escrow.name], memberReady, now).sampled = s.readLoad(now)
	return created
}

// getSampleInterval is shorter at the start, because a sudden load waits for the first samples.
func (s *spread) getSampleInterval() time.Duration {
	if s.scaler.NeedsSamples() {
		return roundInterval / 2
	}
	return roundInterval
}

// addMember adds host in state. A host that is leaving becomes ready again.
func (s *spread) addMember(host *Host, state memberState, now time.Duration) *member {
	added := s.membersByHost[host]
	if added == nil {
		added = &member{host: host, state: state, selectedAt: now}
		s.members, s.membersByHost[host] = append(s.members, added), added
	} else if added.state == memberLeaving {
		added.state = memberReady
	}
	return added
}

func (s *service) findMember(host *Host) *member {
	if s.ledger.rounds == nil {
		return nil
	}
	return s.ledger.rounds.membersByHost[host]
}

// inheritSpread continues the stored spread of an earlier home. Without it, a
// takeover would send all requests of a hot service to one machine.
func (s *service) inheritSpread(now time.Duration) {
	names := s.shard.record.findSpread(s.Record.Key).ReadyHosts
	if len(names) == 0 {
		return
	}
	rounds := s.startRounds(now)
	for _, name := range names {
		rounds.addMember(s.shard.escrow.getOrCreateHost(name), memberReady, now)
	}
	rounds.target.MaxCount = len(rounds.members)
	rounds.scaler.RetainHosts(len(rounds.members), now)
}

// listReadyHosts returns the value for Spread.ReadyHosts.
func (s *service) listReadyHosts() (names []string) {
	if s.ledger.rounds == nil {
		return nil
	}
	for _, member := range s.ledger.rounds.members {
		if member.state == memberReady {
			names = append(names, member.host.Name)
		}
	}
	if len(names) == 1 && names[0] == s.shard.escrow.name {
		return nil
	}
	return names
}

// isServing reports whether routers are told, or are about to be told, to use host.
func (s *service) isServing(host *Host) bool {
	if member := s.findMember(host); member != nil {
		return member.state >= memberReady
	}
	return host.Name == s.shard.escrow.name && len(s.listReadyHosts()) == 0
}

// countMemberInstances requires that host is the home or a member.
func (s *service) countMemberInstances(host *Host) int {
	if host.Name == s.shard.escrow.name {
		return s.CountInstances()
	}
	return s.findMember(host).latest.InstanceCount
}

// usesUnlistedReplica reports whether another replica is ready and the shard record does not say so yet.
func (s *service) usesUnlistedReplica() bool {
	record, escrow := &s.shard.record, s.shard.escrow
	return slices.ContainsFunc(record.Replicas, func(name string) bool {
		member := s.findMember(escrow.hosts[name])
		return name != escrow.name && member != nil && member.state == memberReady && !slices.Contains(record.findSpread(s.Record.Key).ReadyHosts, name)
	})
}

func (s *service) isSpreadIdle() bool {
	rounds := s.ledger.rounds
	return rounds.scaler.IsIdle() && len(rounds.members) == 1 && rounds.members[0].host.Name == s.shard.escrow.name
}

// publishSpread has the holders and the store told of a change at once.
func (s *service) publishSpread(now time.Duration) {
	s.ledger.rounds.isUrgent = true
	s.shard.escrow.timers.ScheduleBy(&s.shard.timer, now)
	s.MarkDirty()
}

// recordLoad publishes a host only once it is warm. During its download it would collect requests until they filled the cap.
func (s *service) recordLoad(host *Host, load Load, now time.Duration) {
	member := s.findMember(host)
	if member == nil {
		return
	}
	member.latest = load
	if member.state == memberJoining {
		member.state, s.ledger.rounds.progressAt = memberWarming, now
	}
	if member.state == memberWarming && load.IsWarm {
		member.state = memberReady
		s.publishSpread(now)
	}
}

// excludeHost replaces a host that has no room for the service.
func (s *service) excludeHost(host *Host, now time.Duration) {
	rounds := s.startRounds(now)
	wasExcluded := now < rounds.excludedUntil[host]
	rounds.excludedUntil[host] = now + s.shard.escrow.config.ShrinkDelay
	if wasExcluded {
		return
	}
	if !s.shard.isReplica(host.Name) {
		rounds.nextSelectionAt = now + joinTimeout
	}
	s.updateMembers(now)
}

// resizeSpread gives the scaler a sample, if one is due, and applies its target.
func (s *service) resizeSpread(demand int, now time.Duration) {
	rounds, escrow := s.ledger.rounds, s.shard.escrow
	if rounds.startedAt < rounds.sampledAt+rounds.getSampleInterval() {
		return
	}
	home := escrow.hosts[escrow.name]
	s.recordLoad(home, s.readLoad(now), now)
	sample := s.takeSample(demand, now)
	rounds.backlog = int(sample.Backlog)
	if now < rounds.excludedUntil[home] && escrow.gate.IsMemoryFull() && sample.ArrivalRate > 0 {
		rounds.excludedUntil[home] = now + escrow.config.ShrinkDelay
	}
	wasOverloaded := rounds.target.IsOverloaded
	rounds.target = rounds.scaler.AddSample(sample, scaler.Limits{
		Cap: s.Record.Cap, ReplicaCount: len(s.shard.record.Replicas), SlotsPerHost: s.getConcurrency() * escrow.config.InstancesPerHost,
	}, now)
	rounds.isUrgent = rounds.isUrgent || rounds.target.IsOverloaded != wasOverloaded
	s.updateMembers(now)
}

func (s *service) takeSample(demand int, now time.Duration) scaler.Sample {
	rounds, isSilent := s.ledger.rounds, s.shard.findSilentHosts(now)
	sample := scaler.Sample{Duration: rounds.startedAt - rounds.sampledAt, Demand: demand}
	rounds.sampledAt = rounds.startedAt
	hasJoiningMember := false
	for _, member := range rounds.members {
		member.addLoad(&sample)
		switch {
		case member.state == memberJoining:
			hasJoiningMember = true
		case isSilent[member.host]:
		case member.state == memberWarming:
			sample.AcceptedCount++
		case member.state == memberReady:
			sample.AcceptedCount++
			sample.ReadyCount++
		}
	}
	isComplete := sample.AcceptedCount >= rounds.target.MinCount
	if isComplete {
		rounds.progressAt = now
	}
	sample.CanGrow = isComplete || hasJoiningMember && now < rounds.progressAt+joinTimeout
	return sample
}

// addLoad adds the host's load since the previous sample. It skips the first reading, and the first after a restart.
func (m *member) addLoad(sample *scaler.Sample) {
	latest, previous := m.latest, m.sampled
	m.sampled = latest
	if previous.CPUCount == 0 || latest.Time <= previous.Time || latest.ArrivalCount < previous.ArrivalCount ||
		latest.AdmittedCount < previous.AdmittedCount || latest.BusyTime < previous.BusyTime || latest.QueuedTime < previous.QueuedTime {
		return
	}
	seconds := (latest.Time - previous.Time).Seconds()
	sample.BusyHosts += latest.computeUtilization(previous)
	sample.CPUTime += max(0, latest.CPUTime-previous.CPUTime)
	sample.ArrivalRate += float64(latest.ArrivalCount-previous.ArrivalCount) / seconds
	sample.AdmissionRate += float64(latest.AdmittedCount-previous.AdmittedCount) / seconds
	sample.Backlog += (latest.QueuedTime - previous.QueuedTime).Seconds() / seconds
}

// getConcurrency returns the highest instance concurrency of the revisions that have traffic.
func (s *service) getConcurrency() int {
	concurrency := 1
	for _, revision := range s.Record.Revisions {
		if revision.Weight > 0 {
			concurrency = max(concurrency, int(revision.InstanceConcurrency))
		}
	}
	return concurrency
}

func (s *shard) findSilentHosts(now time.Duration) map[*Host]bool {
	isSilent := map[*Host]bool{}
	for _, link := range s.links {
		if link.isCollected && link.isSilent(now) {
			isSilent[link.host] = true
		}
	}
	return isSilent
}

// updateMembers brings the number of responsive members into the range of the target. A silent
// member stays published, because the silence may be the home's own. Routers detect a real one.
func (s *service) updateMembers(now time.Duration) {
	rounds, escrow := s.ledger.rounds, s.shard.escrow
	home, isSilent := escrow.hosts[escrow.name], s.shard.findSilentHosts(now)
	fitsHome := rounds.target.MaxCount == 1 && now >= rounds.excludedUntil[home]
	responsiveCount, hasChanged := 0, false
	for _, member := range rounds.members {
		if member.state < memberReady && now >= member.selectedAt+warmUpTimeout {
			rounds.excludedUntil[member.host] = now + escrow.config.ShrinkDelay
		}
		isUsable := member.host.isAvailable() && now >= rounds.excludedUntil[member.host]
		switch {
		case member.state == memberLeaving || fitsHome && member.host == home:
		case fitsHome || !isUsable || responsiveCount >= rounds.target.MaxCount:
			member.state, hasChanged = memberLeaving, true
		case !isSilent[member.host]:
			responsiveCount++
		}
	}
	storedNames := s.shard.record.findSpread(s.Record.Key).ReadyHosts
	rounds.members = slices.DeleteFunc(rounds.members, func(member *member) bool {
		hasLeft := member.state == memberLeaving && !slices.Contains(storedNames, member.host.Name)
		if hasLeft {
			delete(rounds.membersByHost, member.host)
		}
		return hasLeft
	})
	if fitsHome {
		rounds.addMember(home, memberReady, now)
	} else if responsiveCount < rounds.target.MinCount {
		hasChanged = s.selectHosts(rounds.target.MinCount-responsiveCount, now) > 0 || hasChanged
	}
	if hasChanged {
		s.publishSpread(now)
	}
}

// selectHosts adds up to maxCount hosts on further machines: the home, the replicas, and then others.
func (s *service) selectHosts(maxCount int, now time.Duration) (addedCount int) {
	rounds, record, escrow := s.ledger.rounds, &s.shard.record, s.shard.escrow
	names := append([]string{escrow.name, record.Standby}, record.Replicas...)
	if now >= rounds.nextSelectionAt {
		candidates := make([]scaler.Candidate, 0, len(escrow.hostList))
		for _, host := range escrow.hostList {
			if host.isAvailable() && !s.shard.isReplica(host.Name) {
				candidates = append(candidates, scaler.Candidate{Name: host.Name, Zone: host.Zone})
			}
		}
		scaler.SortCandidates(s.Record.Key, candidates)
		for _, candidate := range candidates {
			names = append(names, candidate.Name)
		}
	}
	isMachineUsed := map[string]bool{}
	for _, member := range rounds.members {
		if member.state != memberLeaving {
			isMachineUsed[member.host.Machine] = true
		}
	}
	for _, name := range names {
		host := escrow.hosts[name]
		if addedCount == maxCount || host == nil || !host.isAvailable() || now < rounds.excludedUntil[host] || isMachineUsed[host.Machine] {
			continue
		}
		state := memberJoining
		if name == escrow.name {
			state = memberReady
		}
		rounds.addMember(host, state, now)
		isMachineUsed[host.Machine] = true
		addedCount++
	}
	return addedCount
}
