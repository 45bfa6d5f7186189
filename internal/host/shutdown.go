package host

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/host/core"
)

const (
	// handoverTimeout applies when no controller answers or no other host can take a home.
	handoverTimeout   = 5 * time.Second
	deregisterTimeout = 3 * time.Second
	// finalMarksTimeout applies when another host does not acknowledge the run marks.
	finalMarksTimeout = 2 * time.Second
)

// shutDown ends all instances and sessions. Every app gets SIGTERM and its shutdown timeout.
// If isGraceful, it cuts no stream.
func (h *host) shutDown(ctx context.Context, isGraceful bool) {
	if isGraceful {
		h.drain(ctx)
	}
	h.forwarder.Close()
	var suspendedStops sync.WaitGroup
	suspendedStops.Go(func() { h.suspensions.Drain(context.Background()) })
	h.shell.Close()
	suspendedStops.Wait()
	if isGraceful {
		ctx, cancel := context.WithTimeout(ctx, finalMarksTimeout)
		defer cancel()
		h.suspensions.ReportFinalMarks(ctx)
	}
	h.suspensions.Close()
	h.logs.Flush()
	h.telemetry.Flush()
	if isGraceful {
		// A removed host never restarts, so its last report needs the time to try each controller.
		reportError := h.reportUsage(ctx)
		ctx, cancel := context.WithTimeout(ctx, deregisterTimeout)
		defer cancel()
		if err := errors.Join(reportError, h.agent.Deregister(ctx)); err != nil {
			slog.Warn("no controller has recorded the shutdown", "error", err)
		}
	}
}

// drain hands the homes over and waits, without a timeout, for the last lease.
func (h *host) drain(ctx context.Context) {
	slog.Info("draining; a second signal ends the process at once", "lease_count", h.shell.GetTotals().LeaseCount)
	var suspendedStops sync.WaitGroup
	defer suspendedStops.Wait()
	suspendedStops.Go(func() { h.suspensions.Drain(ctx) })
	h.agent.StartDrain()
	handoverContext, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	pollUntil(handoverContext, func() (isHandedOver bool) {
		h.shell.CallCore(func(core *core.Core, _ time.Duration) { isHandedOver = core.CountHomes() == 0 })
		return isHandedOver
	})
	h.shell.CallCore((*core.Core).StartDrain)
	h.forwarder.Drain()
	pollUntil(ctx, func() bool {
		totals := h.shell.GetTotals()
		return totals.LeaseCount+totals.WaiterCount+totals.InstanceCount == 0
	})
	h.forwarder.Quiesce(ctx)
}
