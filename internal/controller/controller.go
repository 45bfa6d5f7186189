// Package controller runs the controller role. It starts the store, connects the
// components in its subpackages, and serves them on the cluster and API listeners.
package controller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/api/controller/v1/controllerv1connect"
	"cirrus.example/cirrus/internal/cluster/health"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/renewal"
	"cirrus.example/cirrus/internal/controller/credentials"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/version"
)

const (
	creationInterval      = 10 * time.Millisecond
	publicationRetryDelay = 250 * time.Millisecond
	// removalResponseDelay lets a removed controller answer the call that removed it before it exits.
	removalResponseDelay = 3 * time.Second
)

var errStarting = errors.New("the controller is starting, or waiting for the other controllers")

// controller holds what exists before the store has started.
type controller struct {
	config      Config
	credentials *credentials.Credentials
	member      *quorum.Member
	metrics     *prometheus.Registry
	clusterRPCs deferredHandler
	api         deferredHandler
	health      healthChecks
	// apiURL is empty unless the cluster's authority signs the API's certificate, which then names its host.
	apiURL string
	// readyStore is nil until the API is served.
	readyStore atomic.Pointer[store.Store]
}

// runOnce runs a controller until ctx ends or a component fails.
func runOnce(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	secrets, err := credentials.Load(config.DataDir)
	if err != nil {
		return err
	}
	c := &controller{config: config, credentials: secrets, metrics: config.NewRegistry()}
	c.registerAPICertificate()
	clusterListener, err := net.Listen("tcp", config.ClusterListen)
	if err != nil {
		return fmt.Errorf("--cluster-listen: %w", err)
	}
	defer clusterListener.Close()
	apiListener, err := c.listenForAPI()
	if err != nil {
		return err
	}
	defer apiListener.Close()
	quorumConfig, err := config.buildQuorumConfig(config.Advertise(clusterListener.Addr()))
	if err != nil {
		return err
	}
	c.member = quorum.NewMember(quorumConfig)
	if err := c.serve(ctx, clusterListener, apiListener); ctx.Err() == nil {
		return err
	}
	return nil
}

func (c *controller) listenForAPI() (net.Listener, error) {
	listener, err := net.Listen("tcp", c.config.APIListen)
	if err != nil {
		return nil, fmt.Errorf("--api-listen: %w", err)
	}
	address := listener.Addr().(*net.TCPAddr).IP
	if c.config.APIPlaintext || (address.IsLoopback() && c.config.APICertificateFile == "") {
		return listener, nil
	}
	hosts := []string{c.config.AdvertiseHost, address.String(), "localhost", "127.0.0.1"}
	tlsConfig, err := c.credentials.NewAPITLSConfig(hosts, c.config.APICertificateFile, c.config.APIKeyFile)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	if c.config.APICertificateFile == "" {
		c.apiURL = "https://" + c.config.Advertise(listener.Addr())
	}
	return tls.NewListener(listener, tlsConfig), nil
}

func (c *controller) serve(ctx context.Context, clusterListener, apiListener net.Listener) error {
	mux := http.NewServeMux()
	path, handler := controllerv1connect.NewQuorumServiceHandler(quorumService{c.member, c.checkHealth})
	mux.Handle(path, node.RequireRole(handler, pki.RoleController))
	c.member.RegisterProgressService(mux)
	mux.Handle("/", &c.clusterRPCs)
	signOwnKey := func(_ context.Context, publicKey []byte) ([]byte, error) {
		return c.credentials.SignNodeKey(c.config.Identity.Peer, publicKey)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return node.ServeRPC(ctx, clusterListener, c.config.Identity, mux) })
	group.Go(func() error { return node.ServeAPI(ctx, apiListener, &c.api) })
	group.Go(func() error { return c.config.ServeAdmin(ctx, c.metrics, c.checkReady) })
	group.Go(func() error { return renewal.Run(ctx, c.config.Identity, signOwnKey) })
	group.Go(func() error { return c.runStore(ctx) })
	return group.Wait()
}

