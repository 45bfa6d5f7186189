package quorum

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

// SetStore gives a member that has started its records. Until then it adds no learner.
func (m *Member) SetStore(s *store.Store) { m.store.Store(s) }

// GetName returns the name of this controller.
func (m *Member) GetName() string { return m.config.Name }

// IsRemoved reports whether this controller has seen that an operator removed it.
func (m *Member) IsRemoved() bool { return m.isRemoved(m.config.Identity.Peer) }

func (m *Member) isRemoved(controller pki.Peer) bool {
	s := m.store.Load()
	return s != nil && s.IsRemoved(controller.Name, controller.JoinTime)
}

// checkCallerRemoval returns nil if a linearizable read shows that the calling controller was not removed.
func (m *Member) checkCallerRemoval(ctx context.Context) error {
	s := m.store.Load()
	if s == nil {
		return rpcerror.NewUnavailable("controller %q is still starting", m.config.Name)
	}
	if _, err := s.Sync(ctx); err != nil {
		return err
	}
	if m.isRemoved(node.GetCaller(ctx)) {
		return connect.NewError(connect.CodePermissionDenied, node.ErrRemoved)
	}
	return nil
}

// CheckMajorityWithout returns an error unless most voters other than member are running.
func (m *Member) CheckMajorityWithout(ctx context.Context, member *controllerv1.Member) error {
	if running, voterCount := m.listRunningVoters(ctx, member); 2*len(running) <= voterCount {
		return rpcerror.NewFailedPrecondition("without controller %q, no majority is running (%d of %d voters); start or join another one first", member.Name, len(running), voterCount)
	}
	return nil
}

func (m *Member) listRunningVoters(ctx context.Context, excluded *controllerv1.Member) (running []*controllerv1.Member, voterCount int) {
	statuses := m.PollPeers(ctx, false)
	for _, member := range m.ListMembers() {
		if member.IsLearner || member.Id == excluded.Id {
			continue
		}
		voterCount++
		// An earlier release does not set IsMemberRunning.
		if status := statuses[member.Name]; status != nil && (status.IsMemberRunning || status.Problem == "") {
			running = append(running, member)
		}
	}
	return running, voterCount
}

// RemoveController revokes a controller, which may be running, and then removes its member. In
// the opposite order, the controller could rejoin between the two steps.
func (m *Member) RemoveController(ctx context.Context, member *controllerv1.Member, barrier *Barrier) error {
	s := m.store.Load()
	txn := s.Begin()
	txn.RevokeNode(pki.Peer{Role: pki.RoleController, Name: member.Name, JoinTime: s.Controllers.Get(member.Name).GetJoinTimeUnixMicros()})
	if _, err := txn.Commit(ctx); err != nil {
		return err
	}
	if member.Name != m.config.Name {
		return m.removeMember(ctx, member)
	}
	if err := barrier.RecordCommits(ctx); err != nil {
		return err
	}
	running, _ := m.listRunningVoters(ctx, member)
	if len(running) == 0 {
		return rpcerror.NewUnavailable("no controller other than %q answers", member.Name)
	}
	_, err := m.newClient(running[0].ClusterAddress).RemoveCaller(ctx, connect.NewRequest(&controllerv1.RemoveCallerRequest{MemberId: member.Id}))
	return err
}

// RemoveCaller implements controllerv1connect.QuorumServiceHandler.
func (m *Member) RemoveCaller(ctx context.Context, request *connect.Request[controllerv1.RemoveCallerRequest]) (*connect.Response[controllerv1.RemoveCallerResponse], error) {
	return connect.NewResponse(&controllerv1.RemoveCallerResponse{}), m.removeMember(ctx, &controllerv1.Member{Id: request.Msg.MemberId, Name: node.GetCaller(ctx).Name})
}

func (m *Member) removeMember(ctx context.Context, member *controllerv1.Member) error {
	return m.changeMembers(ctx, func(ctx context.Context, etcd *etcdserver.EtcdServer) error {
		if _, err := etcd.RemoveMember(ctx, member.Id); err != nil && !errors.Is(err, membership.ErrIDRemoved) {
			return rpcerror.NewUnavailable("remove controller %q: %w", member.Name, err)
		}
		return nil
	})
}
