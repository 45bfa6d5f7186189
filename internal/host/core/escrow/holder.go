package escrow

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/core/scaler"
	"cirrus.example/cirrus/internal/host/core/timerheap"
)

// maxSpreadsPerCPU is the number of spreads from which a host joins only those of its own shards.
// In an overloaded cluster, every service would otherwise start instances on every host.
const maxSpreadsPerCPU = 2

// monitor is a holder's state for a service that is in a spread, is busy or has waiting requests.
// It paces and repeats the reports, and detects the silence of the home.
type monitor struct {
	timer timerheap.Timer
	// silentAt is silenceTimeout after the last grant, or after the start of the monitor.
	silentAt time.Duration
	// load is the reading of the previous tick.
	load Load
	// hasReported limits unprompted reports to one per grant or tick. A further one is deferred to the next.
	hasReported, isReportDeferred bool
}

func (s *shard) receiveFromHome(sender string, message Message, now time.Duration) {
	if message.HolderIncarnation != s.escrow.incarnation || s.escrow.getOrCreateHost(s.escrow.name).Incarnation != s.escrow.incarnation {
		return
	}
	s.raisePromise(message.Ballot, sender, now)
	if message.Ballot != s.promise {
		return
	}
	if message.Kind == KindCollect {
		s.sendInventory(now)
	}
	for _, grant := range message.Grants {
		service := s.resolveService(grant.Service)
		if service == nil {
			continue
		}
		if service.monitor != nil {
			service.monitor.silentAt = now + silenceTimeout
		}
		if grant.Sequence > service.appliedSequence {
			service.applyGrant(grant, s.record.Version < message.ShardVersion, now)
		}
		service.isReportDue = true
		service.MarkDirty()
	}
}

// CanJoinSpread reports whether this host would accept a further service of which it is no replica.
func (e *Escrow) CanJoinSpread() bool {
	return e.gate.CountSpreads() < maxSpreadsPerCPU*e.gate.CountCPUs()
}

func (s *service) applyGrant(grant Grant, lacksShardRecord bool, now time.Duration) {
	hostGate := s.shard.escrow.gate
	s.appliedSequence = grant.Sequence
	if lacksShardRecord || grant.CapVersion != s.Record.CapVersion {
		s.lacksRecord = s.lacksRecord || lacksShardRecord || grant.CapVersion > s.Record.CapVersion
		grant.Slots = min(grant.Slots, s.GetGrant().Slots)
	}
	canJoin := s.GetGrant().IsSpread || s.shard.escrow.CanJoinSpread() || s.shard.isReplica(s.shard.escrow.name)
	if grant.IsSpread && (!canJoin || grant.IsWarmUp && !hostGate.WarmUp(&s.Service, now)) {
		grant.IsSpread, s.hasDeclined = false, true
	}
	hostGate.SetGrant(&s.Service, gate.Grant{Slots: grant.Slots, Signals: grant.Signals}, now)
	if grant.HasSignal() {
		s.startMonitor(now)
	}
	if grant.IsSaturated {
		hostGate.ConfirmSaturation(&s.Service, now)
	}
	if grant.RequestsSample {
		s.demandSample = hostGate.SampleDemand(&s.Service, now)
	}
}

func (s *service) readLoad(now time.Duration) Load {
	return Load{Time: now, CPUCount: s.shard.escrow.gate.CountCPUs(), IsWarm: s.IsWarm(), InstanceCount: s.CountInstances(), Counters: s.GetUsage().Counters}
}

func (s *service) buildReport(now time.Duration) Report {
	usage := s.GetUsage()
	if usage.QueueLength > 0 {
		s.startMonitor(now)
	}
	report := Report{Service: s.Record.Key, HasDeclined: s.hasDeclined, reportState: reportState{
		GrantSequence: s.appliedSequence, CapVersion: s.Record.CapVersion,
		Slots: s.GetGrant().Slots, OpenCount: usage.OpenCount, QueueLength: usage.QueueLength,
		NeedsSaturationProof: usage.NeedsSaturationProof, DemandSample: s.demandSample,
	}}
	if s.GetGrant().IsSpread {
		report.Load = s.readLoad(now)
	}
	s.hasDeclined = false
	return report
}

