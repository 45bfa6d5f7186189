package nodes

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/agent"
	"cirrus.example/cirrus/internal/membership/wire"
)

const testShardCount = 24

// shortTiming is five times as fast as the default.
var shortTiming = membership.Timing{
	RenewInterval: 200 * time.Millisecond, AdmissionLease: time.Second, SurvivalTimeout: 6 * time.Second, SuspectTimeout: 500 * time.Millisecond,
	InspectInterval: 40 * time.Millisecond, SessionTimeout: 2 * time.Second, WitnessReplaceTimeout: time.Second,
}

// testCluster runs a Service on a real store, and real agents over mTLS on loopback.
type testCluster struct {
	t               testing.TB
	timing          membership.Timing
	store           *store.Store
	issueIdentity   func(pki.Role, string) *pki.Identity
	address         string
	service         *Service
	stopController  func()
	startedAt       time.Time
	nodesByName     sync.Map
	shardWriteCount atomic.Int64
	isCopyingPaused atomic.Bool
}

type testNode struct {
	*agent.Agent
	config node.Config
	status atomic.Pointer[agent.Status]
	stop   func()
}

func startTestCluster(t testing.TB, timing membership.Timing, shardCount uint32) *testCluster {
	c := &testCluster{t: t, timing: timing, store: storetest.Open(t), issueIdentity: pkitest.NewIssuer(t), startedAt: time.Now()}
	storetest.Put(t, c.store, c.store.Cluster, store.SingletonKey, &clusterv1.ClusterRecord{ShardCount: shardCount})
	identity := c.issueIdentity(pki.RoleController, "controller")
	mux := http.NewServeMux()
	c.service = New(c.store, Config{Identity: identity, Timing: timing, ListPeers: func() []string { return nil }})
	c.service.Register(mux)
	c.address = c.serveRPC(identity, mux)
	c.stopController = c.startTask(c.service.Run)
	// Every replica catches up at once, unless isCopyingPaused is set.
	c.store.Shards.Observe(func(_ string, _, shard *clusterv1.ShardRecord) {
		c.shardWriteCount.Add(1)
		for _, name := range shard.Joining {
			if host, _ := c.nodesByName.Load(name); !c.isCopyingPaused.Load() {
				host.(*testNode).ConfirmReplica(shard.Index)
			}
		}
	})
	return c
}

func (c *testCluster) startTask(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var task sync.WaitGroup
	task.Go(func() { assert.NoError(c.t, run(ctx)) })
	stop = func() { cancel(); task.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func (c *testCluster) serveRPC(identity *pki.Identity, mux *http.ServeMux) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	c.startTask(func(ctx context.Context) error { return node.ServeRPC(ctx, listener, identity, mux) })
	return listener.Addr().String()
}

func (c *testCluster) buildNodeConfig(role pki.Role, name string) node.Config {
	return node.Config{Name: name, Machine: name, DataDir: c.t.TempDir(), Controllers: []string{c.address}, Identity: c.issueIdentity(role, name)}
}

// startNode starts a host, or a router that reports one open request on every host.
func (c *testCluster) startNode(config node.Config) *testNode {
	started := &testNode{config: config}
	started.status.Store(&agent.Status{})
	mux := http.NewServeMux()
	var err error
	started.Agent, err = agent.New(agent.Config{
		Node: config, ClusterAddress: c.serveRPC(config.Identity, mux), Timing: c.timing,
		ReadClock: func() time.Duration { return time.Since(c.startedAt) },
		OnStatus:  func(status agent.Status) { started.status.Store(&status) },
	})
	require.NoError(c.t, err)
	if config.Identity.Role == pki.RoleRouter {
		started.NewWitness(func(_ context.Context, hostNames []string) (map[string]map[string]uint32, error) {
			counts := map[string]map[string]uint32{}
			for _, hostName := range hostNames {
				counts[hostName] = map[string]uint32{"chat": 1}
			}
			return counts, nil
		}).Register(mux)
	}
	c.nodesByName.Store(config.Name, started)
	started.stop = c.startTask(started.Run)
	return started
}

func (c *testCluster) startNodes(role pki.Role, count int) []*testNode {
	var nodes []*testNode
	for index := range count {
		started := c.startNode(c.buildNodeConfig(role, fmt.Sprint(role, "-", index)))
		c.waitUntil("the node is registered", func() bool { return started.status.Load().Incarnation != 0 })
		nodes = append(nodes, started)
	}
	return nodes
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 10*time.Millisecond, description)
}

