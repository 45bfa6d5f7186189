package controller

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"cirrus.example/cirrus/api/controller/v1/controllerv1connect"
	"cirrus.example/cirrus/internal/cluster/health"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/access"
	"cirrus.example/cirrus/internal/controller/artifacts"
	"cirrus.example/cirrus/internal/controller/blobdisk"
	"cirrus.example/cirrus/internal/controller/bucket"
	"cirrus.example/cirrus/internal/controller/catalog"
	"cirrus.example/cirrus/internal/controller/clusterapi"
	"cirrus.example/cirrus/internal/controller/console"
	"cirrus.example/cirrus/internal/controller/deploy"
	"cirrus.example/cirrus/internal/controller/domains"
	"cirrus.example/cirrus/internal/controller/events"
	"cirrus.example/cirrus/internal/controller/feed"
	"cirrus.example/cirrus/internal/controller/hostpool"
	"cirrus.example/cirrus/internal/controller/nodes"
	"cirrus.example/cirrus/internal/controller/publicapi"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/relocation"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/usage"
	"cirrus.example/cirrus/internal/model/apiheader"
)

// newComponents returns the API server, whose fields are the components. None of them runs yet.
func (c *controller) newComponents(ctx context.Context, s *store.Store) (_ *publicapi.Server, err error) {
	services, hosts := catalog.New(s), hostpool.New(s, c.config.Identity)
	storage := artifacts.Config{Identity: c.config.Identity, Store: s, Catalog: services, ListMembers: c.member.ListMembers, GarbageRetention: c.config.GarbageRetention}
	storage.ConfirmStore = c.member.ConfirmStore
	if storage.Disk, err = blobdisk.Open(c.config.DataDir, c.config.ReservedDiskBytes); err != nil {
		return nil, err
	}
	if c.config.Bucket.URL != "" {
		if storage.Bucket, err = bucket.Open(c.config.Bucket, c.credentials.Fingerprint); err != nil {
			return nil, fmt.Errorf("--artifact-bucket: %w", err)
		}
		c.health.addCheck(health.StartMonitor(ctx, storage.Bucket.NewProbe(c.config.Name)).GetError)
	}
	artifacts := artifacts.New(storage)
	c.health.addCheck(artifacts.CheckCopies)
	c.health.addCheck(artifacts.CheckBucketFlag)
	ledger := usage.NewLedger(s)
	deployer := deploy.New(deploy.Config{
		Store: s, Catalog: services, Repository: artifacts, Hosts: hosts, Usage: ledger,
		DataKey: c.credentials.DataKey, HashKey: c.credentials.HashKey, Metrics: c.metrics,
		ListOutdatedControllers: c.member.ListOutdatedMembers,
	})
	announcer := &relocation.Announcer{Store: s, Identity: c.config.Identity, ListControllers: c.member.ListAddresses}
	return &publicapi.Server{
		Announcer:    announcer,
		Barrier:      quorum.NewBarrier(c.member, s),
		Manager:      access.NewManager(s, services, c.credentials),
		Store:        s,
		Catalog:      services,
		Credentials:  c.credentials,
		Deployer:     deployer,
		Domains:      domains.NewRegistry(s, c.credentials.DataKey, deployer.PushRecord),
		Hosts:        hosts,
		Members:      nodes.New(s, nodes.Config{Identity: c.config.Identity, ListPeers: c.member.ListPeerAddresses, CheckRegistration: announcer.CheckRegistration, ListFailedRebuilds: hosts.ListFailedRebuilds, CountRouterSessions: hosts.CountRouterSessions, IsUpgradeComplete: c.member.IsUpgradeComplete, Metrics: c.metrics}),
		Quorum:       c.member,
		Repository:   artifacts,
		Usage:        ledger,
		PublicScheme: c.config.PublicScheme,
		PublicPort:   c.config.PublicPort,
	}, nil
}

// registerHandlers starts serving the components, and returns their background loops.
func (c *controller) registerHandlers(parts *publicapi.Server) []func(context.Context) error {
	hub := feed.NewHub(parts.Store, parts.Domains.DecryptRecord, c.member.ListAddresses)
	clusterServer := &clusterapi.Server{
		AcmeStorage: domains.NewAcmeStorage(parts.Store, c.credentials.DataKey),
		Store:       parts.Store,
		Credentials: c.credentials,
		Announcer:   parts.Announcer,
		Hub:         hub,
		Deployer:    parts.Deployer,
		Repository:  parts.Repository,
		Usage:       parts.Usage,
	}
	clusterMux, apiMux := http.NewServeMux(), http.NewServeMux()
	clusterServer.Register(clusterMux)
	parts.Members.Register(clusterMux)
	path, handler := controllerv1connect.NewRepositoryServiceHandler(parts.Repository)
	clusterMux.Handle(path, node.RequireRole(handler, pki.RoleController))
	parts.Register(apiMux)
	apiMux.Handle("/", console.Handler())
	c.clusterRPCs.mux.Store(clusterMux)
	c.api.mux.Store(apiMux)

	c.registerGauge("services", "Number of deployed services.", func() int { return parts.Catalog.CountServices("") })
	c.registerGauge("feed_subscribers", "Hosts and routers that follow this controller.", hub.CountSubscribers)
	c.registerGauge("incomplete_artifacts", "Artifacts that the last repair could not complete on this disk.", parts.Repository.CountIncomplete)
	c.registerGauge("store_revision", "Store revision that this controller has applied.", func() int { return int(parts.Store.GetRevision()) })
	c.metrics.MustRegister(nodeCollector{parts.Store}, node.DomainExpiryCollector((&domains.ExpiryReader{Store: parts.Store}).ListEarliest))
	return []func(context.Context) error{
		(&events.ControllerWatcher{Store: parts.Store, Member: c.member}).Run,
		func(ctx context.Context) error { return events.RunTrimming(ctx, parts.Store) },
		hub.Run, parts.Announcer.Run, parts.Barrier.Run, parts.Members.Run, parts.Repository.Run, parts.Domains.MigrateDomainLists,
		func(ctx context.Context) error { return c.runTombstoneExpiry(ctx, parts) },
	}
}

func (c *controller) registerGauge(name, help string, read func() int) {
	options := prometheus.GaugeOpts{Name: "cirrus_controller_" + name, Help: help}
	c.metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(read()) }))
}

// deferredHandler answers "unavailable" until it has a mux, and while the disk is unusable,
// so that clients move to another controller at once.
type deferredHandler struct {
	mux atomic.Pointer[http.ServeMux]
	// diskHealth is set before mux.
	diskHealth *health.Monitor
}

func (h *deferredHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	mux, err := h.mux.Load(), errStarting
	if mux != nil {
		err = h.diskHealth.GetError()
	}
	if err == nil {
		mux.ServeHTTP(w, r)
		return
	}
	w.Header().Set(apiheader.Delivery, apiheader.DeliveryNone)
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, err))
}
