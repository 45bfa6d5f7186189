// Package router is the router role: it accepts client connections and relays
// each request to a host that grants it a lease.
//
// A request passes through ingress, then http1server or http2server, then
// dispatch. Package rewrite rewrites its head, routing finds its hosts, policy
// chooses among them, and activator bounds it while it waits.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/listenerid"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership/agent"
	"cirrus.example/cirrus/internal/router/accesslog"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/certificates"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/ingress"
	"cirrus.example/cirrus/internal/router/policy"
	"cirrus.example/cirrus/internal/router/refusals"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/internal/util/gcpacer"
	"cirrus.example/cirrus/internal/util/version"
)

const tableFileName = "routing-table"

// router holds the parts of one running router.
type router struct {
	config       Config
	metrics      *prometheus.Registry
	controllers  *clusterclient.Client
	agent        *agent.Agent
	witness      *agent.Witness
	table        routing.Table
	acmeStorage  *certificates.ClusterStorage
	certificates *certificates.Store
	domains      *domainChecker
	hostClients  *hostClients
	refusals     *refusals.Collector
	ingress      ingress.Config
	pinReleaser  pinReleaser

	tableLoaded chan struct{}
	// isDrainRequested follows `cirrus node drain`; statusSignal reports that it may have changed.
	isDrainRequested atomic.Bool
	statusSignal     chan struct{}
	isAccepting      atomic.Bool
	// grantTime is when the controllers last renewed the router's membership.
	grantTime atomic.Pointer[time.Time]
}

// Run serves until ctx ends, and then drains unless node.ShouldDrain is false.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	gcpacer.Start(gcpacer.NodeHeadroomPerCPU)
	listeners, err := ingress.Listen(config.Listen, config.TLSListen)
	if err != nil {
		return err
	}
	defer listeners.Close()
	clusterListener, err := net.Listen("tcp", config.ClusterListen)
	if err != nil {
		return fmt.Errorf("--cluster-listen: %w", err)
	}
	defer clusterListener.Close()

	r := &router{
		config:       config,
		metrics:      config.NewRegistry(),
		controllers:  clusterclient.NewForNode(config.Config),
		tableLoaded:  make(chan struct{}),
		statusSignal: make(chan struct{}, 1),
	}
	if err := r.createAgent(clusterListener.Addr(), listeners); err != nil {
		return err
	}
	r.acmeStorage = certificates.NewClusterStorage(r.controllers, filepath.Join(config.DataDir, "acme"))
	r.certificates, err = certificates.NewStore(config.Certificates, &r.table, r.acmeStorage, listeners.TLS)
	if err != nil {
		return err
	}
	defer r.certificates.Close()
	for path, getExpiry := range r.certificates.ListFileExpiries() {
		r.metrics.MustRegister(node.NewFileExpiryMetric(path, getExpiry))
	}
	r.metrics.MustRegister(node.DomainExpiryCollector(r.certificates.ListFailedRenewals))
	r.hostClients, r.refusals = &hostClients{identity: config.Identity}, refusals.NewCollector(r.metrics)
	r.domains = &domainChecker{table: &r.table, hosts: r.hostClients}
	r.certificates.RefreshDomain = r.domains.refreshDomain
	accessLog, closeAccessLog, err := r.openAccessLog()
	if err != nil {
		return err
	}
	defer closeAccessLog()
	if err := r.startLoops(r.certificates.BuildTLSConfig(), accessLog); err != nil {
		return err
	}
	defer r.ingress.Loops.Close()
	return r.runTasks(ctx, listeners, clusterListener)
}

func (r *router) createAgent(clusterAddress net.Addr, listeners ingress.Listeners) (err error) {
	var tlsAddress string
	if listeners.TLS != nil {
		tlsAddress = r.config.Advertise(listeners.TLS.Addr())
	}
	r.agent, err = agent.New(agent.Config{
		Node:             r.config.Config,
		Controllers:      r.controllers.GetControllerList(),
		ClusterAddress:   r.config.Advertise(clusterAddress),
		ClientAddress:    r.config.Advertise(listeners.Plain.Addr()),
		TLSClientAddress: tlsAddress,
		ListenerID:       listenerid.Format(clusterAddress),
		Version:          version.Get(),
		OnStatus:         r.handleStatus,
	})
	if err != nil {
		return err
	}
	r.witness = r.agent.NewWitness(func(ctx context.Context, hostNames []string) (map[string]map[string]uint32, error) {
		return r.ingress.Dispatchers.CountRequests(ctx, hostNames)
	})
	return nil
}

func (r *router) openAccessLog() (log *accesslog.Log, closeLog func(), err error) {
	switch r.config.AccessLog {
	case "":
		return nil, func() {}, nil
	case "-":
		log = accesslog.New(os.Stdout, r.metrics)
		return log, log.Close, nil
	}
	file, err := os.OpenFile(r.config.AccessLog, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, nil, fmt.Errorf("--access-log: %w", err)
	}
	log = accesslog.New(file, r.metrics)
	return log, func() { log.Close(); file.Close() }, nil
}

