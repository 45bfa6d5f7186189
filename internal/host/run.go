package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver/process"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/snapshots"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/util/gcpacer"
)

const (
	usageReportInterval = 10 * time.Second
	minPollInterval     = 5 * time.Millisecond
	maxPollInterval     = 500 * time.Millisecond
	// warningInterval is how often a starting host logs that no controller answers.
	warningInterval = 10 * time.Second
	// The goroutines that load images would occupy one scheduler P for each CPU, also during their system calls.
	// An event loop or a page fault then waits up to 30 ms for a P. With extra Ps the kernel
	// schedules them instead, and prefers a thread that has slept (journal 401).
	extraProcsPerCPU, maxExtraProcs = 3, 16
)

var (
	errStarting     = errors.New("waiting for a controller")
	errNotAdmitting = errors.New("the host has no admission lease, has not loaded its records, or is draining")
)

// Run runs a host until ctx ends or an operator removes the host, and then
// drains it. config.Identity must be set.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	gcpacer.Start(gcpacer.NodeHeadroomPerCPU)
	extraProcCount := min(extraProcsPerCPU*reactor.CountUsableCPUs(), maxExtraProcs)
	reactor.AdjustMaxProcs(extraProcCount)
	defer reactor.AdjustMaxProcs(-extraProcCount)
	h := &host{
		config:      config,
		processID:   rand.Uint64(),
		metrics:     config.NewRegistry(),
		controllers: clusterclient.NewForNode(config.Config),
	}
	if h.clusterListener, err = net.Listen("tcp", config.ClusterListen); err != nil {
		return fmt.Errorf("--cluster-listen: %w", err)
	}
	defer h.clusterListener.Close()
	if h.sessionListener, err = net.Listen("tcp", config.SessionListen); err != nil {
		return fmt.Errorf("--session-listen: %w", err)
	}
	defer h.sessionListener.Close()
	if h.quotas, err = newQuotas(); err != nil {
		return err
	}
	// The components outlive ctx, because a draining host still renews its lease and follows its feed.
	componentContext, stopComponents := context.WithCancel(context.WithoutCancel(ctx))
	defer stopComponents()
	if err := h.openArtifacts(componentContext); err != nil {
		return err
	}
	driverConfig := process.Config{
		StateDirectory:        filepath.Join(config.DataDir, "driver"),
		AllowPartialIsolation: config.AllowPartialIsolation,
		EgressPolicy:          config.EgressPolicy,
		Descriptors:           h.quotas.Descriptors,
		SocketMemory:          h.quotas.SocketMemory,
		ArtifactReader:        h.checker,
		ImageReader:           h.images,
		Logger:                slog.Default(),
	}
	processes, err := process.New(driverConfig)
	if errors.Is(err, syscall.ENOSPC) { // A data directory of an earlier release has no disk reserve.
		snapshots.EmptyOtherClasses(h.getSnapshotDirectory(), process.GetCompatibilityClass())
		processes, err = process.New(driverConfig)
	}
	if err != nil {
		return err
	}
	h.driver, h.nodeAddresses = processes, newNodeAddresses(config.Controllers, processes.SetCluster)
	defer func() { err = errors.Join(err, h.driver.Close()) }()
	for _, gap := range h.driver.ListIsolationGaps() {
		slog.Warn(gap.String())
	}

	components, componentContext := errgroup.WithContext(componentContext)
	var isServing atomic.Bool
	components.Go(func() error {
		return config.ServeAdmin(componentContext, h.metrics, func() error {
			if !isServing.Load() {
				return errStarting
			}
			if err := cmp.Or(h.diskHealth.GetError(), h.checkAdmitting()); err != nil {
				return err
			}
			// A rolling upgrade waits here, so that it does not delete every replica's snapshots in quick succession.
			if h.isReplacingSnapshots() {
				return node.ErrReplacingSnapshots
			}
			return nil
		})
	})
	components.Go(func() error {
		defer stopComponents()
		return h.serve(ctx, componentContext, components, &isServing)
	})
	defer h.saveUsage()
	return components.Wait()
}

