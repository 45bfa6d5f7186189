package publicapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/nodes"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/naming"
)

// States of a node in the API.
const (
	stateActive    = "active"
	stateUnhealthy = "unhealthy"
	stateMissing   = "missing"
)

// ListNodes returns the nodes that have not been removed.
func (s *Server) ListNodes(ctx context.Context, _ *cirrusv1.ListNodesRequest) (*cirrusv1.ListNodesResponse, error) {
	shardCount, revision := int32(s.getCluster().ShardCount), s.Store.GetRevision()
	response := &cirrusv1.ListNodesResponse{Nodes: s.describeNodes(ctx), ShardCount: shardCount, UnavailableShardCount: shardCount, StoreRevision: revision}
	homeCounts, replicaCounts := map[string]int32{}, map[string]int32{}
	for _, shard := range s.Store.Shards.List() {
		homeCounts[shard.Home]++
		for _, replica := range shard.Replicas {
			replicaCounts[replica]++
		}
	}
	for _, node := range response.Nodes {
		node.HomeShardCount, node.ReplicaShardCount = homeCounts[node.Name], replicaCounts[node.Name]
		if node.State == stateActive {
			response.UnavailableShardCount -= node.HomeShardCount
		}
	}
	return response, nil
}

func (s *Server) describeNodes(ctx context.Context) []*cirrusv1.Node {
	var nodes []*cirrusv1.Node
	statuses := s.Quorum.PollPeers(ctx, false)
	for _, member := range s.Quorum.ListMembers() {
		node := &cirrusv1.Node{Name: member.Name, Role: string(pki.RoleController), State: "unreachable", Address: member.ClusterAddress}
		if status := statuses[member.Name]; status != nil {
			node.State, node.Machine, node.Zone, node.Version, node.Leader = stateActive, status.Machine, status.Zone, status.Version, status.IsLeader
			node.Problem = status.Problem
			if member.IsLearner {
				node.State = "learner"
			}
		}
		nodes = append(nodes, node)
	}
	for _, record := range s.Store.Nodes.List() {
		if record.State == clusterv1.NodeState_NODE_STATE_REMOVED {
			continue
		}
		node := &cirrusv1.Node{
			Name:     record.Name,
			Role:     formatRole(record.Role),
			State:    strings.ToLower(strings.TrimPrefix(record.State.String(), "NODE_STATE_")),
			Draining: record.Draining,
			Machine:  record.Machine,
			Zone:     record.Zone,
			Address:  record.ClusterAddress,
			Version:  record.Version,
		}
		if problem := s.Announcer.DescribeProblem(record.Name); problem != "" { // The record predates cirrus recover.
			node.State, node.Problem = stateMissing, problem
		} else if node.State == stateActive {
			node.Problem = record.Problem
		}
		nodes = append(nodes, node)
	}
	for _, record := range s.Store.FormerNodes.List() {
		if former := record.Node; s.Store.Nodes.Get(former.Name) == nil {
			nodes = append(nodes, &cirrusv1.Node{
				Name: former.Name, Role: formatRole(former.Role), State: stateMissing, Address: former.ClusterAddress, Problem: s.Announcer.DescribeProblem(former.Name),
			})
		}
	}
	// A controller with a frozen disk does not learn that it has lost the leadership.
	hasHealthyLeader := slices.ContainsFunc(nodes, func(node *cirrusv1.Node) bool { return node.Leader && node.Problem == "" })
	for _, node := range nodes {
		if node.State == stateActive && node.Problem != "" {
			node.State, node.Leader = stateUnhealthy, node.Leader && !hasHealthyLeader
		}
	}
	slices.SortFunc(nodes, func(a, b *cirrusv1.Node) int {
		return cmp.Or(strings.Compare(a.Role, b.Role), strings.Compare(a.Name, b.Name))
	})
	return nodes
}

