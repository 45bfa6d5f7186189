package controller

import (
	"context"
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/controller/publicapi"
)

// maxTombstoneExpiryInterval is also how long a router of an earlier release may be disconnected without missing a deleted domain.
const maxTombstoneExpiryInterval = time.Minute

// runTombstoneExpiry deletes, on the leader, the tombstones that predate the previous pass. It returns nil when ctx ends.
func (c *controller) runTombstoneExpiry(ctx context.Context, parts *publicapi.Server) error {
	for {
		previousRevision := parts.Store.GetRevision()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(min(c.config.GarbageRetention, maxTombstoneExpiryInterval)):
		}
		if !parts.Store.IsLeader() {
			continue
		}
		if tombstones := parts.Domains.ListTombstones(previousRevision); len(tombstones) > 0 && c.member.IsUpgradeComplete(ctx) {
			if err := parts.Domains.DeleteTombstones(ctx, tombstones); err != nil && ctx.Err() == nil {
				slog.Warn("cannot delete the records of removed domains", "error", err)
			}
		}
	}
}
