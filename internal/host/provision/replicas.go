package provision

import (
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// IsHomeWithReplica reports whether this host is the service's home, and another healthy host has its files.
func (p *Provisioner) IsHomeWithReplica(serviceKey string) bool {
	_, shard := p.config.Catalog.FindService(serviceKey)
	return p.config.Catalog.IsHome(shard) && slices.ContainsFunc(shard.GetReplicas(), func(name string) bool {
		record := p.config.FindNode(name)
		isHealthy := record.GetState() == clusterv1.NodeState_NODE_STATE_ACTIVE && !record.Draining && record.Problem == "" && !record.LacksSnapshots
		return name != p.config.HostName && isHealthy && !slices.Contains(shard.Joining, name)
	})
}