func (s *service) queueReport(now time.Duration) {
	shard, escrow := s.shard, s.shard.escrow
	if !shard.isLoaded || shard.homeName == "" || shard.homeName == escrow.name {
		return
	}
	if !s.isReportDue && s.startMonitor(now).hasReported {
		s.monitor.isReportDeferred = true
		return
	}
	if s.monitor != nil {
		s.monitor.hasReported, s.monitor.isReportDeferred = !s.isReportDue, false
	}
	s.isReportDue = false
	if len(shard.pendingReports) == 0 {
		escrow.sendingShards = append(escrow.sendingShards, shard)
	}
	shard.pendingReports = append(shard.pendingReports, s.buildReport(now))
}

func (s *service) startMonitor(now time.Duration) *monitor {
	if s.monitor == nil {
		s.monitor = &monitor{silentAt: now + silenceTimeout, load: s.readLoad(now)}
		s.monitor.timer.Fire = s.runMonitor
		s.shard.escrow.timers.ScheduleBy(&s.monitor.timer, now+roundInterval)
	}
	return s.monitor
}

func (s *service) stopMonitor() {
	if s.monitor != nil {
		s.shard.escrow.timers.Cancel(&s.monitor.timer)
		s.monitor = nil
	}
}

func (s *service) runMonitor(now time.Duration) {
	monitor, escrow, grant, load := s.monitor, s.shard.escrow, s.GetGrant(), s.readLoad(now)
	isBusy := load.computeUtilization(monitor.load) >= scaler.BusyUtilization
	if delay := now - monitor.load.Time - roundInterval; delay > roundInterval { // This host has stalled, and may not have read its grants.
		monitor.silentAt = min(monitor.silentAt+delay, now+silenceTimeout)
	}
	monitor.load, monitor.hasReported = load, false
	if now >= monitor.silentAt { // Neither slots nor hosts can be added.
		// A reachable home may only be short of CPU, so requests wait longer for it.
		hasFailed := now < escrow.unreachableUntil[s.shard.homeName] || now >= monitor.silentAt-silenceTimeout+FailureTimeout
		grant.IsStalled, grant.HasHomeFailed, grant.IsOverloaded = hasFailed, hasFailed, hasFailed && isBusy
		escrow.gate.SetGrant(&s.Service, grant, now)
	}
	hasWaiters := s.GetUsage().QueueLength > 0
	if hasWaiters || monitor.isReportDeferred {
		s.isReportDue = true
		s.shard.isHomeOverdue = s.shard.isHomeOverdue || now >= monitor.silentAt-silenceTimeout/2
		s.MarkDirty()
	}
	if hasWaiters || isBusy || grant.IsOverloaded || grant.IsSpread && load.IsWarm {
		escrow.timers.ScheduleBy(&monitor.timer, now+roundInterval)
	} else {
		s.stopMonitor()
	}
}

func (s *shard) sendInventory(now time.Duration) {
	if s.homeName == "" {
		return
	}
	var reports []Report
	for _, service := range s.services {
		if report := service.buildReport(now); report.Slots+report.OpenCount+report.QueueLength > 0 {
			reports = append(reports, report)
		}
	}
	s.needsInventory = false
	s.sendReports(KindInventory, reports)
}

func (s *shard) sendReports(kind Kind, reports []Report) {
	escrow := s.escrow
	escrow.lastSequence++
	escrow.actions.Messages = append(escrow.actions.Messages, Envelope{To: s.homeName, ChecksReachability: s.isHomeOverdue, Message: Message{
		Kind: kind, Shard: s.record.Index, Ballot: s.promise, HolderIncarnation: escrow.incarnation,
		ReportSequence: escrow.lastSequence, Reports: reports,
	}})
}