// runStore starts the store, and runs everything that depends on it.
func (c *controller) runStore(ctx context.Context) error {
	diskHealth := health.StartMonitor(ctx, health.NewDiskProbe(c.config.DataDir))
	c.api.diskHealth, c.clusterRPCs.diskHealth = diskHealth, diskHealth
	c.health.addCheck(diskHealth.GetError)
	c.health.addCheck(c.member.GetStartError)
	c.health.addCheck(c.member.CheckRemoval)
	// Unlike diskHealth, a full disk refuses no call: clients and nodes can still read.
	c.health.addCheck(health.StartMonitor(ctx, health.NewFreeSpaceProbe(c.config.DataDir)).GetError)
	server, err := c.member.Start(ctx)
	if err != nil {
		return err
	}
	err = useStore(ctx, server, func(s *store.Store) error {
		c.member.SetStore(s)
		group, ctx := errgroup.WithContext(ctx)
		c.startStoreMaintenance(ctx, group, server, s)
		group.Go(func() error { return c.member.Run(ctx) })
		group.Go(func() error { return c.member.CompleteRemovals(ctx) })
		group.Go(func() error { return c.startComponents(ctx, group, server, s) })
		return group.Wait()
	})
	if ctx.Err() != nil || !c.member.IsRemoved() {
		return err
	}
	c.readyStore.Store(nil)
	c.api.mux.Store(nil)
	c.clusterRPCs.mux.Store(nil)
	time.Sleep(removalResponseDelay)
	return node.ErrRemoved
}

// useStore calls use with the store of server, and then closes both.
func useStore(ctx context.Context, server *quorum.Server, use func(*store.Store) error) error {
	defer server.Close()
	s, err := store.Open(ctx, server.Client, server.IsLeader)
	if err != nil {
		return err
	}
	defer s.Close()
	return use(s)
}

func (c *controller) startComponents(ctx context.Context, group *errgroup.Group, server *quorum.Server, s *store.Store) error {
	if err := c.member.StoreUnverifiedStart(ctx); err != nil {
		return err
	}
	parts, err := c.newComponents(ctx, s)
	if err != nil {
		return err
	}
	// A voter counts as a copy of every artifact, so a learner fetches them first.
	if server.IsLearner() {
		if err := parts.Repository.WaitForCopies(ctx); err != nil {
			return err
		}
	}
	if err := c.member.Promote(ctx); err != nil {
		return err
	}
	if err := c.waitForCluster(ctx, s); err != nil {
		return err
	}
	for _, run := range c.registerHandlers(parts) {
		group.Go(func() error { return run(ctx) })
	}
	group.Go(func() error { return c.publishAPIURL(ctx, s) })
	c.readyStore.Store(s)
	slog.Info("controller is ready", "api", c.config.APIListen, "store_revision", s.GetRevision())
	return nil
}

// publishAPIURL stores the URL that the other controllers announce to clients, and the join time that a removal revokes.
func (c *controller) publishAPIURL(ctx context.Context, s *store.Store) error {
	for ctx.Err() == nil {
		if stored := s.Controllers.Get(c.config.Name); stored.GetApiUrl() == c.apiURL && stored.GetJoinTimeUnixMicros() == c.config.Identity.JoinTime {
			break
		}
		txn := s.Begin()
		s.Controllers.Put(txn, c.config.Name, &controllerv1.ControllerRecord{ApiUrl: c.apiURL, JoinTimeUnixMicros: c.config.Identity.JoinTime})
		if _, err := txn.Commit(ctx); err != nil {
			time.Sleep(publicationRetryDelay)
		}
	}
	return ctx.Err()
}

// waitForCluster creates the cluster record once every initial controller is a
// voter, so that no deploy is acknowledged with fewer copies than intended.
func (c *controller) waitForCluster(ctx context.Context, s *store.Store) error {
	for s.Cluster.Get(store.SingletonKey) == nil {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if quorum.CountVoters(c.member.ListMembers()) < len(c.config.InitialCluster) ||
			s.CreateCluster(ctx, cmp.Or(c.config.Domain, DefaultDomain), cmp.Or(c.config.ShardCount, DefaultShardCount)) != nil {
			time.Sleep(creationInterval)
		}
	}
	cluster := s.Cluster.Get(store.SingletonKey)
	initialShardCount := naming.GetShardLayout(cluster).InitialCount
	switch {
	case cluster.FormatVersion < store.InitialFormatVersion || cluster.FormatVersion > version.StoreFormat:
		return fmt.Errorf("the store has format version %d; this build reads versions %d to %d",
			cluster.FormatVersion, store.InitialFormatVersion, version.StoreFormat)
	case cmp.Or(c.config.Domain, cluster.Domain) != cluster.Domain:
		return fmt.Errorf("--domain %q differs from %q, with which the cluster was created", c.config.Domain, cluster.Domain)
	case cmp.Or(c.config.ShardCount, initialShardCount) != initialShardCount:
		return fmt.Errorf("--shards %d differs from %d, with which the cluster was created", c.config.ShardCount, initialShardCount)
	}
	return nil
}
