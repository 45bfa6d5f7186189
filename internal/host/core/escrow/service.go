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
	shard  *shard
	ledger *ledger // nil unless this host is the home

	// appliedSequence and minimumDemand are the holder's results of the last grant and the last probe.
	appliedSequence uint64
	minimumDemand   int32
	hasOverflowed   bool
	isDirty         bool
	// A report is deferred until shard.nextReportAt, unless it is due.
	isReportDue, isReportDeferred bool
}

// NoteUsage schedules the service for the next Flush.
func (s *service) NoteUsage() {
	if !s.isDirty {
		s.isDirty = true
		s.shard.escrow.dirtyServices = append(s.shard.escrow.dirtyServices, s)
	}
}

// NoteGrowth makes the home measure the service's load.
func (s *service) NoteGrowth(now time.Duration) {
	if s.ledger != nil {
		s.advanceScaler(now)
	} else if len(s.GetGrant().Spread) == 0 { // The home polls the hosts of a spread.
		s.NoteUsage()
	}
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
		if code == failure.NoCapacity || len(s.GetGrant().Spread) > 0 && !escrow.gate.CanAdmit(now) {
			s.hasOverflowed = true
			s.NoteUsage()
		}
	case code == failure.NoCapacity:
		s.recordOverflow(&escrow.load.fullUntil, now)
	}
	var names []string
	record := &shard.record
	for _, name := range slices.Concat(s.GetGrant().Spread, []string{shard.homeName, record.Standby}, record.Replicas, record.Holders) {
		host := escrow.hosts[name]
		if name != escrow.name && host != nil && host.isAvailable() && len(names) < maxRedirectHosts && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func (h *Host) isAvailable() bool { return h.State == Active && !h.Draining }