// serve starts the components and returns when the host has shut down.
// componentContext ends early only if a component fails.
func (h *host) serve(ctx, componentContext context.Context, components *errgroup.Group, isServing *atomic.Bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(componentContext, cancel)()
	componentsCreated := make(chan struct{})
	components.Go(func() error { return h.serveRPC(componentContext, componentsCreated) })
	dataKey := h.waitForDataKey(ctx)
	if dataKey == nil {
		return nil
	}
	if err := h.createComponents(componentContext, dataKey); err != nil {
		return err
	}
	close(componentsCreated)
	components.Go(func() error { return h.follower.Run(componentContext) })
	components.Go(func() error { return h.nodeAddresses.followNames(componentContext) })
	components.Go(func() error { return h.agent.Run(componentContext) })
	components.Go(func() error {
		h.reportUsagePeriodically(componentContext)
		return nil
	})
	components.Go(func() error {
		h.telemetry.Run(componentContext)
		return nil
	})
	components.Go(func() error {
		if h.follower.WaitForRevision(componentContext, 1) == nil {
			h.hasLoadedRecords.Store(true)
			h.provisioner.Run(componentContext, h.agent.ConfirmReplica)
		}
		return nil
	})
	select {
	case <-h.agent.Registered():
		components.Go(func() error { return h.forwarder.Serve(h.sessionListener) })
		isServing.Store(true)
		slog.Info("host is serving", "session_address", h.sessionListener.Addr(), "compatibility_class", h.driver.CompatibilityClass())
	case <-ctx.Done():
	}
	select {
	case <-h.agent.RemovalRequested():
	case <-ctx.Done():
	}
	isGraceful := isServing.Load() && node.ShouldDrain(ctx) && componentContext.Err() == nil
	drainContext, cancelDrain := node.WithInterrupt(componentContext, ctx)
	defer cancelDrain()
	h.shutDown(drainContext, isGraceful)
	return nil
}

// waitForDataKey returns nil if ctx ends first. The key is never written to the host's disk.
func (h *host) waitForDataKey(ctx context.Context) (dataKey *seal.Key) {
	lastWarning := time.Now()
	pollUntil(ctx, func() bool {
		var err error
		if dataKey, err = h.controllers.GetDataKey(ctx); err != nil && time.Since(lastWarning) > warningInterval {
			lastWarning = time.Now()
			slog.Warn("waiting for a controller", "error", err)
		}
		return err == nil
	})
	return dataKey
}

// pollUntil calls isDone at growing intervals until it is true or ctx ends.
func pollUntil(ctx context.Context, isDone func() bool) {
	for interval := minPollInterval; !isDone(); interval = min(interval*9/8, maxPollInterval) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// isReplacingSnapshots is true from a start with another compatibility class until no snapshot is pending.
func (h *host) isReplacingSnapshots() bool {
	if !h.snapshots.HasClassChanged() || h.hasReplacedSnapshots.Load() {
		return false
	}
	if h.hasLoadedRecords.Load() && !h.provisioner.HasPendingSnapshots() {
		h.hasReplacedSnapshots.Store(true)
		go h.snapshots.CompleteClassChange() // A lease renewal must not wait for the disk.
	}
	return !h.hasReplacedSnapshots.Load()
}

func (h *host) checkAdmitting() (err error) {
	h.shell.CallCore(func(core *core.Core, now time.Duration) {
		if !core.IsReady(now) {
			err = errNotAdmitting
		}
	})
	return err
}

func (h *host) reportUsagePeriodically(ctx context.Context) {
	for ticks := time.Tick(usageReportInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if err := h.reportUsage(ctx); err != nil {
				slog.Debug("usage report postponed", "error", err)
			}
		}
	}
}

func (h *host) reportUsage(ctx context.Context) error {
	h.shell.MeterInstances()
	return h.usage.Report(ctx)
}

// saveUsage runs after the components have stopped, so that it waits for no call to a controller.
func (h *host) saveUsage() {
	if h.shell == nil {
		return
	}
	h.shell.MeterInstances()
	if err := h.usage.SaveBacklog(); err != nil {
		slog.Warn("cannot save the unreported usage", "error", err)
	}
}
