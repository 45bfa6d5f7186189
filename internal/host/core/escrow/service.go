package escrow

import (
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
)

// maxRedirectHosts bounds the hints of one rejection.
const maxRedirectHosts = 8

// service is a row of the service table. It implements gate.Observer.
type service struct {
	gate.Service
	shard   *shard
	ledger  *ledger  // nil unless this host is the home
	monitor *monitor // nil unless this host is a holder that expects grants

	// appliedSequence and demandSample are the holder's results of the last grant and the last sample.
	appliedSequence uint64
	demandSample    gate.DemandSample
	hasDeclined     bool
	isDirty         bool
	// lacksRecord means that a grant has arrived before a record that it depends on.
	lacksRecord bool
	// isReportDue means that a grant or the monitor's timer has asked for a report.
	isReportDue bool
}

// MarkDirty schedules the service for the next Flush.
func (s *service) MarkDirty() {
	if !s.isDirty {
		s.isDirty = true
		s.shard.escrow.dirtyServices = append(s.shard.escrow.dirtyServices, s)
	}
}

// StartLoadMeasurement starts rounds on the home, and the monitor on a holder.
func (s *service) StartLoadMeasurement(now time.Duration) {
	if s.ledger != nil {
		s.startRounds(now)
	} else {
		s.startMonitor(now)
	}
}

// CanGetSlots is true on the hosts whose demand the home considers.
func (s *service) CanGetSlots() bool {
	return s.shard.isHome || !s.lacksRecord && (s.GetGrant().IsSpread || s.shard.isReplica(s.shard.escrow.name))
}

// IsAuthoritative is true only on the home. A holder whose feed lags may have
// been removed from the shard and missed a deploy. A home cannot be removed before
// it has stepped down or lost its admission lease.
func (s *service) IsAuthoritative() bool { return s.shard.isHome }

// Redirect returns the other hosts that may admit the service, best first.
// Unless the app itself may be at fault, it also makes the home avoid this host.
func (s *service) Redirect(code failure.Code, now time.Duration) []string {
	shard, escrow := s.shard, s.shard.escrow
	switch {
	case code == failure.RestoreFailed:
	case s.ledger == nil:
		if code == failure.NoCapacity || s.GetGrant().IsSpread && !escrow.gate.CanAdmit(now) {
			s.hasDeclined = true
			s.MarkDirty()
		}
	case code == failure.NoCapacity:
		s.excludeHost(escrow.hosts[escrow.name], now)
	}
	var names []string
	record := &shard.record
	for _, name := range slices.Concat(record.findSpread(s.Record.Key).ReadyHosts, []string{shard.homeName, record.Standby}, record.Replicas) {
		host := escrow.hosts[name]
		if name != escrow.name && host != nil && host.isAvailable() && len(names) < maxRedirectHosts && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (h *Host) isAvailable() bool { return h.State == Active && !h.Draining }
