package wire

import (
	"strings"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
)

// DecodeRole converts the role in the certificate of a host or a router.
func DecodeRole(role pki.Role) membership.Role {
	if role == pki.RoleHost {
		return membership.RoleHost
	}
	return membership.RoleRouter
}

// DecodePeer returns the role and name that the certificate of endpoint must have.
func DecodePeer(endpoint *clusterv1.NodeEndpoint) pki.Peer {
	return pki.Peer{Role: pki.Role(strings.ToLower(strings.TrimPrefix(endpoint.Role.String(), "NODE_ROLE_"))), Name: endpoint.Name, JoinTime: endpoint.JoinTimeUnixMicros}
}

// EncodeRenewRequest omits Name, Role, JoinTime and SourceIP, which the receiver takes from the connection.
func EncodeRenewRequest(request membership.RenewRequest) *membershipv1.RenewRequest {
	return &membershipv1.RenewRequest{
		Machine:          request.Machine,
		Zone:             request.Zone,
		Weight:           request.Weight,
		DiskId:           request.DiskID,
		LockId:           request.LockID,
		ProcessId:        request.ProcessID,
		ClusterAddress:   request.ClusterAddress,
		SessionAddress:   request.SessionAddress,
		ClientAddress:    request.ClientAddress,
		TlsClientAddress: request.TLSClientAddress,
		ListenerId:       request.ListenerID,
		Version:          request.Version,
		Incarnation:      request.Incarnation,
		Phase:            clusterv1.NodePhase(request.Phase),
		Problem:          request.Problem,
		LacksSnapshots:   request.LacksSnapshots,
		LacksDiskSpace:   request.LacksDiskSpace,
		WitnessVersion:   request.WitnessVersion,

		ConflictingIncarnation: request.ConflictingIncarnation,
		StoreFormatVersion:     request.StoreFormatVersion,
	}
}

// DecodeRenewRequest is the inverse of EncodeRenewRequest.
func DecodeRenewRequest(message *membershipv1.RenewRequest, sender pki.Peer, sourceIP string) membership.RenewRequest {
	return membership.RenewRequest{
		Identity: membership.Identity{
			Name:             sender.Name,
			Role:             DecodeRole(sender.Role),
			JoinTime:         sender.JoinTime,
			Machine:          message.GetMachine(),
			Zone:             message.GetZone(),
			Weight:           message.GetWeight(),
			DiskID:           message.GetDiskId(),
			LockID:           message.GetLockId(),
			SourceIP:         sourceIP,
			ProcessID:        message.GetProcessId(),
			ClusterAddress:   message.GetClusterAddress(),
			SessionAddress:   message.GetSessionAddress(),
			ClientAddress:    message.GetClientAddress(),
			TLSClientAddress: message.GetTlsClientAddress(),
			ListenerID:       message.GetListenerId(),
			Version:          message.GetVersion(),

			StoreFormatVersion: message.GetStoreFormatVersion(),
		},
		Incarnation:            message.GetIncarnation(),
		Phase:                  membership.Phase(message.GetPhase()),
		Problem:                message.GetProblem(),
		LacksSnapshots:         message.GetLacksSnapshots(),
		LacksDiskSpace:         message.GetLacksDiskSpace(),
		WitnessVersion:         message.GetWitnessVersion(),
		ConflictingIncarnation: message.GetConflictingIncarnation(),
	}
}

// EncodeRenewReply returns the protobuf form of reply.
func EncodeRenewReply(reply membership.RenewReply) *membershipv1.RenewResponse {
	message := &membershipv1.RenewResponse{
		Verdict:          membershipv1.Verdict(reply.Verdict),
		Incarnation:      reply.Incarnation,
		Revision:         reply.Revision,
		Draining:         reply.Draining,
		RemovalRequested: reply.RemovalRequested,
	}
	if reply.Witnesses != nil {
		message.Witnesses = encodeWitnessSet(*reply.Witnesses)
	}
	return message
}

// DecodeRenewReply is the inverse of EncodeRenewReply.
func DecodeRenewReply(message *membershipv1.RenewResponse) membership.RenewReply {
	reply := membership.RenewReply{
		Verdict:          membership.Verdict(message.GetVerdict()),
		Incarnation:      message.GetIncarnation(),
		Revision:         message.GetRevision(),
		Draining:         message.GetDraining(),
		RemovalRequested: message.GetRemovalRequested(),
	}
	if message.GetWitnesses() != nil {
		reply.Witnesses = new(DecodeWitnessSet(message.Witnesses))
	}
	return reply
}

// EncodeInspectRequest returns the protobuf form of request.
func EncodeInspectRequest(request membership.InspectRequest) *membershipv1.InspectRequest {
	return &membershipv1.InspectRequest{Hosts: convertSlice(request.Hosts, func(query membership.HostQuery) *membershipv1.HostQuery {
		return &membershipv1.HostQuery{Host: query.Host, SuspectRevision: query.SuspectRevision, CountRequests: query.CountRequests}
	})}
}

// DecodeInspectRequest is the inverse of EncodeInspectRequest.
func DecodeInspectRequest(message *membershipv1.InspectRequest) membership.InspectRequest {
	return membership.InspectRequest{Hosts: convertSlice(message.GetHosts(), func(query *membershipv1.HostQuery) membership.HostQuery {
		return membership.HostQuery{Host: query.Host, SuspectRevision: query.SuspectRevision, CountRequests: query.CountRequests}
	})}
}

// EncodeInspectReply returns the protobuf form of reply.
func EncodeInspectReply(reply membership.InspectReply) *membershipv1.InspectResponse {
	return &membershipv1.InspectResponse{
		ProcessId:         reply.ProcessID,
		UptimeNanoseconds: reply.Uptime.Nanoseconds(),
		Hosts: convertSlice(reply.Hosts, func(report membership.HostReport) *membershipv1.HostReport {
			return &membershipv1.HostReport{
				WithheldNanoseconds:  report.WithheldFor.Nanoseconds(),
				SilentNanoseconds:    report.SilentFor.Nanoseconds(),
				SuspectedNanoseconds: report.SuspectedFor.Nanoseconds(),
				OpenRequests:         report.OpenRequests,
			}
		}),
	}
}

// DecodeInspectReply is the inverse of EncodeInspectReply.
func DecodeInspectReply(message *membershipv1.InspectResponse) membership.InspectReply {
	return membership.InspectReply{
		ProcessID: message.GetProcessId(),
		Uptime:    time.Duration(message.GetUptimeNanoseconds()),
		Hosts: convertSlice(message.GetHosts(), func(report *membershipv1.HostReport) membership.HostReport {
			return membership.HostReport{
				WithheldFor:  time.Duration(report.WithheldNanoseconds),
				SilentFor:    time.Duration(report.SilentNanoseconds),
				SuspectedFor: time.Duration(report.SuspectedNanoseconds),
				OpenRequests: report.OpenRequests,
			}
		}),
	}
}
