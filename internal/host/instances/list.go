package instances

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/gate"
)

// GetTotals returns the core's counters.
func (s *Shell) GetTotals() (totals gate.Totals) {
	s.CallCore(func(core *core.Core, _ time.Duration) { totals = core.GetTotals() })
	return totals
}

// computeClockOrigin returns the wall time at which the core's clock was zero.
func (s *Shell) computeClockOrigin() time.Time {
	return time.Now().Add(-s.config.ReadClock())
}

// ListLeases returns the oldest leases and waiting requests of a service, at most limit.
func (s *Shell) ListLeases(serviceKey string, limit int) *hostv1.ListLeasesResponse {
	var leases []gate.LeaseInfo
	var routerNames []string
	s.CallCore(func(core *core.Core, _ time.Duration) {
		leases, routerNames = core.ListLeases(serviceKey), make([]string, len(s.routerIndexes))
		for name, index := range s.routerIndexes {
			routerNames[index] = name
		}
	})
	slices.SortFunc(leases, func(a, b gate.LeaseInfo) int { return cmp.Compare(a.AcquiredAt, b.AcquiredAt) })
	response, origin := &hostv1.ListLeasesResponse{TotalCount: uint32(len(leases))}, s.computeClockOrigin()
	for _, info := range leases[:min(limit, len(leases))] {
		description := &hostv1.Lease{
			Id:        uint64(info.Lease),
			Revision:  uint64(info.Revision),
			Owner:     routerNames[info.Stream],
			StartTime: timestamppb.New(origin.Add(info.AcquiredAt)),
			Deadline:  timestamppb.New(origin.Add(info.Deadline)),
		}
		if info.Instance != 0 {
			description.InstanceId = s.formatInstanceName(info.Instance)
		}
		response.Leases = append(response.Leases, description)
	}
	return response
}

// CollectLeaseIDs returns the set of the IDs of a service's leases.
func (s *Shell) CollectLeaseIDs(serviceKey string) map[uint64]bool {
	var leases []gate.LeaseInfo
	s.CallCore(func(core *core.Core, _ time.Duration) { leases = core.ListLeases(serviceKey) })
	ids := make(map[uint64]bool, len(leases))
	for _, info := range leases {
		ids[uint64(info.Lease)] = true
	}
	return ids
}

// ListInstances returns the instances of the given services, or all if serviceKeys is empty.
func (s *Shell) ListInstances(serviceKeys []string) *hostv1.ListInstancesResponse {
	response := &hostv1.ListInstancesResponse{FailingRevisions: s.failing.listRevisions(serviceKeys)}
	if len(serviceKeys) == 0 {
		serviceKeys = []string{""}
	}
	var instances []gate.InstanceInfo
	s.CallCore(func(core *core.Core, _ time.Duration) {
		for _, serviceKey := range serviceKeys {
			instances = append(instances, core.ListInstances(serviceKey)...)
		}
	})
	origin := s.computeClockOrigin()
	if len(serviceKeys) == 1 {
		response.Wakes = s.wakes.listWakes(serviceKeys[0])
	}
	for _, info := range instances {
		response.Instances = append(response.Instances, &hostv1.Instance{
			Id:         s.formatInstanceName(info.Instance),
			ServiceKey: info.Service,
			Revision:   uint64(info.Revision),
			State:      info.State.String(),
			LeaseCount: uint32(info.LeaseCount),
			StartTime:  timestamppb.New(origin.Add(info.StartedAt)),
		})
	}
	return response
}
