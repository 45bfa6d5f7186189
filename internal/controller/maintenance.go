package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	// restartDelay also separates the attempts of a migration.
	restartDelay = time.Second
	// minFreeDiskBytes is the size of the two log files that etcd allocates in advance.
	minFreeDiskBytes = 128 << 20
)

// Run runs a controller until ctx ends. Calls in progress then fail, and their clients repeat them elsewhere.
// A controller that finds its database corrupt stops and starts again, which repairs it.
func Run(ctx context.Context, config Config) error {
	for {
		startTime := time.Now()
		err := runOnce(ctx, config)
		if errors.Is(err, node.ErrRemoved) {
			slog.Info("exiting, because an operator removed this controller")
			return nil
		}
		if !errors.Is(err, store.ErrCorrupt) {
			return err
		}
		slog.Error("restarting the controller", "cause", err)
		time.Sleep(restartDelay - time.Since(startTime))
	}
}

// startStoreMaintenance starts the loops that check the store's integrity and bound its size.
func (c *controller) startStoreMaintenance(ctx context.Context, group *errgroup.Group, server *quorum.Server, s *store.Store) {
	limits := quorum.SpaceLimits{
		MaxStoreBytes:    cmp.Or(c.config.MaxStoreBytes, quorum.DefaultMaxStoreBytes),
		MinFreeDiskBytes: min(c.config.ReservedDiskBytes, minFreeDiskBytes),
	}
	c.registerGauge("store_bytes", "Size of the store's records and recent history.", func() int { return int(server.GetStoreSize()) })
	c.registerGauge("store_max_bytes", "Size above which the store refuses deploys.", func() int { return int(limits.MaxStoreBytes) })
	s.LimitGrowth(func() error { return server.CheckSpace(limits) })
	group.Go(func() error { return server.CompactWhileFull(ctx, limits) })
	group.Go(func() error { return server.MonitorDatabase(ctx) })
	group.Go(func() error { return s.WaitForCorruption(ctx) })
	group.Go(func() error {
		for ctx.Err() == nil && s.AddMissingChecksums(ctx) != nil {
			time.Sleep(restartDelay)
		}
		// Only the leader packs, because concurrent batches conflict.
		for ctx.Err() == nil && (!s.IsLeader() || s.PackSpecs(ctx) != nil) {
			select {
			case <-ctx.Done():
			case <-time.After(restartDelay):
			}
		}
		return nil
	})
}
