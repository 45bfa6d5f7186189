package escrow

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

// demandRepeatInterval is how often a holder repeats its report while requests
// wait for slots. The home polls for all other lost reports.
const demandRepeatInterval = 200 * time.Millisecond

// reportIntervalPerHost, times the hosts of a spread, is the least time between a holder's unprompted
// reports. Otherwise each request would cost the home a message just when slots are short.
const reportIntervalPerHost = time.Millisecond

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
		isBehind := s.record.Version < message.ShardVersion || service.Record.CapVersion < grant.CapVersion
		if grant.Slots > 0 && isBehind {
			continue // The home repeats the grant until the records have arrived.
		}
		if grant.Sequence > service.appliedSequence {
			service.applyGrant(grant, now)
		}
		service.isReportDue = true
		service.NoteUsage()
	}
}

func (s *service) applyGrant(grant Grant, now time.Duration) {
	hostGate := s.shard.escrow.gate
	s.appliedSequence = grant.Sequence
	slots := s.GetGrant().Slots
	if grant.CapVersion == s.Record.CapVersion {
		slots = max(slots, grant.Slots)
	}
	hostGate.SetGrant(&s.Service, gate.Grant{Slots: slots, Reserve: grant.Reserve, Spread: grant.Spread}, now)
	if grant.IsWarmUp && !hostGate.WarmUp(&s.Service, now) {
		s.hasOverflowed = true
	}
	if grant.IsSaturated {
		hostGate.ConfirmSaturation(&s.Service, now)
	}
	if grant.IsProbe {
		s.minimumDemand = int32(hostGate.ProbeDemand(&s.Service))
	}
}

func (s *shard) buildReport(service *service, now time.Duration) Report {
	usage := service.GetUsage()
	if usage.QueueLength > 0 {
		s.escrow.timers.ScheduleBy(&s.timer, now+demandRepeatInterval)
	}
	report := Report{service.Record.Key, reportState{
		GrantSequence: service.appliedSequence, CapVersion: service.Record.CapVersion,
		Slots: service.GetGrant().Slots, OpenCount: usage.OpenCount, QueueLength: usage.QueueLength,
		NeedsSaturationProof: usage.NeedsSaturationProof, ArrivalCount: usage.ArrivalCount,
		MinimumDemand: int(service.minimumDemand), HasOverflowed: service.hasOverflowed, IsWarm: service.IsWarm(),
	}}
	service.hasOverflowed = false
	return report
}

func (s *shard) queueReport(service *service, now time.Duration) {
	if !s.isLoaded || s.homeName == "" || s.homeName == s.escrow.name {
		return
	}
	if hostCount := len(service.GetGrant().Spread); hostCount > 0 {
		if now < s.nextReportAt && !service.isReportDue {
			service.isReportDeferred = true
			s.escrow.timers.ScheduleBy(&s.timer, s.nextReportAt)
			return
		}
		s.nextReportAt = now + time.Duration(hostCount)*reportIntervalPerHost
	}
	service.isReportDue, service.isReportDeferred = false, false
	if len(s.pendingReports) == 0 {
		s.escrow.sendingShards = append(s.escrow.sendingShards, s)
	}
	s.pendingReports = append(s.pendingReports, s.buildReport(service, now))
}

func (s *shard) sendInventory(now time.Duration) {
	if s.homeName == "" {
		return
	}
	var reports []Report
	spreads := map[string][]string{}
	for _, service := range s.services {
		spread := service.GetGrant().Spread
		if len(spread) > 0 {
			spreads[service.Record.Key] = spread
		}
		if report := s.buildReport(service, now); report.Slots+report.OpenCount+report.QueueLength+len(spread) > 0 {
			reports = append(reports, report)
		}
	}
	s.needsInventory = false
	s.sendReports(KindInventory, reports, spreads)
}

func (s *shard) sendReports(kind Kind, reports []Report, spreads map[string][]string) {
	escrow := s.escrow
	escrow.lastSequence++
	escrow.actions.Messages = append(escrow.actions.Messages, Envelope{To: s.homeName, Message: Message{
		Kind: kind, Shard: s.record.Index, Ballot: s.promise, HolderIncarnation: escrow.incarnation,
		ReportSequence: escrow.lastSequence, Reports: reports, Spreads: spreads, IsBusy: escrow.gate.GetLoad() == gate.LoadBusy,
	}})
}

// sendDueReports sends the deferred reports, and repeats those of services whose requests wait for slots.
func (s *shard) sendDueReports() {
	for _, service := range s.services {
		if service.isReportDeferred || service.GetUsage().QueueLength > 0 {
			service.isReportDue = true
			service.NoteUsage()
		}
	}
}
