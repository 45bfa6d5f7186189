package gate

import (
	"cmp"
	"slices"
)

// GetTotals returns the gate's counters. ServiceCount is left to the owner of the table.
func (g *Gate) GetTotals() Totals {
	return Totals{InstanceCount: len(g.instances), LeaseCount: g.leaseCount, WaiterCount: g.waiterCount}
}

// ListLeases returns the leases and waiting requests of the service key, oldest first.
func (g *Gate) ListLeases(key string) []LeaseInfo {
	var infos []LeaseInfo
	for _, lease := range g.leases.entries {
		if lease.service == nil || lease.service.Record.Key != key || lease.pool != nil && lease.pool.isOrphaned() {
			continue
		}
		info := LeaseInfo{Lease: lease.id, Session: lease.session, Stream: lease.stream, AcquiredAt: lease.acquiredAt}
		switch {
		case lease.instance != nil:
			info.Revision, info.Instance = lease.pool.revision.Number, lease.instance.id
			info.Deadline = lease.acquiredAt + lease.pool.revision.Deadline + lease.deadlineExtension
		case lease.pool != nil:
			info.Revision, info.Deadline = lease.pool.revision.Number, lease.admittedAt+g.config.WakeTimeout+lease.pool.computeStartExtension(lease.arrivedAt)
		default:
			info.Revision = lease.requestedRevision
			info.Deadline, _ = g.computeQueueDeadline(lease)
		}
		infos = append(infos, info)
	}
	slices.SortFunc(infos, func(a, b LeaseInfo) int { return cmp.Compare(a.AcquiredAt, b.AcquiredAt) })
	return infos
}

// ListInstances returns the instances of the service key, or of all services if key is empty, oldest first.
func (g *Gate) ListInstances(key string) []InstanceInfo {
	var infos []InstanceInfo
	for _, instance := range g.selectInstances(key) {
		if instance.pool.isOrphaned() {
			continue
		}
		infos = append(infos, InstanceInfo{
			Instance: instance.id, Service: instance.pool.service.Record.Key, Revision: instance.pool.revision.Number,
			State: instance.state, LeaseCount: instance.leases.length, RequestCount: instance.requestCount,
			StartedAt: instance.startedAt, IdleDeadline: g.computeIdleDeadline(instance),
		})
	}
	return infos
}

func (g *Gate) selectInstances(key string) (selected []*instance) {
	for _, instance := range g.instances {
		if key == "" || instance.pool.service.Record.Key == key {
			selected = append(selected, instance)
		}
	}
	slices.SortFunc(selected, func(a, b *instance) int { return cmp.Compare(a.id, b.id) })
	return selected
}
