package core

import (
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/naming"
)

// ConvertService returns the part of record that admission needs.
func ConvertService(record *clusterv1.ServiceRecord) gate.Record {
	converted := gate.Record{
		Key:            record.Key,
		Generation:     record.Generation,
		CreateRevision: record.CreateRevision,
		FirstRevision:  naming.Revision(record.FirstRevision),
		CapVersion:     record.CapVersion,
		QueueTimeout:   time.Duration(record.QueueTimeoutNanos),
		MovedDomains:   record.MovedDomains,
	}
	if record.Deleted {
		return converted
	}
	converted.Cap = int(record.MaxConcurrency)
	if record.PreviousCapVersion+1 == record.CapVersion { // A controller that does not know these fields leaves them stale.
		converted.PreviousCap = int(record.PreviousMaxConcurrency)
	}
	converted.Revisions = make([]gate.Revision, len(record.Revisions))
	for i, revision := range record.Revisions {
		converted.Revisions[i] = gate.Revision{
			Number:              naming.Revision(revision.Revision),
			InstanceConcurrency: revision.InstanceConcurrency,
			IdleTimeout:         time.Duration(revision.IdleTimeoutNanos),
			Deadline:            time.Duration(revision.DeadlineNanos),
		}
		for _, target := range record.Traffic {
			if target.Revision == revision.Revision {
				converted.Revisions[i].Weight += uint16(target.Percent)
			}
		}
		converted.Revisions[i].IsPreviewDisabled = converted.Revisions[i].Weight == 0 && !slices.Contains(record.PreviewRevisions, revision.Revision)
	}
	if len(record.Domains) > 0 {
		converted.Domains = make(map[string]bool, len(record.Domains))
	}
	for _, name := range record.Domains {
		converted.Domains[name] = true
	}
	return converted
}

// ConvertHost returns the escrow's view of a host's record. An unknown state
// counts as Suspect, which frees none of the host's slots.
func ConvertHost(record *clusterv1.NodeRecord) escrow.Host {
	state := escrow.Suspect
	switch record.State {
	case clusterv1.NodeState_NODE_STATE_ACTIVE:
		state = escrow.Active
	case clusterv1.NodeState_NODE_STATE_FENCED:
		state = escrow.Fenced
	case clusterv1.NodeState_NODE_STATE_DEAD, clusterv1.NodeState_NODE_STATE_REMOVED:
		state = escrow.Dead
	}
	return escrow.Host{
		Name: record.Name, Machine: record.Machine, Zone: record.Zone, Version: record.StoreRevision, Incarnation: record.Incarnation, State: state,
		Draining: record.Draining, OpenSlotsKnown: record.OpenSlotsKnown, OpenSlots: record.OpenSlots,
	}
}

// ConvertShard returns the escrow's view of a shard's record.
func ConvertShard(record *clusterv1.ShardRecord) escrow.Shard {
	converted := escrow.Shard{
		Index: record.Index, Version: record.StoreRevision, Epoch: record.Epoch,
		Home: record.Home, Standby: record.Standby, Replicas: record.Replicas, Holders: record.Holders,
	}
	for _, spread := range record.Spreads {
		converted.Spreads = append(converted.Spreads, escrow.Spread{Service: spread.ServiceKey, Holders: spread.Holders, ReadyHosts: spread.ReadyHosts})
	}
	return converted
}
