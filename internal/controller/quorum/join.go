package quorum

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"time"

	"connectrpc.com/connect"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/rpcerror"
)

const (
	changeTimeout = 3 * time.Second
	// unstartedTimeout is how long a joining controller waits for another one that was added before it.
	unstartedTimeout = 30 * time.Second
)

var errNoLeader = errors.New("neither the controllers in --controllers nor their peers lead the store")

// createOrJoin starts a member that has no log. Every member but the first joins
// as a learner, in a new cluster too, so an empty disk never has a vote.
func (m *Member) createOrJoin(ctx context.Context) (server *Server, err error) {
	startTime := time.Now()
	err = m.retryStartStep(ctx, "join the other controllers", func() error {
		statuses, err := m.pollBeforeStart(ctx, false)
		if err != nil {
			return err
		}
		if m.isFounder(statuses) {
			config := m.buildEtcdConfig(nil)
			config.InitialClusterToken = rand.Text()
			server, err = startEmptyServer(config)
			return err
		}
		leader := findLeader(statuses)
		if leader == nil {
			return errNoLeader
		}
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		response, err := m.newClient(leader.Address).AddLearner(ctx, connect.NewRequest(&controllerv1.AddLearnerRequest{
			StoreAddress:    m.config.StoreAddress,
			RemoveUnstarted: time.Since(startTime) > unstartedTimeout,
		}))
		if err == nil {
			server, err = startEmptyServer(m.buildEtcdConfig(response.Msg.Members))
		}
		return err
	})
	return server, err
}

// startEmptyServer first removes what an interrupted start may have left: a database without a log.
func startEmptyServer(config *embed.Config) (*Server, error) {
	if err := os.RemoveAll(config.Dir); err != nil {
		return nil, err
	}
	return startServer(config)
}

// isFounder reports whether this controller creates the store. That needs the
// answer of every initial controller, since an absent one may have the real store.
func (m *Member) isFounder(statuses map[string]*PeerStatus) bool {
	for _, name := range m.config.InitialNames {
		if statuses[name] == nil {
			return false
		}
	}
	for _, status := range statuses {
		if status.HasStore || len(status.State.GetMembers()) > 0 {
			return false
		}
	}
	return len(m.config.InitialNames) > 0 && m.config.InitialNames[0] == m.config.Name
}

func (m *Member) requestPromotion(ctx context.Context) error {
	leader := findLeader(m.PollPeers(ctx, false))
	if leader == nil {
		return errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	_, err := m.newClient(leader.Address).PromoteLearner(ctx, connect.NewRequest(&controllerv1.PromoteLearnerRequest{
		MemberId: uint64(m.server.Load().etcd.Server.MemberID()),
	}))
	return err
}

// changeMembers runs change with a current member list. Raft silently drops a
// change that overlaps another, hence the mutex.
func (m *Member) changeMembers(ctx context.Context, change func(context.Context, *etcdserver.EtcdServer) error) error {
	server := m.server.Load()
	if server == nil || !server.isReady() {
		return rpcerror.NewUnavailable("controller %q is still starting", m.config.Name)
	}
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if err := server.confirmQuorum(ctx); err != nil {
		return rpcerror.NewUnavailable("no majority of the controllers is reachable: %w", err)
	}
	return change(ctx, server.etcd.Server)
}

// AddLearner implements controllerv1connect.QuorumServiceHandler.
func (m *Member) AddLearner(ctx context.Context, request *connect.Request[controllerv1.AddLearnerRequest]) (*connect.Response[controllerv1.AddLearnerResponse], error) {
	name := node.GetCaller(ctx).Name
	err := m.changeMembers(ctx, func(ctx context.Context, etcd *etcdserver.EtcdServer) error {
		if err := m.checkCallerRemoval(ctx); err != nil {
			return err
		}
		var obsoleteIDs []uint64
		for _, member := range m.ListMembers() {
			// A starting etcd member asks the others for the member list, and two that
			// start together wait for each other until a timeout.
			isUnstarted := member.IsLearner && member.ClusterAddress == ""
			if isUnstarted && member.Name != name && !request.Msg.RemoveUnstarted {
				return rpcerror.NewUnavailable("controller %q is joining", member.Name)
			}
			if isUnstarted || member.Name == name {
				obsoleteIDs = append(obsoleteIDs, member.Id)
			}
		}
		for _, id := range obsoleteIDs {
			if id == uint64(etcd.MemberID()) {
				return rpcerror.NewFailedPrecondition("another running controller is named %q", name)
			}
			if _, err := etcd.RemoveMember(ctx, id); err != nil {
				return err
			}
		}
		slog.Info("adding a controller as a learner", "controller", name)
		_, err := etcd.AddMember(ctx, *membership.NewMemberAsLearner(name, formatURLs(request.Msg.StoreAddress), rand.Text(), nil))
		return err
	})
	return connect.NewResponse(&controllerv1.AddLearnerResponse{Members: m.ListMembers()}), err
}

// PromoteLearner implements controllerv1connect.QuorumServiceHandler.
func (m *Member) PromoteLearner(ctx context.Context, request *connect.Request[controllerv1.PromoteLearnerRequest]) (*connect.Response[controllerv1.PromoteLearnerResponse], error) {
	return connect.NewResponse(&controllerv1.PromoteLearnerResponse{}), m.changeMembers(ctx, func(ctx context.Context, etcd *etcdserver.EtcdServer) error {
		_, err := etcd.PromoteMember(ctx, request.Msg.MemberId)
		return err
	})
}