func (r *router) startLoops(tlsConfig *tls.Config, accessLog *accesslog.Log) error {
	connections, err := ingress.NewConnectionCounter(r.config.MaxConnections, r.metrics)
	if err != nil {
		return err
	}
	loops, err := reactor.NewGroup(r.config.EventLoops)
	if err != nil {
		return err
	}
	buffer := activator.NewBuffer(r.config.BufferLimits)
	dispatchers := dispatch.NewGroup(loops.Loops(), dispatch.Config{
		Table:             &r.table,
		Buffer:            buffer,
		AccessLog:         accessLog,
		Refusals:          r.refusals,
		Hello:             session.Hello{Name: r.config.Name},
		GetHostTLS:        func(hostName string) *tls.Config { return r.config.Identity.ClientTLS(pki.RoleHost, hostName) },
		RecordLostRequest: r.witness.RecordLostRequest,
		SessionBudget:     sessionBudget,
		WaitTimeout:       policy.DefaultWaitTimeout,
	})
	r.metrics.MustRegister(buffer, dispatchers)
	r.ingress = ingress.Config{Options: r.config.Ingress, Loops: loops, Dispatchers: dispatchers, Connections: connections, TLS: tlsConfig}
	return nil
}

// runTasks keeps the witness, the table and the admin listener running until the drain has finished.
func (r *router) runTasks(ctx context.Context, listeners ingress.Listeners, clusterListener net.Listener) error {
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	shutdown := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		if !node.ShouldDrain(ctx) {
			stop()
		}
		close(shutdown)
	})()
	follower := r.newFollower() // The agent and the witness need the cluster ID of the stored table.
	r.domains.getAppliedRevision = follower.GetRevision
	mux := http.NewServeMux()
	r.witness.Register(mux)
	r.controllers.RegisterRecoveryServices(mux, pki.RoleRouter)
	tasks, lifetime := errgroup.WithContext(lifetime)
	tasks.Go(func() error { return node.ServeRPC(lifetime, clusterListener, r.config.Identity, mux) })
	tasks.Go(func() error { return r.config.ServeAdmin(lifetime, r.metrics, r.checkReady) })
	tasks.Go(func() error { return r.agent.Run(lifetime) })
	tasks.Go(func() error { return r.reportRefusals(lifetime) })
	tasks.Go(func() error { return r.followTable(lifetime, follower) })
	tasks.Go(func() error { return r.certificates.RunPrefetch(lifetime, r.acmeStorage) })
	tasks.Go(func() error {
		defer stop()
		return r.serveClients(lifetime, shutdown, listeners)
	})
	return tasks.Wait()
}

func (r *router) getTablePath() string { return filepath.Join(r.config.DataDir, tableFileName) }

func (r *router) followTable(ctx context.Context, follower *clusterclient.Follower) error {
	// Controllers free a fenced host's slots on the word of the routers that they
	// know, so a new router must register before it forwards a request.
	if _, err := os.Stat(r.getTablePath()); err != nil {
		select {
		case <-r.agent.Registered():
		case <-ctx.Done():
			return nil
		}
	}
	return follower.Run(ctx)
}

func (r *router) newFollower() *clusterclient.Follower {
	markLoaded := sync.OnceFunc(func() { close(r.tableLoaded) })
	observeMessage := func(message *clusterv1.FeedUpdate) {
		r.domains.recordFeedMessage(message)
		r.pinReleaser.addNotices(message.ExpiringRevisions)
	}
	return clusterclient.NewFollower(r.controllers, clusterclient.FollowerConfig{CachePath: r.getTablePath(), ObserveMessage: observeMessage, Apply: func(update *clusterclient.Update) {
		r.applyStoredDrainRequest(update.Nodes)
		if r.table.Apply(update); r.table.IsLoaded() {
			markLoaded()
		}
		r.certificates.QueuePrefetch(update.Domains)
		if len(update.Nodes) > 0 {
			r.ingress.Connections.ReserveDescriptors(r.ingress.Dispatchers.ComputeMaxSessions())
			r.ingress.Dispatchers.OpenSessions(update.Nodes)
		}
	}})
}

func (r *router) checkReady() error {
	select {
	case <-r.agent.Removed():
		return node.ErrRemoved
	default:
	}
	switch {
	case !r.table.IsLoaded():
		return errors.New("no routing table: no controller has answered, and none is saved")
	case !r.isAccepting.Load():
		return errors.New("the router is draining")
	}
	grantTime := r.grantTime.Load()
	return r.ingress.Dispatchers.CheckReady(grantTime != nil && time.Since(*grantTime) < dispatch.ReachabilityTimeout)
}
