// Package wire converts between the types of package membership and their
// protobuf forms. Decoding a nil message gives the zero value.
package wire

import (
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/membership"
)

// EncodeRecord returns the stored form of record.
func EncodeRecord(record membership.Record) *clusterv1.NodeRecord {
	return &clusterv1.NodeRecord{
		StoreRevision:      record.Revision,
		Name:               record.Name,
		Role:               clusterv1.NodeRole(record.Role),
		State:              clusterv1.NodeState(record.State),
		Incarnation:        record.Incarnation,
		Machine:            record.Machine,
		Zone:               record.Zone,
		Weight:             record.Weight,
		ClusterAddress:     record.ClusterAddress,
		SessionAddress:     record.SessionAddress,
		ClientAddress:      record.ClientAddress,
		TlsClientAddress:   record.TLSClientAddress,
		ListenerId:         record.ListenerID,
		Draining:           record.IsDraining(),
		Version:            record.Version,
		OpenSlotsKnown:     record.OpenRequestsKnown,
		OpenSlots:          record.OpenRequests,
		DrainsForProblem:   record.DrainsForProblem,
		Problem:            record.Problem,
		LacksSnapshots:     record.LacksSnapshots,
		LacksDiskSpace:     record.LacksDiskSpace,
		JoinTimeUnixMicros: record.JoinTime,
		DiskId:             record.DiskID,
		LockId:             record.LockID,
		SourceIp:           record.SourceIP,
		ProcessId:          record.ProcessID,
		Phase:              clusterv1.NodePhase(record.Phase),
		SuspectRevision:    record.SuspectRevision,
		Restarted:          record.Restarted,
		PredecessorMayRun:  record.PredecessorMayRun,
		DrainRequested:     record.DrainRequested,
		RemovalRequested:   record.RemovalRequested,
		DeclaredGone:       record.DeclaredGone,
		StoreFormatVersion: record.StoreFormatVersion,
	}
}

// DecodeRecord is the inverse of EncodeRecord.
func DecodeRecord(message *clusterv1.NodeRecord) membership.Record {
	if message == nil {
		return membership.Record{}
	}
	return membership.Record{
		Identity: membership.Identity{
			Name:             message.Name,
			Role:             membership.Role(message.Role),
			Machine:          message.Machine,
			Zone:             message.Zone,
			Weight:           message.Weight,
			JoinTime:         message.JoinTimeUnixMicros,
			DiskID:           message.DiskId,
			LockID:           message.LockId,
			SourceIP:         message.SourceIp,
			ProcessID:        message.ProcessId,
			ClusterAddress:   message.ClusterAddress,
			SessionAddress:   message.SessionAddress,
			ClientAddress:    message.ClientAddress,
			TLSClientAddress: message.TlsClientAddress,
			ListenerID:       message.ListenerId,
			Version:          message.Version,

			StoreFormatVersion: message.StoreFormatVersion,
		},
		Revision:          message.StoreRevision,
		Incarnation:       message.Incarnation,
		State:             membership.State(message.State),
		Phase:             membership.Phase(message.Phase),
		DrainsForProblem:  message.DrainsForProblem,
		Problem:           message.Problem,
		LacksSnapshots:    message.LacksSnapshots,
		LacksDiskSpace:    message.LacksDiskSpace,
		SuspectRevision:   message.SuspectRevision,
		Restarted:         message.Restarted,
		PredecessorMayRun: message.PredecessorMayRun,
		DrainRequested:    message.DrainRequested,
		RemovalRequested:  message.RemovalRequested,
		DeclaredGone:      message.DeclaredGone,
		OpenRequestsKnown: message.OpenSlotsKnown,
		OpenRequests:      message.OpenSlots,
	}
}

// EncodeWitnessRecord returns the stored form of record.
func EncodeWitnessRecord(record membership.WitnessRecord) *clusterv1.WitnessRecord {
	return &clusterv1.WitnessRecord{
		StoreRevision: record.Revision,
		Current:       encodeWitnessSet(record.Current),
		Retired: convertSlice(record.Retired, func(retired membership.RetiredWitnessSet) *clusterv1.WitnessSet {
			set := encodeWitnessSet(retired.WitnessSet)
			set.Hosts = retired.Hosts
			return set
		}),
	}
}

// DecodeWitnessRecord is the inverse of EncodeWitnessRecord.
func DecodeWitnessRecord(message *clusterv1.WitnessRecord) membership.WitnessRecord {
	return membership.WitnessRecord{
		Revision: message.GetStoreRevision(),
		Current:  DecodeWitnessSet(message.GetCurrent()),
		Retired: convertSlice(message.GetRetired(), func(set *clusterv1.WitnessSet) membership.RetiredWitnessSet {
			return membership.RetiredWitnessSet{WitnessSet: DecodeWitnessSet(set), Hosts: set.Hosts}
		}),
	}
}

func encodeWitnessSet(set membership.WitnessSet) *clusterv1.WitnessSet {
	return &clusterv1.WitnessSet{
		Version: set.Version,
		Members: convertSlice(set.Members, func(member membership.WitnessMember) *clusterv1.WitnessMember {
			return &clusterv1.WitnessMember{Name: member.Name, ClusterAddress: member.Address, DiskId: member.DiskID}
		}),
	}
}

// DecodeWitnessSet decodes one set of a WitnessRecord.
func DecodeWitnessSet(message *clusterv1.WitnessSet) membership.WitnessSet {
	return membership.WitnessSet{
		Version: message.GetVersion(),
		Members: convertSlice(message.GetMembers(), func(member *clusterv1.WitnessMember) membership.WitnessMember {
			return membership.WitnessMember{Endpoint: membership.Endpoint{Name: member.Name, Address: member.ClusterAddress}, DiskID: member.DiskId}
		}),
	}
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	if len(values) == 0 {
		return nil
	}
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
