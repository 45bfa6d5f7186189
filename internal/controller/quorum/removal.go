package quorum

import (
	"context"
	"errors"
	"log/slog"
	"time"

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

// CheckRemoval returns node.ErrRemoved if IsRemoved is true.
func (m *Member) CheckRemoval() error {
	if m.IsRemoved() {
		return node.ErrRemoved
	}
	return nil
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

// listRunningVoters repeats its poll while no majority answers, because a busy controller can miss pollTimeout.
func (m *Member) listRunningVoters(ctx context.Context, excluded *controllerv1.Member) (running []*controllerv1.Member, voterCount int) {
	const maxPollCount = 4
	for pollCount := 1; ; pollCount++ {
		running, voterCount = m.pollRunningVoters(ctx, excluded)
		if 2*len(running) > voterCount || pollCount == maxPollCount || ctx.Err() != nil {
			return running, voterCount
		}
		time.Sleep(pollInterval)
	}
}

func (m *Member) pollRunningVoters(ctx context.Context, excluded *controllerv1.Member) (running []*controllerv1.Member, voterCount int) {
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
func (m *Member) RemoveController(ctx context.Context, member *controllerv1.Member) error {
	if member.Name != m.config.Name {
		if err := m.revokeController(ctx, member); err != nil {
			return err
		}
		return m.removeMember(ctx, member)
	}
	running, _ := m.listRunningVoters(ctx, member)
	err := rpcerror.NewUnavailable("no controller other than %q answers", member.Name)
	for _, peer := range running {
		_, err = m.newClient(peer.ClusterAddress).RemoveCaller(ctx, connect.NewRequest(&controllerv1.RemoveCallerRequest{MemberId: member.Id}))
		if err == nil {
			break
		}
	}
	return err
}

// RemoveCaller implements controllerv1connect.QuorumServiceHandler. It records the revocation
// before it removes the member, because the caller then exits, and must first answer its client.
func (m *Member) RemoveCaller(ctx context.Context, request *connect.Request[controllerv1.RemoveCallerRequest]) (*connect.Response[controllerv1.RemoveCallerResponse], error) {
	member, barrier := &controllerv1.Member{Id: request.Msg.MemberId, Name: node.GetCaller(ctx).Name}, m.barrier.Load()
	if barrier == nil {
		return nil, rpcerror.NewUnavailable("controller %q is still starting", m.config.Name)
	}
	if err := m.revokeController(ctx, member); err != nil {
		return nil, err
	}
	if err := barrier.RecordCommits(ctx); err != nil {
		return nil, err
	}
	return connect.NewResponse(&controllerv1.RemoveCallerResponse{}), m.removeMember(ctx, member)
}

func (m *Member) revokeController(ctx context.Context, member *controllerv1.Member) error {
	txn := m.store.Load().Begin()
	txn.RevokeController(member.Name, member.Id)
	_, err := txn.Commit(ctx)
	return err
}

// CompleteRemovals removes each member whose removal was interrupted after the revocation. It leaves
// the call that began a removal barrierTimeout to finish it. It returns nil when ctx ends.
func (m *Member) CompleteRemovals(ctx context.Context) error {
	revocationTimes := map[uint64]time.Time{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(pollInterval):
		}
		for _, member := range m.ListMembers() {
			if m.store.Load().Removals.Get(member.Name).GetMemberId() != member.Id {
				continue
			}
			if revocationTimes[member.Id].IsZero() {
				revocationTimes[member.Id] = time.Now()
			} else if time.Since(revocationTimes[member.Id]) > barrierTimeout {
				if err := m.completeRemoval(ctx, member); err != nil && ctx.Err() == nil {
					slog.Warn("cannot complete the removal of a controller yet", "controller", member.Name, "error", err)
					revocationTimes[member.Id] = time.Now()
				}
			}
		}
	}
}

func (m *Member) completeRemoval(ctx context.Context, member *controllerv1.Member) error {
	if member.Name != m.config.Name {
		if err := m.CheckMajorityWithout(ctx, member); err != nil {
			return err
		}
		return m.removeMember(ctx, member)
	}
	// The others may still need this member's vote. But routers refuse its inspections, so as the leader it fences no host.
	server := m.server.Load()
	if !server.IsLeader() {
		return nil
	}
	running, _ := m.listRunningVoters(ctx, member)
	if len(running) == 0 {
		return errors.New("no other voter can take over the leadership")
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	return server.etcd.Server.MoveLeader(ctx, member.Id, running[0].Id)
}

func (m *Member) removeMember(ctx context.Context, member *controllerv1.Member) error {
	return m.changeMembers(ctx, func(ctx context.Context, etcd *etcdserver.EtcdServer) error {
		if _, err := etcd.RemoveMember(ctx, member.Id); err != nil && !errors.Is(err, membership.ErrIDRemoved) {
			return rpcerror.NewUnavailable("remove controller %q: %w", member.Name, err)
		}
		return nil
	})
}
