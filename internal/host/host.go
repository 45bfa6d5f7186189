// Package host is the role that runs instances. It connects the record feed,
// the membership agent, the session forwarder and the driver to the admission
// shell, and serves the RPCs of controllers and other hosts.
package host

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	"cirrus.example/cirrus/api/telemetry/v1/telemetryv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/health"
	"cirrus.example/cirrus/internal/cluster/listenerid"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/artifactcheck"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/host/instances"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/peers"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/host/storage/images"
	"cirrus.example/cirrus/internal/host/suspension"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/host/usage"
	"cirrus.example/cirrus/internal/membership/agent"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/internal/util/version"
)

// host holds the components of one host process. All fields are set before any of them runs.
type host struct {
	config          Config
	metrics         *prometheus.Registry
	clusterListener net.Listener
	sessionListener net.Listener
	driver          driver.Driver
	quotas          *forwarder.Quotas
	nodeAddresses   *nodeAddresses
	controllers     *clusterclient.Client
	artifacts       *dircache.Cache
	checker         *artifactcheck.Checker
	images          *images.Store

	follower    *clusterclient.Follower
	catalog     *catalog.Catalog
	diskHealth  *health.Monitor
	logs        *logs.Store
	telemetry   *telemetry.Store
	snapshots   *snapshots.Store
	provisioner *provision.Provisioner
	network     *peers.Network
	suspensions *suspension.Manager
	processID   uint64
	usage       *usage.Meter
	shell       *instances.Shell
	agent       *agent.Agent
	forwarder   *forwarder.Server
	// incarnation is used only by applyStatus.
	incarnation                            int64
	receiveMutex                           sync.Mutex
	hasLoadedRecords, hasReplacedSnapshots atomic.Bool
}

