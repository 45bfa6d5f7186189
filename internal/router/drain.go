package router

import (
	"context"
	"log/slog"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/membership/agent"
	"cirrus.example/cirrus/internal/router/ingress"
)

// tableWaitTimeout is how long the first connections wait in the listen backlog
// for the routing table. After it, requests are refused until there is one.
const tableWaitTimeout = 2 * time.Second

func (r *router) handleStatus(status agent.Status) {
	r.grantTime.Store(new(time.Now()))
	r.isDrainRequested.Store(status.Draining)
	select {
	case r.statusSignal <- struct{}{}:
	default:
	}
}

// applyStoredDrainRequest keeps a router drained across a restart, until a controller reports its status.
func (r *router) applyStoredDrainRequest(records []*clusterv1.NodeRecord) {
	for _, record := range records {
		if record.Name == r.config.Name && (record.DrainRequested || record.RemovalRequested) && r.grantTime.Load() == nil {
			r.isDrainRequested.Store(true)
		}
	}
}

// serveClients accepts connections until shutdown is closed or the node is
// removed, and then waits for the open ones. It returns at once when ctx ends.
func (r *router) serveClients(ctx context.Context, shutdown <-chan struct{}, listeners ingress.Listeners) error {
	select {
	case <-r.tableLoaded:
	case <-time.After(tableWaitTimeout):
	case <-shutdown:
	}
	var active *ingress.Ingress
	var err error
	if r.isDrainRequested.Load() {
		listeners.Close()
	} else {
		active, err = r.startIngress(ctx, listeners)
	}
	for removed := r.agent.Removed(); err == nil; {
		select {
		case <-removed: // The stored table is never updated again.
			removed = nil
			r.handleStatus(agent.Status{Draining: true})
			continue
		case <-r.statusSignal:
			active, err = r.applyDrainRequest(ctx, active, listeners)
			continue
		case <-ctx.Done():
		case <-shutdown:
		case <-r.agent.RemovalRequested():
		}
		r.shutDown(ctx, active)
		return nil
	}
	return err
}

// applyDrainRequest returns the ingress that accepts connections, or nil while the node is drained.
func (r *router) applyDrainRequest(ctx context.Context, active *ingress.Ingress, listeners ingress.Listeners) (*ingress.Ingress, error) {
	if r.isDrainRequested.Load() {
		r.drainIngress(ctx, active)
		return nil, nil
	}
	if active != nil {
		return active, nil
	}
	reopened, err := listeners.Reopen()
	if err != nil { // exiting would cut the streams that are still open
		slog.Error("cannot resume after a drain; retrying", "error", err)
		return nil, nil
	}
	return r.startIngress(ctx, reopened)
}

func (r *router) startIngress(ctx context.Context, listeners ingress.Listeners) (*ingress.Ingress, error) {
	slog.Info("accepting client connections", "address", listeners.Plain.Addr())
	active, err := ingress.Start(ctx, r.ingress, listeners)
	r.isAccepting.Store(err == nil)
	r.pinReleaser.setIngress(active)
	return active, err
}

func (r *router) drainIngress(ctx context.Context, active *ingress.Ingress) {
	if active == nil {
		return
	}
	slog.Info("draining", "open_connections", r.ingress.Connections.GetCount())
	r.isAccepting.Store(false)
	select {
	case <-time.After(r.config.DrainDelay):
	case <-ctx.Done():
	}
	active.Drain()
}

func (r *router) shutDown(ctx context.Context, active *ingress.Ingress) {
	if ctx.Err() != nil {
		return
	}
	r.agent.StartDrain()
	r.drainIngress(ctx, active)
	if r.ingress.Connections.WaitUntilEmpty(ctx) != nil || r.ingress.Dispatchers.WaitForResets(ctx) != nil {
		return
	}
	if err := r.agent.Deregister(ctx); err != nil {
		slog.Warn("the controllers will detect this router's exit by timeout", "error", err)
	}
}
