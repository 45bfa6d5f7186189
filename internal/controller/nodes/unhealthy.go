package nodes

import (
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// planAutomaticDrain returns the record to write if DrainsForProblem must change, or nil.
func (s *Service) planAutomaticDrain(record *clusterv1.NodeRecord) *membership.Record {
	shouldDrain := record.Problem != "" && canDrainUnhealthyHost(record.Name, s.store.Nodes.List())
	if shouldDrain == record.DrainsForProblem {
		return nil
	}
	write := wire.DecodeRecord(record)
	write.DrainsForProblem = shouldDrain
	return &write
}

// canDrainUnhealthyHost limits automatic drains to half of the hosts. If a shared disk
// fails under all of them, their running instances should keep answering.
func canDrainUnhealthyHost(name string, records []*clusterv1.NodeRecord) bool {
	inServiceCount, drainedCount := 0, 0
	for _, record := range records {
		if record.Name == name || record.Role != clusterv1.NodeRole_NODE_ROLE_HOST {
			continue
		}
		if store.IsInService(record) {
			inServiceCount++
		} else if record.DrainsForProblem && record.State == clusterv1.NodeState_NODE_STATE_ACTIVE {
			drainedCount++
		}
	}
	return inServiceCount > drainedCount
}