// readClock returns CLOCK_BOOTTIME, which unlike Go's monotonic clock advances
// while the machine is suspended, as the admission lease requires.
func readClock() time.Duration {
	var now unix.Timespec
	// It runs under the admission mutex, so it bypasses the Go scheduler. It fails only for an invalid clock or pointer.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// createComponents creates the components. Their background work ends with ctx.
func (h *host) createComponents(ctx context.Context, dataKey *seal.Key) error {
	h.follower = clusterclient.NewFollower(h.controllers, clusterclient.FollowerConfig{
		ObserveMessage: h.nodeAddresses.applyMessage,
		HostName:       h.config.Name,
		Apply:          h.applyUpdate,
		ListWitnesses:  func() []string { return h.agent.ListWitnesses() },
	})
	h.catalog = catalog.New(h.config.Name)
	h.network = peers.NewNetwork(ctx, peers.Config{
		Identity:    h.config.Identity,
		FindAddress: func(name string) string { return h.follower.GetNode(name).GetClusterAddress() },
		Receive:     h.receiveMessages,
	})
	if err := h.openStorage(ctx, dataKey); err != nil {
		return err
	}
	h.diskHealth = health.StartMonitor(ctx, health.NewDiskProbe(h.config.DataDir))
	h.usage = usage.NewMeter(func(ctx context.Context, report *clusterv1.ReportUsageRequest) error {
		_, err := clusterclient.Invoke(ctx, h.controllers, clusterv1connect.ClusterServiceClient.ReportUsage, report)
		return err
	})
	h.usage.CollectUsage = func() { h.shell.MeterInstances() }
	if err := h.usage.LoadBacklog(h.config.DataDir); err != nil {
		slog.Warn("the unreported usage of the previous process is lost", "error", err)
	}
	var err error
	h.agent, err = agent.New(agent.Config{
		Node:           h.config.Config,
		ProcessID:      h.processID,
		Controllers:    h.controllers.GetControllerList(),
		ClusterAddress: h.config.Advertise(h.clusterListener.Addr()),
		ListenerID:     listenerid.Format(h.clusterListener.Addr()),
		SessionAddress: h.config.Advertise(h.sessionListener.Addr()),
		Version:        version.Get(),
		Weight:         measureWeight(),
		ReadClock:      readClock,
		GetProblem:     func() string { return health.FormatProblem(h.diskHealth.GetError()) },
		OnStatus:       h.applyStatus,
		LacksSnapshots: h.isReplacingSnapshots,
		LacksDiskSpace: func() bool { return h.provisioner.LacksDiskSpace() },
	})
	if err != nil {
		return err
	}
	holders := &holderUpdater{send: h.controllers.UpdateHolders}
	coreConfig := core.NewDefaultConfig(h.config.Name)
	coreConfig.Gate.ScaleToMachine(runtime.NumCPU())
	h.shell, err = instances.New(instances.Config{
		Core:          coreConfig,
		Disk:          health.NewReadProber(h.config.DataDir),
		Driver:        h.driver,
		Provisioner:   h.provisioner,
		Suspensions:   h.suspensions,
		Catalog:       h.catalog,
		Logs:          h.logs,
		Usage:         h.usage,
		Telemetry:     h.telemetry.Recorder,
		ReadClock:     readClock,
		SendMessage:   h.network.Send,
		UpdateHolders: func(update escrow.HolderUpdate) { holders.enqueue(ctx, update) },
		Metrics:       h.metrics,
	})
	if err != nil {
		return err
	}
	h.forwarder, err = forwarder.New(forwarder.Config{
		Quotas:      h.quotas,
		TLS:         h.config.Identity.ServerTLS(pki.RoleRouter),
		Hello:       session.Hello{Name: h.config.Name},
		CheckRouter: h.config.Identity.CheckRevocation,
		Admitter:    h.shell,
		Recorder:    h.telemetry.Recorder,
		LoopCount:   h.config.EventLoopCount,
		Logger:      slog.Default(),
		Registerer:  h.metrics,
	})
	return err
}

// openArtifacts precedes the start of the driver, whose instances read through h.checker.
func (h *host) openArtifacts(ctx context.Context) (err error) {
	if h.artifacts, err = dircache.Open(filepath.Join(h.config.DataDir, "artifacts")); err != nil {
		return err
	}
	h.checker = artifactcheck.New(ctx, artifactcheck.Config{
		Artifacts:         h.artifacts,
		ManifestDirectory: filepath.Join(h.config.DataDir, "manifests-v1"),
		ChecksumDirectory: filepath.Join(h.config.DataDir, "checksums-v2"),
		FetchBlob:         h.controllers.FetchBlob,
		Metrics:           h.metrics,
	})
	h.images, err = images.Open(ctx, filepath.Join(h.config.DataDir, "trees-v1"), h.artifacts, h.checker)
	return err
}

func (h *host) getSnapshotDirectory() string { return filepath.Join(h.config.DataDir, "snapshots") }

func (h *host) openStorage(ctx context.Context, dataKey *seal.Key) (err error) {
	// The caches go first: on a full disk, they free space by deleting unfinished files.
	h.snapshots, err = snapshots.Open(snapshots.Config{
		Directory: h.getSnapshotDirectory(),
		Verifier:  h.driver,
		DataKey:   dataKey,
	})
	if err != nil {
		return err
	}
	if h.logs, err = logs.Open(filepath.Join(h.config.DataDir, "logs")); err != nil {
		return err
	}
	h.telemetry = telemetry.Open(h.config.DataDir)
	if h.suspensions, err = h.newSuspensionManager(); err != nil {
		return err
	}
	h.provisioner = provision.New(ctx, provision.Config{
		HostName:     h.config.Name,
		Driver:       h.driver,
		DataKey:      dataKey,
		Snapshots:    h.snapshots,
		Artifacts:    h.artifacts,
		Logs:         h.logs,
		Catalog:      h.catalog,
		Controllers:  h.controllers,
		Peers:        h.network,
		FindNode:     h.follower.GetNode,
		GarbageDelay: h.config.GarbageDelay,
		BeginBoot:    h.suspensions.BeginBoot,
		Checker:      h.checker,
		Images:       h.images,
		Disk: &provision.DiskConfig{
			ReadSpace:     func() (used, free provision.DiskSpace, err error) { return provision.ReadDiskSpace(h.config.DataDir) },
			FetchManifest: h.controllers.FetchManifest,
		},
		Metrics:         h.metrics,
		DeleteTelemetry: h.telemetry.Delete,
	})
	return nil
}

func (h *host) newRPCHandler() http.Handler {
	mux := http.NewServeMux()
	path, handler := hostv1connect.NewHostServiceHandler(&controlService{host: h})
	mux.Handle(path, node.RequireRole(handler, pki.RoleController))
	path, handler = hostv1connect.NewPeerServiceHandler(&peers.Service{
		Snapshots:          h.snapshots,
		CompatibilityClass: h.driver.CompatibilityClass(),
		Rebuild:            h.provisioner.RebuildForPeer,
	})
	mux.Handle(path, node.RequireRole(handler, pki.RoleHost))
	path, handler = hostv1connect.NewDomainServiceHandler(&domainService{h})
	mux.Handle(path, node.RequireRole(handler, pki.RoleRouter))
	path, handler = telemetryv1connect.NewMetricsServiceHandler(telemetryService{h})
	mux.Handle(path, node.RequireRole(handler, pki.RoleController))
	path, handler = telemetryv1connect.NewRefusalServiceHandler(telemetryService{h})
	mux.Handle(path, node.RequireRole(handler, pki.RoleRouter))
	return mux
}
