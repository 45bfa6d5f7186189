package nodes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	membershipv1 "cirrus.example/cirrus/api/membership/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

// maxRegistrationBytes bounds a node's description of itself, which every node receives.
const maxRegistrationBytes = 2048

// outdatedHostWarnings reports a refusal that the host itself does not log.
var outdatedHostWarnings = rate.Sometimes{Interval: 10 * time.Second}

// Renew implements membershipv1connect.MembershipServiceHandler. It writes to
// the store only when the node's state changes.
func (s *Service) Renew(ctx context.Context, message *connect.Request[membershipv1.RenewRequest]) (*connect.Response[membershipv1.RenewResponse], error) {
	if err := validateRenewRequest(message.Msg); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	sourceIP, _, _ := net.SplitHostPort(message.Peer().Addr)
	request := wire.DecodeRenewRequest(message.Msg, node.GetCaller(ctx), sourceIP)
	s.renewalCount.Inc()
	clusterID := s.store.Cluster.Get(store.SingletonKey).GetClusterId()
	if s.store.IsRemoved(request.Name, request.JoinTime) {
		return connect.NewResponse(&membershipv1.RenewResponse{Verdict: membershipv1.Verdict_VERDICT_NODE_REMOVED, ClusterId: clusterID}), nil
	}
	if cmp.Or(message.Msg.ClusterId, clusterID) != clusterID {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("cluster_id %q differs from this controller's %q", message.Msg.ClusterId, clusterID))
	}
	if request.Role == membership.RoleHost && request.Incarnation == 0 && s.config.CheckRegistration != nil {
		if err := s.config.CheckRegistration(request.Name); err != nil {
			return nil, convertError(err)
		}
	}
	formatVersion := s.store.Cluster.Get(store.SingletonKey).GetFormatVersion()
	if request.Role == membership.RoleHost && max(request.StoreFormatVersion, store.InitialFormatVersion) < formatVersion {
		err := fmt.Errorf("host %s cannot run the services of this cluster, whose store has format version %d; upgrade it", request.Name, formatVersion)
		outdatedHostWarnings.Do(func() { slog.Warn("refusing a host of an earlier release", "error", err) })
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	// The heartbeat precedes the read, so that a slow store makes no node look silent.
	s.heartbeats.recordHeartbeat(request.BuildHeartbeat(), time.Now())
	if err := s.reads.waitForRead(ctx); err != nil {
		return nil, convertError(err)
	}
	for {
		var record *clusterv1.NodeRecord
		var witnesses *clusterv1.WitnessRecord
		s.store.View(func(int64) {
			record, witnesses = s.store.Nodes.Get(request.Name), s.store.Witnesses.Get(store.SingletonKey)
		})
		reply, write := membership.DecideRenewal(request, wire.DecodeRecord(record), wire.DecodeWitnessSet(witnesses.GetCurrent()))
		if reply.Verdict == membership.Granted {
			write = s.planAutomaticDrain(record)
		}
		if write == nil {
			// A host exits when it learns of its removal. Until then it only drains, and serves its snapshots.
			reply.RemovalRequested = reply.RemovalRequested && !s.hasUncopiedReplicas(request.Name)
			response := wire.EncodeRenewReply(reply)
			response.ClusterId = clusterID
			return connect.NewResponse(response), nil
		}
		if record == nil && s.store.FormerNodes.Get(request.Name) != nil {
			write.Restarted = request.Role == membership.RoleRouter // Its previous process may have used this cluster's hosts.
		}
		if err := s.nodes.writeRecord(ctx, *write); err == nil {
			slog.Info("node reported", "name", write.Name, "state", write.State, "draining", write.IsDraining(), "new_incarnation", write.Incarnation == 0)
		} else if !errors.Is(err, store.ErrConflict) {
			return nil, convertError(err)
		}
	}
}

func validateRenewRequest(message *membershipv1.RenewRequest) error {
	if size := proto.Size(message); size > maxRegistrationBytes {
		return fmt.Errorf("machine, zone and addresses have %d bytes together, above the maximum of %d", size, maxRegistrationBytes)
	}
	if _, isKnown := clusterv1.NodePhase_name[int32(message.Phase)]; !isKnown {
		return fmt.Errorf("phase %d is unknown", message.Phase)
	}
	if message.DiskId == "" {
		return errors.New("disk_id is empty")
	}
	if _, _, err := net.SplitHostPort(message.ClusterAddress); err != nil {
		return fmt.Errorf("cluster_address %q: %w", message.ClusterAddress, err)
	}
	return nil
}
