// Package nodes is the controller's I/O shell around packages membership and
// placement. Every controller registers nodes and renews their leases. The
// leader also runs the failure detector and places the shards.
package nodes

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/api/membership/v1/membershipv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/peer"
)

// Config configures a Service.
type Config struct {
	Identity *pki.Identity
	// ListPeers returns the cluster addresses of the other controllers.
	ListPeers func() []string
	// CheckRegistration, if set, returns an error while the named host must not register.
	CheckRegistration func(hostName string) error
	// ListFailedRebuilds, if set, returns the services whose files the named host lacks. A nil response lists none.
	ListFailedRebuilds func(ctx context.Context, hostName string) (*hostv1.ListFailedRebuildsResponse, error)
	// CountRouterSessions, if set, returns the number of sessions between a host and a router.
	CountRouterSessions func(ctx context.Context, hostName, routerName string) (int, error)
	// IsUpgradeComplete, if set, reports whether every controller runs this release.
	IsUpgradeComplete func(context.Context) bool
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Timing defaults to membership.DefaultTiming.
	Timing membership.Timing
}

// Service is one controller's part of the membership protocol.
type Service struct {
	config     Config
	store      *store.Store
	reads      *readBatcher
	nodes      *nodeWriter
	heartbeats heartbeatTable
	// placementSignal wakes the placement loop, and hasShardChanged tells it that a plan is due.
	placementSignal chan struct{}
	hasShardChanged atomic.Bool

	renewalCount    prometheus.Counter
	transitionCount *prometheus.CounterVec
	homeMoveCount   prometheus.Counter
}

// New returns a Service. Its handlers answer only while Run runs.
func New(records *store.Store, config Config) *Service {
	config.Timing = cmp.Or(config.Timing, membership.DefaultTiming())
	metrics := promauto.With(config.Metrics)
	s := &Service{
		config:          config,
		store:           records,
		reads:           newReadBatcher(records.Sync),
		nodes:           newNodeWriter(records),
		placementSignal: make(chan struct{}, 1),
		renewalCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_controller_lease_renewals_total", Help: "Lease renewals that this controller received.",
		}),
		transitionCount: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "cirrus_controller_node_transitions_total", Help: "Nodes that this controller's failure detector moved to a state.",
		}, []string{"state"}),
		homeMoveCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_controller_home_moves_total", Help: "Shards to which this controller gave a new home.",
		}),
	}
	s.observePlacementInputs()
	return s
}

// Register adds the service to the mux of the controller's cluster listener.
func (s *Service) Register(mux *http.ServeMux) {
	_, handler := membershipv1connect.NewMembershipServiceHandler(s, peer.HandlerOptions)
	mux.Handle(membershipv1connect.MembershipServiceRenewProcedure, node.RequireRole(handler, pki.RoleHost, pki.RoleRouter))
	mux.Handle(membershipv1connect.MembershipServiceConfirmReplicasProcedure, node.RequireRole(RejectRemovedCallers(s.store, handler), pki.RoleHost))
	mux.Handle(membershipv1connect.MembershipServiceListHeartbeatsProcedure, node.RequireRole(handler, pki.RoleController))
}

// RejectRemovedCallers answers node.ErrRemoved to the nodes that an operator has removed.
func RejectRemovedCallers(records *store.Store, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if caller := node.GetCaller(r.Context()); records.IsRemoved(caller.Name, caller.JoinTime) {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodePermissionDenied, node.ErrRemoved))
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// Run does the background work until ctx ends. It fails only for invalid timeouts.
func (s *Service) Run(ctx context.Context) error {
	if err := s.config.Timing.Validate(); err != nil {
		return err
	}
	var batchers sync.WaitGroup
	defer batchers.Wait()
	batchers.Go(func() { s.reads.run(ctx) })
	batchers.Go(func() { s.nodes.run(ctx) })
	for s.waitForLeadership(ctx, true) {
		termContext, endTerm := context.WithCancel(ctx)
		var loops sync.WaitGroup
		loops.Go(func() { newDetectorLoop(s).run(termContext) })
		loops.Go(func() { newPlacementLoop(s).run(termContext) })
		loops.Go(func() { s.runExpiry(termContext) })
		s.waitForLeadership(ctx, false)
		endTerm()
		loops.Wait()
	}
	return nil
}

// waitForLeadership returns once IsLeader equals isLeader, and false if ctx has ended.
func (s *Service) waitForLeadership(ctx context.Context, isLeader bool) bool {
	for ctx.Err() == nil && s.store.IsLeader() != isLeader {
		waitForTimeout(ctx, s.config.Timing.InspectInterval/2)
	}
	return ctx.Err() == nil
}

// waitForTimeout returns false if ctx has ended.
func waitForTimeout(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return ctx.Err() == nil
}

// convertError gives the code Unavailable to an error of the store.
func convertError(err error) error {
	if _, hasCode := errors.AsType[*connect.Error](err); hasCode || err == nil {
		return err
	}
	return connect.NewError(connect.CodeUnavailable, err)
}
