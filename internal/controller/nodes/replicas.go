package nodes

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// minRedundantCopyCount is the number of copies for which a removal waits even on a full disk.
const minRedundantCopyCount = 2

// ConfirmReplicas implements membershipv1connect.MembershipServiceHandler.
func (s *Service) ConfirmReplicas(ctx context.Context, request *connect.Request[membershipv1.ConfirmReplicasRequest]) (*connect.Response[membershipv1.ConfirmReplicasResponse], error) {
	// The host may have its shard records from a controller that is ahead of this one.
	if err := s.reads.waitForRead(ctx); err != nil {
		return nil, convertError(err)
	}
	hostName := node.GetCaller(ctx).Name
	slices.Sort(request.Msg.Shards)
	for batch := range slices.Chunk(slices.Compact(request.Msg.Shards), shardsPerTransaction) {
		_, err := s.store.Update(ctx, func(txn *store.Transaction) error {
			for _, shardIndex := range batch {
				key := store.FormatShardKey(shardIndex)
				record := s.store.Shards.Get(key)
				if index := slices.Index(record.GetJoining(), hostName); index >= 0 {
					record = proto.CloneOf(record)
					record.Joining = slices.Delete(record.Joining, index, index+1)
					s.store.Shards.Expect(txn, key, record.StoreRevision)
					s.store.Shards.Put(txn, key, record)
				}
			}
			return nil
		})
		if err != nil {
			return nil, convertError(err)
		}
	}
	return connect.NewResponse(&membershipv1.ConfirmReplicasResponse{}), nil
}

// hasUncopiedReplicas reports whether the named host has a caught-up replica of a shard that the hosts in
// service have yet to copy. It also holds before the placement has chosen the new replicas.
// A host that lacks the disk space or a blob for its copy counts only towards minRedundantCopyCount.
// If the host that replaces it fails too, the placement tries no third, so that count suffices.
func (s *Service) hasUncopiedReplicas(hostName string) bool {
	isInService, lacksDiskSpace, minCopyCount := map[string]bool{}, map[string]bool{}, 0
	for _, record := range s.store.Nodes.List() {
		if record.Role == clusterv1.NodeRole_NODE_ROLE_HOST && store.IsInService(record) {
			isInService[record.Name], lacksDiskSpace[record.Name] = true, record.LacksDiskSpace
		} else if mayHostReturn(record) {
			minCopyCount = 1
		}
	}
	for _, shard := range s.store.Shards.List() {
		isSource, copyCount, failedCount := false, 0, 0
		for _, name := range shard.Replicas {
			switch {
			case slices.Contains(shard.Joining, name):
				if lacksDiskSpace[name] {
					failedCount++
				}
			case name == hostName:
				isSource = true
			case isInService[name]:
				copyCount++
			}
		}
		capableCount := len(isInService) - failedCount
		if failedCount > 1 && failedCount == len(shard.Joining) {
			capableCount = 0
		}
		targetCount := max(capableCount, min(len(isInService), minRedundantCopyCount))
		if isSource && copyCount < min(placement.ReplicaCount, max(targetCount, minCopyCount)) {
			return true
		}
	}
	return false
}

// mayHostReturn reports whether record is of a host that is out of service without an operator's request, as during a restart.
func mayHostReturn(record *clusterv1.NodeRecord) bool {
	return record.Role == clusterv1.NodeRole_NODE_ROLE_HOST && record.State != clusterv1.NodeState_NODE_STATE_REMOVED &&
		!store.IsInService(record) && !record.DrainRequested && !record.RemovalRequested
}

// findSuccessors returns, by name, the store revisions of hosts that together can serve
// every shard that the named host can. It returns errOnlyCopy if one shard has no such host.
func (s *Service) findSuccessors(hostName string) (map[string]int64, error) {
	successors := map[string]int64{}
	for _, shard := range s.store.Shards.List() {
		if !hasCopy(s.store.Nodes.Get(hostName), shard) {
			continue
		}
		successor := s.findSuccessor(hostName, shard)
		if successor == nil {
			return nil, errOnlyCopy
		}
		successors[successor.Name] = successor.StoreRevision
	}
	return successors, nil
}

// findSuccessor returns a host in service, other than the named one, that has a copy of shard, or nil.
func (s *Service) findSuccessor(hostName string, shard *clusterv1.ShardRecord) *clusterv1.NodeRecord {
	for _, name := range shard.Replicas {
		if record := s.store.Nodes.Get(name); name != hostName && store.IsInService(record) && hasCopy(record, shard) {
			return record
		}
	}
	return nil
}

// hasCopy reports whether host, which may be nil, is a replica of shard that has its snapshots.
func hasCopy(host *clusterv1.NodeRecord, shard *clusterv1.ShardRecord) bool {
	return !host.GetLacksSnapshots() && slices.Contains(shard.Replicas, host.GetName()) && !slices.Contains(shard.Joining, host.GetName())
}

// isSilentWithoutDrain reports whether host, which may be nil, is silent but not dead, and is in service again if it returns.
func isSilentWithoutDrain(host *clusterv1.NodeRecord) bool {
	return isSilent(host) && !host.Draining
}

func isSilent(host *clusterv1.NodeRecord) bool {
	return host.GetState() == clusterv1.NodeState_NODE_STATE_SUSPECT || host.GetState() == clusterv1.NodeState_NODE_STATE_FENCED
}

// mayReturnToService reports whether host, which may be nil, is out of service only because it is silent or unhealthy.
func mayReturnToService(host *clusterv1.NodeRecord) bool {
	isAlive := host.GetState() == clusterv1.NodeState_NODE_STATE_ACTIVE || isSilent(host)
	return isSilentWithoutDrain(host) || isAlive && host.Problem != "" && wire.DecodeRecord(host).Phase == membership.Running && mayHostReturn(host)
}

// mayHaveSuccessor reports whether a replica of shard, other than the named one, is in service or may return to it.
func (s *Service) mayHaveSuccessor(hostName string, shard *clusterv1.ShardRecord) bool {
	return slices.ContainsFunc(shard.Replicas, func(name string) bool {
		record := s.store.Nodes.Get(name)
		return name != hostName && record != nil && (store.IsInService(record) || mayHostReturn(record))
	})
}

// mayReturnWithOnlyCopy reports whether host mayReturnToService, and has the only copy of a shard that another host is copying.
func (s *Service) mayReturnWithOnlyCopy(host *clusterv1.NodeRecord) bool {
	return mayReturnToService(host) && slices.ContainsFunc(s.store.Shards.List(), func(shard *clusterv1.ShardRecord) bool {
		return len(shard.Joining) > 0 && hasCopy(host, shard) && s.findSuccessor(host.Name, shard) == nil
	})
}