func (c *testCluster) getRecord(name string) membership.Record {
	return wire.DecodeRecord(c.store.Nodes.Get(name))
}

func (c *testCluster) countHomes(name string) int {
	return len(slices.DeleteFunc(c.store.Shards.List(), func(shard *clusterv1.ShardRecord) bool { return shard.Home != name }))
}

func (c *testCluster) waitForWitnesses(count int) {
	c.waitUntil("the witness set is complete", func() bool {
		return len(c.store.Witnesses.Get(store.SingletonKey).GetCurrent().GetMembers()) == count
	})
}

func TestSilentHostLosesItsHomesAndReturnsWithNewIncarnation(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, shortTiming, testShardCount)
	c.startNodes(pki.RoleRouter, 2)
	first := c.startNode(c.buildNodeConfig(pki.RoleHost, "first"))
	c.waitUntil("the first host has all homes", func() bool { return c.countHomes("first") == testShardCount })
	initialEpoch := c.store.Shards.List()[0].Epoch
	c.startNodes(pki.RoleHost, 3)
	c.waitUntil("later hosts get homes", func() bool { return c.countHomes("first") <= testShardCount/2 })

	first.stop()
	c.waitUntil("the routers have reported", func() bool { return c.getRecord("first").OpenRequests["chat"] == 2 })
	c.waitUntil("the homes have moved", func() bool { return c.countHomes("first") == 0 })
	for _, shard := range c.store.Shards.List() {
		require.Greater(t, shard.Epoch, initialEpoch)
	}
	c.waitUntil("the host is dead", func() bool { return c.getRecord("first").State == membership.Dead })

	restarted := c.startNode(first.config)
	c.waitUntil("the host is registered again", func() bool { return restarted.status.Load().Incarnation > first.status.Load().Incarnation })
}

func TestWitnessesRenewLeasesWhileTheControllerHangs(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, shortTiming, testShardCount)
	c.startNodes(pki.RoleRouter, 3)
	c.waitForWitnesses(3)
	host := c.startNodes(pki.RoleHost, 1)[0]
	c.stopController()
	expectedDeadline := time.Since(c.startedAt) + 3*c.timing.AdmissionLease
	c.waitUntil("the lease is renewed", func() bool { return host.status.Load().AdmissionDeadline > expectedDeadline })
}

func TestDrainSurvivesRestartUntilItIsUndone(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, membership.DefaultTiming(), testShardCount)
	host := c.startNodes(pki.RoleHost, 2)[0]
	require.NoError(t, c.service.DrainNode(t.Context(), "host-0", true, 0))
	c.waitUntil("the homes have moved", func() bool { return c.countHomes("host-1") == testShardCount })

	host.stop()
	host = c.startNode(host.config)
	c.waitUntil("the new process drains", func() bool { return host.status.Load().Draining })
	require.NoError(t, c.service.DrainNode(t.Context(), "host-0", false, 0))
	c.waitUntil("the homes are balanced", func() bool { return c.countHomes("host-0") == testShardCount/2 })

	require.Equal(t, connect.CodeNotFound, connect.CodeOf(c.service.DrainNode(t.Context(), "unknown", true, 0)))
}

func TestRemovalWaitsForTheRunningHostToDeregister(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, membership.DefaultTiming(), testShardCount)
	host := c.startNodes(pki.RoleHost, 2)[0]
	result := make(chan error, 1)
	go func() { result <- c.service.RemoveNode(t.Context(), "host-0", false, 0) }()
	<-host.RemovalRequested()
	require.NotEqual(t, membership.Removed, c.getRecord("host-0").State)

	c.waitUntil("the host is deregistered", func() bool { return host.Deregister(t.Context()) == nil })
	require.Zero(t, host.status.Load().AdmissionDeadline)
	require.NoError(t, <-result)
	c.waitUntil("no shard names the host", func() bool {
		return c.countHomes("host-1") == testShardCount && !slices.ContainsFunc(c.store.Shards.List(), func(shard *clusterv1.ShardRecord) bool {
			return slices.Contains(slices.Concat(shard.Replicas, shard.Holders), "host-0")
		})
	})
}
