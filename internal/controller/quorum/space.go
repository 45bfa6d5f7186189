package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dustin/go-humanize"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"
)

const (
	// DefaultMaxStoreBytes is the default of SpaceLimits.MaxStoreBytes.
	DefaultMaxStoreBytes = 8 << 30
	// etcdQuotaBytes is where etcd refuses every write. The difference holds the history
	// of the changes and deletions that continue above DefaultMaxStoreBytes.
	etcdQuotaBytes = DefaultMaxStoreBytes + 2<<30
	// fullHistoryRetention replaces historyRetention while the store is full, so that a deletion frees its space soon.
	fullHistoryRetention = 2 * time.Second
	// compactionKey belongs to no table.
	compactionKey = "compaction"
)

// SpaceLimits defines when the store is full.
type SpaceLimits struct {
	MaxStoreBytes uint64
	// MinFreeDiskBytes keeps the disk from filling up, on which etcd panics.
	MinFreeDiskBytes uint64
}

// GetStoreSize returns the size that SpaceLimits.MaxStoreBytes limits.
func (s *Server) GetStoreSize() uint64 { return uint64(s.etcd.Server.Backend().SizeInUse()) }

// CheckSpace returns an error if the store is full.
func (s *Server) CheckSpace(limits SpaceLimits) error {
	if size := s.GetStoreSize(); size > limits.MaxStoreBytes {
		return fmt.Errorf("it has %s, above the maximum of %s; delete services to free space", humanize.IBytes(size), humanize.IBytes(limits.MaxStoreBytes))
	}
	var usage unix.Statfs_t
	if err := unix.Statfs(s.etcd.Config().Dir, &usage); err != nil {
		return fmt.Errorf("read the free space of the disk: %w", err)
	}
	if freeBytes := usage.Bavail * uint64(usage.Bsize); freeBytes < limits.MinFreeDiskBytes {
		return fmt.Errorf("the disk of controller %s has %s free, below the minimum of %s", s.etcd.Config().Name, humanize.IBytes(freeBytes), humanize.IBytes(limits.MinFreeDiskBytes))
	}
	return nil
}

// CompactWhileFull frees the space of deleted records early while the store is full. It returns nil when ctx ends.
func (s *Server) CompactWhileFull(ctx context.Context, limits SpaceLimits) error {
	// Only a deletion starts a compaction, because that fails a backup in progress.
	for ctx.Err() == nil {
		var compactedRevision int64
		for response := range s.Client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithFilterPut()) {
			if len(response.Events) == 0 || response.Header.Revision <= compactedRevision || !s.IsLeader() || s.CheckSpace(limits) == nil {
				continue
			}
			compactedRevision = s.etcd.Server.KV().Rev()
			if err := s.compactAfterDelay(ctx, compactedRevision); err != nil && ctx.Err() == nil {
				slog.Warn("cannot compact the full store", "error", err)
			}
		}
		time.Sleep(minRetryDelay)
	}
	return nil
}

func (s *Server) compactAfterDelay(ctx context.Context, revision int64) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(fullHistoryRetention):
	}
	if _, err := s.Client.Compact(ctx, revision, clientv3.WithCompactPhysical()); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return err
	}
	// bbolt counts the freed pages only after a later write.
	_, err := s.Client.Put(ctx, compactionKey, "")
	return err
}
