// Package controllertest has a simulated host for tests and benchmarks of the controllers.
package controllertest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership/agent"
)

// NewLoopbackIP returns a random loopback address, on which a node can keep fixed
// ports across restarts while other tests run.
func NewLoopbackIP() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
}

// Hooks let a test change a host's behavior. Each may be nil.
type Hooks struct {
	// OnShard runs inside the follower's Apply.
	OnShard func(host *Host, shard *clusterv1.ShardRecord)
	OnBuild func(ctx context.Context, request *hostv1.BuildSnapshotRequest) (*hostv1.BuildFailure, error)
	OnApply func(ctx context.Context) error
	// OnReplicate runs for each snapshot that host is asked to copy, and returns the error of that call.
	OnReplicate func(host *Host) error
	// OnListFailedRebuilds returns the error of that call.
	OnListFailedRebuilds func() error
	// DescribeStart returns the start decision of a build.
	DescribeStart func(spec *hostv1.BootSpec) *hostv1.StartDecision
}

// Host registers, renews its lease and follows its feed with the production code.
// It has no gate and no instances, and it reports that every snapshot exists.
type Host struct {
	hostv1connect.UnimplementedHostServiceHandler
	Config   node.Config
	Client   *clusterclient.Client
	Follower *clusterclient.Follower
	Agent    *agent.Agent
	// Stop ends the host without deregistering it, as a crash does.
	Stop func()

	hooks       Hooks
	incarnation atomic.Int64

	mutex    sync.Mutex
	services map[string]*clusterv1.ServiceRecord
}

// StartHost runs a host until the test ends. config needs Identity, DataDir and Controllers.
func StartHost(t testing.TB, config node.Config, hooks Hooks) *Host {
	config.Name, config.Machine = config.Identity.Name, config.Identity.Name
	listener, err := net.Listen("tcp", NewLoopbackIP()+":0")
	require.NoError(t, err)
	h := &Host{Config: config, hooks: hooks, services: map[string]*clusterv1.ServiceRecord{}}
	h.Client = clusterclient.NewForNode(config)
	h.Follower = clusterclient.NewFollower(h.Client, clusterclient.FollowerConfig{HostName: config.Name, Apply: h.applyUpdate})
	h.Agent, err = agent.New(agent.Config{
		Node: config, ClusterAddress: listener.Addr().String(), SessionAddress: listener.Addr().String(),
		OnStatus: func(status agent.Status) { h.incarnation.Store(status.Incarnation) },
	})
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.Handle(hostv1connect.NewHostServiceHandler(h))
	h.Client.RegisterRecoveryServices(mux, pki.RoleHost)

	ctx, cancel := context.WithCancel(context.Background())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return node.ServeRPC(ctx, listener, config.Identity, mux) })
	group.Go(func() error { return h.Follower.Run(ctx) })
	group.Go(func() error { return h.Agent.Run(ctx) })
	h.Stop = sync.OnceFunc(func() {
		cancel()
		if err := group.Wait(); err != nil {
			t.Logf("host %s exited: %v", config.Name, err)
		}
		h.Client.Close()
	})
	t.Cleanup(h.Stop)
	return h
}

func (h *Host) applyUpdate(update *clusterclient.Update) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, service := range update.Services {
		h.services[service.Key] = service
	}
	for _, key := range update.DroppedServices {
		delete(h.services, key)
	}
	for _, shard := range update.Shards {
		if slices.Contains(shard.Joining, h.Config.Name) {
			h.Agent.ConfirmReplica(shard.Index)
		}
		if h.hooks.OnShard != nil {
			h.hooks.OnShard(h, shard)
		}
	}
}

// WaitUntilReady returns nil once the host has a lease and its records.
func (h *Host) WaitUntilReady(ctx context.Context) error {
	select {
	case <-h.Agent.Registered():
		return h.Follower.WaitForRevision(ctx, h.incarnation.Load())
	case <-ctx.Done():
		return errors.Join(fmt.Errorf("host %s has not registered", h.Config.Name), ctx.Err())
	}
}

// GetService returns the host's record of a service, or nil.
func (h *Host) GetService(key string) *clusterv1.ServiceRecord {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.services[key]
}

// CountServices returns the number of records in the host's scope.
func (h *Host) CountServices() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.services)
}

// BuildSnapshot calls Hooks.OnBuild.
func (h *Host) BuildSnapshot(ctx context.Context, request *connect.Request[hostv1.BuildSnapshotRequest]) (_ *connect.Response[hostv1.BuildSnapshotResponse], err error) {
	response := &hostv1.BuildSnapshotResponse{}
	if h.hooks.DescribeStart != nil {
		response.Start = h.hooks.DescribeStart(request.Msg.Spec)
	}
	if h.hooks.OnBuild != nil {
		response.Failure, err = h.hooks.OnBuild(ctx, request.Msg)
	}
	return connect.NewResponse(response), err
}

// ReplicateSnapshot calls Hooks.OnReplicate.
func (h *Host) ReplicateSnapshot(context.Context, *connect.Request[hostv1.ReplicateSnapshotRequest]) (*connect.Response[hostv1.ReplicateSnapshotResponse], error) {
	var err error
	if h.hooks.OnReplicate != nil {
		err = h.hooks.OnReplicate(h)
	}
	return connect.NewResponse(&hostv1.ReplicateSnapshotResponse{}), err
}

// ApplyRecord calls Hooks.OnApply, and then applies the record.
func (h *Host) ApplyRecord(ctx context.Context, request *connect.Request[hostv1.ApplyRecordRequest]) (*connect.Response[hostv1.ApplyRecordResponse], error) {
	record := &clusterv1.ServiceRecord{}
	err := proto.Unmarshal(request.Msg.Record, record)
	if err == nil && h.hooks.OnApply != nil {
		err = h.hooks.OnApply(ctx)
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&hostv1.ApplyRecordResponse{}), h.Follower.ApplyService(ctx, request.Msg.ClusterId, record)
}

// ListFailedRebuilds implements hostv1connect.HostServiceHandler.
func (h *Host) ListFailedRebuilds(
	context.Context, *connect.Request[hostv1.ListFailedRebuildsRequest],
) (_ *connect.Response[hostv1.ListFailedRebuildsResponse], err error) {
	if h.hooks.OnListFailedRebuilds != nil {
		err = h.hooks.OnListFailedRebuilds()
	}
	return connect.NewResponse(&hostv1.ListFailedRebuildsResponse{}), err
}