func (s *Server) findController(name string) *controllerv1.Member {
	for _, member := range s.Quorum.ListMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// DrainNode starts or cancels the drain of a host or router.
func (s *Server) DrainNode(ctx context.Context, request *cirrusv1.DrainNodeRequest) (*cirrusv1.DrainNodeResponse, error) {
	if s.findController(request.Name) != nil {
		return nil, rpcerror.NewFailedPrecondition("controller %q carries no requests and needs no drain; stop it with SIGTERM", request.Name)
	}
	if isFound, err := s.Announcer.DrainNode(ctx, request.Name, !request.Cancel); isFound || err != nil {
		return &cirrusv1.DrainNodeResponse{}, err
	}
	err := s.Members.DrainNode(ctx, request.Name, !request.Cancel, request.StartRevision)
	if request.Cancel {
		return &cirrusv1.DrainNodeResponse{}, err
	}
	return &cirrusv1.DrainNodeResponse{Warning: s.describeOutageWithout(request.Name)}, err
}

// RemoveNode removes a node of any role. It calls the barrier itself, because a controller that has removed its own member cannot.
func (s *Server) RemoveNode(ctx context.Context, request *cirrusv1.RemoveNodeRequest) (*cirrusv1.RemoveNodeResponse, error) {
	response, err := s.removeNode(ctx, request)
	if err != nil || request.Name == s.Quorum.GetName() {
		return response, err
	}
	return response, s.Barrier.RecordCommits(ctx)
}

func (s *Server) removeNode(ctx context.Context, request *cirrusv1.RemoveNodeRequest) (*cirrusv1.RemoveNodeResponse, error) {
	if member := s.findController(request.Name); member != nil {
		err := s.Quorum.CheckMajorityWithout(ctx, member)
		if err == nil && !request.Force {
			err = s.Repository.CheckRemoval(ctx, member)
		}
		if err != nil {
			return nil, err
		}
		return &cirrusv1.RemoveNodeResponse{}, s.Quorum.RemoveController(ctx, member)
	}
	if isRemoved, err := s.Announcer.RemoveNode(ctx, request.Name); isRemoved || err != nil {
		return &cirrusv1.RemoveNodeResponse{}, err
	}
	if record := s.Store.Nodes.Get(request.Name); (record == nil || record.State == clusterv1.NodeState_NODE_STATE_REMOVED) && s.Store.Removals.Get(request.Name) != nil {
		// The call is a repetition, or is for a successor that has joined but never registered.
		return &cirrusv1.RemoveNodeResponse{}, s.Store.ExtendRemoval(ctx, request.Name)
	}
	warning := s.describeOutageWithout(request.Name)
	err := s.Members.RemoveNode(ctx, request.Name, request.Force, request.StartRevision)
	if errors.Is(err, nodes.ErrLastInService) {
		return nil, rpcerror.NewFailedPrecondition("%s; join another one first, or drain %q to remove it anyway", s.describeOutageWithout(request.Name), request.Name)
	}
	if connect.CodeOf(err) == connect.CodeNotFound && s.findController(request.Name) == nil && naming.ValidateName("name", request.Name) == nil {
		if isRevoked, err := s.Announcer.RevokeUnknownNode(ctx, request.Name); isRevoked {
			return &cirrusv1.RemoveNodeResponse{Warning: fmt.Sprintf("the restored cluster knows no node named %q; any certificate with that name is now revoked", request.Name)}, err
		}
	}
	if err == nil {
		_, err = s.Announcer.RemoveNode(ctx, request.Name)
	}
	return &cirrusv1.RemoveNodeResponse{Warning: warning}, err
}

func formatRole(role clusterv1.NodeRole) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "NODE_ROLE_"))
}

// describeOutageWithout returns "" if another node with the role of the named one is in service.
func (s *Server) describeOutageWithout(name string) string {
	role := s.Store.Nodes.Get(name).GetRole()
	if s.Members.FindOtherInService(name) != nil {
		return ""
	}
	return fmt.Sprintf("no %s other than %q is in service, so no service can answer without it", formatRole(role), name)
}

// Join issues the credentials of a new node, or of one that replaces a node that is not running.
func (s *Server) Join(ctx context.Context, request *cirrusv1.JoinRequest) (*cirrusv1.JoinResponse, error) {
	scope := access.GetPrincipal(ctx).Scope
	if string(scope) != "join-"+request.Role {
		return nil, rpcerror.New(connect.CodePermissionDenied, "the token has scope %q, so it cannot join a node with role %.20q", scope, request.Role)
	}
	response := &cirrusv1.JoinResponse{AuthorityCertificatePem: s.Credentials.AuthorityCertificatePEM, Controllers: s.Quorum.ListAddresses()}
	for _, node := range s.describeNodes(ctx) {
		if node.Name == request.Name && (node.Role != request.Role || node.State == stateActive || node.State == stateUnhealthy) {
			return nil, rpcerror.New(connect.CodeAlreadyExists, "name %q belongs to a %s that is %s; choose another name", node.Name, node.Role, node.State)
		}
	}
	// The end of the removal revokes every certificate that the name has had until then.
	if record := s.Store.Nodes.Get(request.Name); record.GetRemovalRequested() && record.State != clusterv1.NodeState_NODE_STATE_REMOVED {
		return nil, rpcerror.NewFailedPrecondition("node %q is being removed; wait until cirrus node remove succeeds, or choose another name", request.Name)
	}
	if scope == access.ScopeJoinController {
		response.AuthorityKeyPem, response.AdminToken = s.Credentials.AuthorityKeyPEM, s.Credentials.AdminToken
	}
	var err error
	response.CertificatePem, err = s.Credentials.SignNodeKey(pki.Peer{Role: pki.Role(request.Role), Name: request.Name, JoinTime: s.Store.ComputeJoinTime(request.Name)}, request.PublicKey)
	return response, err
}
